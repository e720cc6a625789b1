package directory

import (
	"encoding/binary"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const (
	// planTimeout is how long a read waits for the directory, or for a scan, before it visits all shards.
	planTimeout = 2500 * time.Millisecond
	// relayedPlanTimeout replaces it in a large cluster. It spans a call to a paused node, and then a scan.
	relayedPlanTimeout = 7 * time.Second
)

// Condition is what the snapshot of one shard must confirm, for a ReadPlan to cover every acknowledged write.
type Condition struct {
	Shard topology.ShardID
	Epoch sharding.Epoch
	// Farm, if not zero, has Shard as its first shard, and at most ShardCount shards. With everyShard, the cluster has at most that many.
	Farm       sharding.NameHash
	ShardCount int
}

// everyShard is the Shard of the Condition that each shard checks for a read of all shards. Release 0.5.0 ignores it.
const everyShard = sharding.NoShard

// AppliesTo reports whether the snapshot of shard must confirm c.
func (c Condition) AppliesTo(shard topology.ShardID) bool {
	return c.Shard == shard || c.Shard == everyShard
}

// ReadPlan lists the shards that may hold a series that some selectors match.
type ReadPlan struct {
	Shards     []topology.ShardID // Ascending.
	Conditions []Condition
}

// CoversAllShards reports whether p is a result of PlanAllShards.
func (p ReadPlan) CoversAllShards() bool {
	return len(p.Conditions) == 1 && p.Conditions[0].Shard == everyShard
}

// PlanAllShards returns the plan that suits any selector.
func (r *Router) PlanAllShards() ReadPlan {
	shardCount := r.ShardCount()
	plan := ReadPlan{Shards: sharding.ListShards(shardCount)}
	if r.config.HasDirectory() {
		plan.Conditions = []Condition{{Shard: everyShard, ShardCount: shardCount}}
	}
	return plan
}

// PlanRead returns the shards for a read. If a Condition fails, the caller passes it to DiscardCondition and plans again.
//
// Without the directory it returns all shards, which is always right. A large cluster first waits for a scan, which finds
// the known turbines: otherwise one election connects every node to every other (journal/scale-with-dashboards.md).
// It returns an error only if the directory is too slow to answer or to fail. It calls beforeWait, at most once, unless the cache suffices.
func (r *Router) PlanRead(selectors [][]*labels.Matcher, isLinearizable bool, beforeWait func()) (ReadPlan, error) {
	plan, err := r.planSelectors(selectors, func(request *lookupRequest) (*lookupReply, error) {
		reply, missing := r.searchCache(request)
		if missing.countKeys() == 0 {
			return reply, nil
		}
		beforeWait()
		timeout := planTimeout
		if r.hasScanned(nil) {
			timeout = retryInterval
		} else if r.hasRelays() {
			timeout = relayedPlanTimeout
		}
		return r.resolve(request, isLinearizable, r.config.Environment.Now().Add(timeout))
	})
	if err != nil && (!r.hasRelays() || r.hasScanned(err)) {
		return r.PlanAllShards(), nil
	}
	return plan, err
}

// ListCurrentShards returns shards that hold every matching reading that was acknowledged before the call. It uses no cache
// except ShardCount, so the caller must state that to the shards.
func (r *Router) ListCurrentShards(selectors [][]*labels.Matcher) []topology.ShardID {
	plan, err := r.planSelectors(selectors, func(request *lookupRequest) (*lookupReply, error) {
		// No marker is checked afterwards, so a table that may lack a farm's shards must not answer.
		for index := range request.farms {
			request.farms[index].minShardCount = sharding.MaxShardCount
		}
		return r.leaderCaller.fetchReply(request, r.config.Environment.Now().Add(planTimeout))
	})
	if err != nil {
		return r.ListShards()
	}
	return plan.Shards
}

func (r *Router) planSelectors(selectors [][]*labels.Matcher, resolve func(*lookupRequest) (*lookupReply, error)) (plan ReadPlan, err error) {
	layout := r.config.Layout
	turbines, farms, isNarrow := findNames(selectors, layout)
	switch {
	case !isNarrow:
		return r.PlanAllShards(), nil
	case !layout.HasDirectory():
		for _, name := range turbines {
			plan.Shards = append(plan.Shards, row.ShardOfValue(name, layout.ShardCount))
		}
	default:
		var request lookupRequest
		for _, name := range turbines {
			request.demands = append(request.demands, sharding.Demand{Key: sharding.Key{Turbine: sharding.HashName([]byte(name))}})
		}
		for _, name := range farms {
			request.farms = append(request.farms, farmQuery{name: sharding.HashName([]byte(name))})
		}
		reply, err := resolve(&request)
		if err != nil {
			return ReadPlan{}, err
		}
		plan = buildPlan(request.farms, reply)
	}
	slices.Sort(plan.Shards)
	plan.Shards = slices.Compact(plan.Shards)
	return plan, nil
}

func buildPlan(farms []farmQuery, reply *lookupReply) (plan ReadPlan) {
	for _, route := range reply.routes {
		if route.Shard != sharding.NoShard && !slices.Contains(plan.Shards, route.Shard) {
			plan.Shards = append(plan.Shards, route.Shard)
			plan.Conditions = append(plan.Conditions, Condition{Shard: route.Shard, Epoch: route.Epoch})
		}
	}
	for index, list := range reply.lists {
		if len(list.shards) > 0 {
			plan.Shards = append(plan.Shards, list.shards...)
			plan.Conditions = append(plan.Conditions, Condition{Shard: list.shards[0], Epoch: list.epoch, Farm: farms[index].name, ShardCount: len(list.shards)})
		}
	}
	return plan
}

// findNames returns the turbines and farms to which selectors are restricted, unless one of them is not.
func findNames(selectors [][]*labels.Matcher, layout sharding.Layout) (turbines, farms []string, isNarrow bool) {
	for _, matchers := range selectors {
		if names := findLabelValues(matchers, layout.ShardKey); names != nil {
			turbines = append(turbines, names...)
			continue
		}
		names := findLabelValues(matchers, layout.LocalityKey)
		if names == nil {
			return nil, nil, false
		}
		farms = append(farms, names...)
	}
	return turbines, farms, len(selectors) > 0
}

// findLabelValues returns the non-empty values to which matchers restrict a tag, or nil.
func findLabelValues(matchers []*labels.Matcher, name string) []string {
	for _, matcher := range matchers {
		if matcher.Name == name && name != "" && name != row.FieldLabel && !matcher.Matches("") {
			if literals := catalog.ListLiterals(matcher); literals != nil {
				return literals
			}
			if literals := splitAlternatives(matcher); literals != nil {
				return literals
			}
		}
	}
	return nil
}

// maxAlternatives bounds the names of one pattern that a read looks up. A longer list visits all shards.
const maxAlternatives = 4096

var (
	literalPattern = regexp.MustCompile(`^(?:[^\\.+*?()|\[\]{}^$]|\\[[:punct:]])+$`)
	escapePattern  = regexp.MustCompile(`\\(.)`)
)

// splitAlternatives returns the values of a pattern like a|b or (a|b), or nil. Matcher.SetMatches ends at 256 values.
func splitAlternatives(matcher *labels.Matcher) []string {
	pattern := matcher.Value
	if matcher.Type != labels.MatchRegexp || strings.Count(pattern, "|") >= maxAlternatives {
		return nil
	}
	if strings.HasPrefix(pattern, "(") && strings.HasSuffix(pattern, ")") {
		pattern = pattern[1 : len(pattern)-1]
	}
	literals := strings.Split(pattern, "|")
	for index, alternative := range literals {
		if !literalPattern.MatchString(alternative) {
			return nil
		}
		literals[index] = escapePattern.ReplaceAllString(alternative, "$1")
	}
	return literals
}

// Check reports whether a successful read of c.Shard confirms c. If not, it returns c with the shard's epoch, or its shard count.
func (c Condition) Check(result *replica.ReadResult) (failed Condition, ok bool) {
	failed = c
	if c.Shard == everyShard {
		failed.ShardCount = result.Snapshot.FindShardCount()
		return failed, failed.ShardCount <= c.ShardCount
	}
	failed.Epoch = sharding.JoinEpochs(result.Snapshot.FindDirectoryEpoch(sharding.DirectoryEpochOf(c.Epoch)), consensus.EpochOf(result.Term))
	if failed.Epoch != c.Epoch {
		return failed, false
	}
	var buffer [32]byte
	return failed, c.Farm == 0 || !result.Snapshot.HasMarker(appendFarmMarker(buffer[:0], c.Epoch, c.Farm, c.ShardCount+1))
}

// DiscardCondition removes from the cache what led to a result of Condition.Check.
func (r *Router) DiscardCondition(failed Condition) {
	if failed.Shard == everyShard {
		r.ObserveShardCount(failed.ShardCount)
	}
	if int64(failed.Shard) >= int64(r.config.findShardLimit()) {
		return
	}
	r.ObserveEpoch(failed.Shard, failed.Epoch)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if list, found := r.lists[failed.Farm]; found && list.epoch == failed.Epoch && len(list.shards) <= failed.ShardCount {
		list.isRefuted = true
		r.lists[failed.Farm] = list
	}
}

// AppendConditions appends the encoding of conditions.
func AppendConditions(dst []byte, conditions []Condition) []byte {
	dst = wire.AppendUvarints(dst, uint64(len(conditions)))
	for _, c := range conditions {
		dst = wire.AppendUvarints(binary.LittleEndian.AppendUint64(dst, uint64(c.Farm)), uint64(c.Shard), uint64(c.Epoch), uint64(c.ShardCount))
	}
	return dst
}

// DecodeConditions reads the output of AppendConditions.
func DecodeConditions(decoder *wire.Decoder) (conditions []Condition) {
	for range decoder.Count() {
		conditions = append(conditions, Condition{
			Farm: sharding.NameHash(decoder.Uint64()), Shard: topology.ShardID(decoder.Uvarint()),
			Epoch: sharding.Epoch(decoder.Uvarint()), ShardCount: int(decoder.Uvarint()),
		})
	}
	return conditions
}
