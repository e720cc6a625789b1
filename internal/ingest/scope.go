package ingest

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// The scope of a write is enforced before the directory or a shard changes (journal/scoped-tokens.md):
//
//   - Every name in a request passes checkSeries.
//   - Each scope has its own entries in the source cache, so a cached line has passed it before, and costs nothing more.
//   - checkFarms asks the leaders whether a turbine belongs to another farm.
//   - A leader checks the IDs of a binary request, which only it can name: store.Store.CheckScope.
//
// A collector repeats or discards a refused batch as a whole, so its line outside the scope is only an invalid line. A request with a batch ID
// is still refused as a whole: its retry under a wider scope would count as a duplicate, and the omitted lines as stored.
// So is one without any permitted line, which probably has the wrong token, and which Telegraf then keeps.

var (
	errOutsideScope = errors.New("the series is outside the scope of the token")
	// errForeignSources means that checkFarms has added to foreignSources, so the request must be parsed again.
	errForeignSources = errors.New("a staged row claims the turbine of another farm")
)

// scopeState is the part of a requestState that enforces Request.Scope.
type scopeState struct {
	scope          *scope.Scope
	scopeViolation *Error // Set by checkSeries.
	// omitsForeignLines means that the lines within the scope are stored despite a scopeViolation.
	omitsForeignLines bool
	isPiece           bool // That of the Request.
	// hasStagedPiece means that the scope has permitted a line in some piece of this request.
	hasStagedPiece bool
	// foreignSources has the leader's reason for each turbine and farm that checkFarms has found to be refused.
	foreignSources map[sharding.Key]error
}

func newScopeState(protocol Protocol, request *Request) scopeState {
	return scopeState{
		scope: request.Scope, isPiece: request.isPiece,
		omitsForeignLines: request.OmitsForeignLines && protocol != Binary && request.BatchID == "" && !request.RefusesPartialWrite,
	}
}

// checkSeries returns an error if the scope does not permit a series. It records the first such series of a request in scopeViolation.
func (r *requestState) checkSeries(sourceKey, field []byte, line int) (err error) {
	switch {
	case r.scope == nil:
	case !r.scope.ContainsSeries(sourceKey, unsafe.String(unsafe.SliceData(field), len(field))):
		err = errOutsideScope
	case len(r.foreignSources) > 0:
		err = r.foreignSources[findTurbineAndFarm(r.writer.layout, sourceKey)]
	}
	if err == nil || r.scopeViolation != nil {
		return err
	}
	builder := labels.NewScratchBuilder(8)
	for name, value, rest, ok := row.CutLabel(sourceKey); ok; name, value, rest, ok = row.CutLabel(rest) {
		builder.Add(string(name), string(value))
	}
	series := fmt.Sprintf("%.64s%.192s", field, builder.Labels().String())
	r.scopeViolation = newScopeError("line %d: %s: %v", line, series, err)
	r.scopeViolation.Lines = []InvalidLine{{Line: line, Cause: causeNames[causeScope], Message: err.Error(), Text: series}}
	return err
}

func newScopeError(format string, arguments ...any) *Error {
	return newError(Forbidden, format+binarywrite.ScopeRefusalSuffix, arguments...)
}

func findTurbineAndFarm(layout sharding.Layout, sourceKey []byte) sharding.Key {
	layout.LocalityKey = scope.FindFarmKey(layout)
	return layout.FindKey(sourceKey)
}

// namedSources holds the source key of one named row for each turbine and farm of a request.
type namedSources map[sharding.Key][]byte

func (s namedSources) addRow(layout sharding.Layout, named row.Row) {
	sourceKey, _ := named.Names()
	if key := findTurbineAndFarm(layout, sourceKey); key.Turbine != 0 && key.Farm != 0 {
		s[key] = sourceKey
	}
}

// checkParsedScope returns an error unless the staged rows may be written.
func (r *requestState) checkParsedScope() error {
	r.hasStagedPiece = r.isPiece && len(r.records) > 0
	if r.scopeViolation != nil && (!r.omitsForeignLines || len(r.records) == 0 && !r.isPiece) {
		return r.scopeViolation
	} else if r.scope == nil || len(r.namedHashes) == 0 {
		return nil
	}
	sources := namedSources{}
	r.visitStagedRows(func(_ *rowRecord, encoded []byte) {
		if row.Row(encoded).Named() {
			sources.addRow(r.writer.layout, encoded)
		}
	})
	foreignCount := len(r.foreignSources)
	if err := r.checkFarms(sources); err != nil || len(sources) == 0 {
		return err
	}
	if err := r.acquireSlot(); err != nil || len(r.foreignSources) == foreignCount {
		return err
	}
	return errForeignSources
}

