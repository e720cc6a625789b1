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

var errOutsideScope = errors.New("the series is outside the scope of the token")

// checkSeries records the first series of a request that is outside its scope, in scopeViolation.
func (r *requestState) checkSeries(sourceKey, field []byte, line int) {
	if r.scope == nil || r.scopeViolation != nil || r.scope.ContainsSeries(sourceKey, unsafe.String(unsafe.SliceData(field), len(field))) {
		return
	}
	builder := labels.NewScratchBuilder(8)
	for name, value, rest, ok := row.CutLabel(sourceKey); ok; name, value, rest, ok = row.CutLabel(rest) {
		builder.Add(string(name), string(value))
	}
	series := fmt.Sprintf("%.64s%.192s", field, builder.Labels().String())
	r.scopeViolation = newError(Forbidden, "line %d: %s: %v; nothing was stored", line, series, errOutsideScope)
	r.scopeViolation.Lines = []InvalidLine{{Line: line, Cause: "scope", Message: errOutsideScope.Error(), Text: series}}
}

// namedSources holds the source key of one named row for each turbine and farm of a request.
type namedSources map[sharding.Key][]byte

func (s namedSources) addRow(layout sharding.Layout, named row.Row) {
	sourceKey, _ := named.Names()
	layout.LocalityKey = scope.FindFarmKey(layout)
	if key := layout.FindKey(sourceKey); key.Turbine != 0 && key.Farm != 0 {
		s[key] = sourceKey
	}
}

// checkParsedScope returns an error unless the scope permits all lines that a parser has seen.
func (r *requestState) checkParsedScope() error {
	if r.scopeViolation != nil {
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
	if err := r.checkFarms(sources); err != nil || len(sources) == 0 {
		return err
	}
	return r.acquireSlot()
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
				r.checkSeries(sourceKey, name, line)
			}
			sources.addRow(r.writer.layout, current)
		}
	}
	if r.scopeViolation != nil {
		return r.scopeViolation
	}
	return r.checkFarms(sources)
}

// checkFarms returns an error if a leader would refuse one of sources with store.ErrOtherFarm. It gives up the slots unless sources is empty.
func (r *requestState) checkFarms(sources namedSources) error {
	if len(sources) == 0 {
		return nil
	}
	r.releaseSlots()
	for {
		checks, err := r.buildFarmChecks(sources)
		if err != nil || len(checks) == 0 {
			return err
		}
		r.writer.config.Engine.Write(checks, r.deadline, r.isBackfill())
		needsRetry := false
		for index := range checks {
			switch check := &checks[index]; {
			case check.Outcome == replica.Absent:
			case check.Outcome == replica.Forbidden:
				return newError(Forbidden, "%s; nothing was stored", check.Reason)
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
	}
}

// buildFarmChecks returns a lookup without a batch ID for each shard that has a turbine of sources.
func (r *requestState) buildFarmChecks(sources namedSources) (checks []replica.Part, err error) {
	sourceKeys := slices.Collect(maps.Values(sources))
	routes, err := r.lookUpRoutes(sourceKeys)
	if err != nil {
		return nil, rejectRequest(err)
	}
	for ordinal, route := range routes {
		if route.Shard == sharding.NoShard {
			continue
		}
		index := slices.IndexFunc(checks, func(check replica.Part) bool { return check.Shard == route.Shard })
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
			return newError(Forbidden, "the %s or %s of a row is outside the scope of the token; nothing was stored", layout.LocalityKey, layout.ShardKey)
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