// checkBinaryScope is checkParsedScope for binaryParts.
func (r *requestState) checkBinaryScope() error {
	if r.scope == nil {
		return nil
	}
	sources := namedSources{}
	for index := range r.binaryParts {
		part := &r.binaryParts[index]
		for line, rows := 1, part.Command[row.BatchHeaderBytes:]; part.summary.NamedRowCount > 0 && len(rows) > 0; line++ {
			var current row.Row
			if current, rows = row.NextRow(rows); !current.Named() {
				continue
			}
			for sourceKey, names := current.Names(); len(names) > 0; {
				var name []byte
				name, names = row.NextName(names)
				if r.checkSeries(sourceKey, name, line) != nil {
					return r.scopeViolation
				}
			}
			sources.addRow(r.writer.layout, current)
		}
	}
	return r.checkFarms(sources)
}

// checkFarms returns an error if a leader would refuse one of sources with store.ErrOtherFarm. With omitsForeignLines,
// it adds those to foreignSources instead. It gives up the slots unless sources is empty.
func (r *requestState) checkFarms(sources namedSources) error {
	if len(sources) == 0 {
		return nil
	}
	r.releaseSlots()
	for isPerSource := false; ; {
		checks, err := r.buildFarmChecks(sources, isPerSource)
		if err != nil || len(checks) == 0 {
			return err
		}
		r.writer.config.Engine.Write(checks, r.deadline, r.isBackfill())
		needsRetry, isRefused := false, false
		for index := range checks {
			switch check := &checks[index]; {
			case check.Outcome == replica.Absent:
			case check.Outcome == replica.Forbidden && !r.omitsForeignLines:
				return newScopeError("%s", check.Reason)
			case check.Outcome == replica.Forbidden && !isPerSource: // A leader reports only the first source that it refuses.
				needsRetry, isRefused = true, true
			case check.Outcome == replica.Forbidden:
				sourceKey, _ := row.Row(check.Command[row.BatchHeaderBytes:]).Names()
				r.foreignSources[findTurbineAndFarm(r.writer.layout, sourceKey)] = errors.New(check.Reason)
			case (check.Outcome == replica.StaleEpoch || check.Outcome == replica.Unknown) && time.Now().Before(r.deadline):
				r.observeEpoch(check)
				needsRetry = true
			default:
				err = newError(Rejected, "shard %d: %s; nothing was stored, send the batch again", check.Shard, check.Reason)
			}
		}
		if err != nil || !needsRetry {
			return err
		}
		isPerSource = isPerSource || isRefused
		if isPerSource && r.foreignSources == nil {
			r.foreignSources = map[sharding.Key]error{}
		}
	}
}

// buildFarmChecks returns a lookup without a batch ID for each shard that has a turbine of sources or, with isPerSource, for each such source.
func (r *requestState) buildFarmChecks(sources namedSources, isPerSource bool) (checks []replica.Part, err error) {
	sourceKeys := slices.Collect(maps.Values(sources))
	routes, err := r.lookUpRoutes(sourceKeys)
	if err != nil {
		return nil, rejectRequest(err)
	}
	for ordinal, route := range routes {
		if route.Shard == sharding.NoShard {
			continue
		}
		index := -1
		if !isPerSource {
			index = slices.IndexFunc(checks, func(check replica.Part) bool { return check.Shard == route.Shard })
		}
		if index < 0 {
			index = len(checks)
			header := row.BatchHeader{HasNamedRows: true, IsLookup: true, Epoch: route.Epoch}
			checks = append(checks, replica.Part{Shard: route.Shard, Command: row.AppendBatchHeader(nil, header), Scope: r.scope.Key()})
		}
		checks[index].Command = row.AppendNamedRow(checks[index].Command, sourceKeys[ordinal], 0, row.NamedField{Name: "check", Value: row.StringValue(nil)})
	}
	return checks, nil
}

// lookUpRoutes returns the route of the turbine of each source key, which has sharding.NoShard if it is new. It assigns none.
func (r *requestState) lookUpRoutes(sourceKeys [][]byte) (routes []sharding.Route, err error) {
	layout, router := r.writer.layout, r.writer.router
	var turbines []sharding.NameHash
	for _, sourceKey := range sourceKeys {
		if layout.HasDirectory() {
			turbines = append(turbines, layout.FindKey(sourceKey).Turbine)
			continue
		}
		destination := layout.HashSource(sourceKey)
		routes = append(routes, sharding.Route{Destination: destination, Epoch: router.LoadEpoch(destination.Shard)})
	}
	if layout.HasDirectory() {
		routes, _, err = router.LookUpTurbines(turbines, r.deadline)
	}
	return routes, err
}

// resolveDemands answers a client's request for routes. It has only hashes, which a scope can check against its lists of values.
// A scoped client gets the route of a known turbine without a change of the directory: its write makes that, after checkFarms.
func (r *requestState) resolveDemands(demands []sharding.Demand) ([]sharding.Route, sharding.DirectoryEpoch, error) {
	router := r.writer.router
	if r.scope == nil {
		return router.ResolveRoutes(demands, r.deadline)
	}
	turbines := make([]sharding.NameHash, len(demands))
	for index, demand := range demands {
		turbines[index] = demand.NameTurbine()
	}
	routes, epoch, err := router.LookUpTurbines(turbines, r.deadline)
	if err != nil {
		return nil, 0, err
	}
	var newDemands []sharding.Demand
	for index, route := range routes {
		if route.Shard == sharding.NoShard {
			newDemands = append(newDemands, demands[index])
		}
	}
	if len(newDemands) == 0 {
		return routes, epoch, nil
	}
	assigned, assignedEpoch, err := router.ResolveRoutes(newDemands, r.deadline)
	if err != nil {
		return nil, 0, err
	} else if assignedEpoch != epoch {
		return nil, 0, errRebuiltDirectory
	}
	for index := range routes {
		if routes[index].Shard == sharding.NoShard {
			routes[index], assigned = assigned[0], assigned[1:]
		}
	}
	return routes, epoch, nil
}

// checkDemands returns an error if the turbine and farm of a demand contradict the lists of values in each selector of the scope.
func (r *requestState) checkDemands(demands []sharding.Demand) error {
	layout := r.writer.layout
	for _, demand := range demands {
		isContradicted := func(matcher *labels.Matcher) bool {
			hash := demand.Farm
			if matcher.Name == layout.ShardKey {
				hash = demand.Turbine
			} else if matcher.Name != layout.LocalityKey {
				return false
			}
			values := catalog.ListLiterals(matcher)
			return values != nil && !slices.ContainsFunc(values, func(value string) bool { return sharding.HashName([]byte(value)) == hash })
		}
		if !slices.ContainsFunc(r.scope.Selectors(), func(matchers []*labels.Matcher) bool { return !slices.ContainsFunc(matchers, isContradicted) }) {
			return newScopeError("the %s or %s of a row is outside the scope of the token", layout.LocalityKey, layout.ShardKey)
		}
	}
	return nil
}

// hashBatchIdentity returns a half of a row.BatchKey. Each scope has its own batch IDs, and a cryptographic hash, so that
// a scoped client cannot cause a conflict with another's batch. The shared key recognizes equal content in any scope.
func (r *requestState) hashBatchIdentity(identity []byte) uint64 {
	if r.scope == nil {
		return xxh3.Hash(identity)
	}
	var buffer [256]byte
	hash := sha256.Sum256(append(append(buffer[:0], r.scope.Key()...), identity...))
	return binary.LittleEndian.Uint64(hash[:])
}

// buildNamespace returns the part of the source cache that the request uses.
func (r *requestState) buildNamespace(protocol Protocol) namespace {
	shared := newNamespace(protocol, r.bucket)
	if r.scope == nil {
		return shared
	}
	hash := xxh3.HashString128Seed(r.scope.Key(), ^hashSeed)
	return namespace{Hi: shared.Hi ^ hash.Hi, Lo: shared.Lo ^ hash.Lo}
}
