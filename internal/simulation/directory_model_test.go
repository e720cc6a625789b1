package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// directoryModel records what clients have sent and been told, and what the shards have applied.
type directoryModel struct {
	// readings[i] has the value i, and a timestamp of its own.
	readings []*fleetReading
	uploads  []*upload
	turbines []*fleetTurbine
	// appliedEntries holds the entries that any replica has applied.
	appliedEntries map[entryPosition]bool
	// firstShards has the shard that stored each farm's first reading.
	firstShards map[string]topology.ShardID
	// recoveryTime is when groups were recovered by force, or zero.
	recoveryTime   time.Duration
	lastLeaderTime time.Duration
	rebuildCount   int
}

type entryPosition struct {
	shard topology.ShardID
	index topology.LogIndex
	term  topology.Term
}

type fleetTurbine struct {
	name, farm string
	// deletionCount counts the deletions that were begun. One of unknown outcome may take effect much later.
	deletionCount, openDeletionCount int
	// lastDeletionTime is when the last deletion was acknowledged.
	lastDeletionTime time.Duration
	// deletedBefore is the latest time at which an acknowledged deletion began.
	deletedBefore time.Duration
	isStored      bool
	shard         topology.ShardID
}

// fleetReading is one line. Its turbine's name or its farm may be empty.
type fleetReading struct {
	number  int
	turbine *fleetTurbine
	farm    string
	// appliedTime is zero until a shard has applied the reading, at position.
	appliedTime time.Duration
	position    entryPosition
	// acknowledgedCallTime is when the latest attempt began whose answer confirmed the reading.
	isAcknowledged                         bool
	acknowledgedCallTime, acknowledgedTime time.Duration
}

// upload is a batch with an ID, which is sent until it has a final answer, and sometimes after that.
type upload struct {
	id       string
	readings []*fleetReading
	isFinal  bool
	// attemptCount and rebuildCount are those after the last attempt began.
	attemptCount, rebuildCount int
	// isRefused means that an answer was that the directory is full.
	isRefused bool
}

const farmCount = 4

func (r *directoryRun) drawFarm() string {
	return fmt.Sprint("f", r.random.IntN(1+min(int(r.now/(2*time.Second)), farmCount-1)))
}

// drawTurbine prefers the newest turbines.
func (r *directoryRun) drawTurbine() *fleetTurbine {
	if len(r.turbines) == 0 || r.chance(0.12) && !r.isHealed {
		created := &fleetTurbine{name: fmt.Sprint("t", len(r.turbines)), farm: r.drawFarm()}
		if r.chance(0.05) {
			created.farm = ""
		} else if r.chance(0.05) {
			created.name = ""
		}
		r.turbines = append(r.turbines, created)
		return created
	}
	return r.turbines[len(r.turbines)-1-r.random.IntN(pick(r.simulation, min(len(r.turbines), 4), len(r.turbines)))]
}

func (r *directoryRun) startWrite() {
	if count := len(r.uploads); count > 0 && r.chance(0.3) {
		earlier := r.uploads[count-1-r.random.IntN(pick(r.simulation, min(count, 10), count))]
		r.sendUpload(earlier)
		return
	}
	u := &upload{id: fmt.Sprint("batch-", len(r.uploads))}
	turbineCount := len(r.turbines)
	for range 1 + r.random.IntN(5) {
		turbine := r.drawTurbine()
		reading := &fleetReading{number: len(r.readings), turbine: turbine, farm: turbine.farm}
		if turbine.name != "" && r.chance(0.04) {
			reading.farm = r.drawFarm()
		}
		r.readings = append(r.readings, reading)
		u.readings = append(u.readings, reading)
	}
	r.uploads = append(r.uploads, u)
	r.sendUpload(u)
	if len(r.turbines) > turbineCount && r.chance(0.5) {
		r.counts["new turbine sent to two nodes at once"]++
		r.sendUpload(u)
	}
}

func (r *directoryRun) encodeUpload(u *upload) string {
	var body strings.Builder
	for _, reading := range u.readings {
		body.WriteString("scada")
		if reading.farm != "" {
			body.WriteString(",farm=" + reading.farm)
		}
		if reading.turbine.name != "" {
			body.WriteString(",turbine=" + reading.turbine.name)
		}
		fmt.Fprintf(&body, " number=%di %d\n", reading.number, r.startTime.Add(time.Minute).UnixNano()+int64(reading.number))
	}
	return body.String()
}

func (r *directoryRun) sendUpload(u *upload) {
	r.startTask(func(f *frontend) { r.writeUpload(f, u) })
}

func (r *directoryRun) writeUpload(f *frontend, u *upload) {
	if u.attemptCount > 0 && !u.isFinal {
		if u.rebuildCount < r.rebuildCount {
			r.counts["retry after a rebuild"]++
		}
		storedCount := len(slices.DeleteFunc(slices.Clone(u.readings), func(reading *fleetReading) bool { return !reading.turbine.isStored }))
		if storedCount > 0 && storedCount < len(u.readings) {
			r.counts["retry after a partial assignment"]++
		}
	}
	u.attemptCount++
	u.rebuildCount = r.rebuildCount
	callTime := r.now
	body := r.encodeUpload(u)
	isCold := f.startTime > r.findLastLeaderTime()
	err := f.writer.WriteLines(&ingest.Request{Body: strings.NewReader(body), ContentLength: int64(len(body)), BatchID: u.id})
	r.log("%s through node %d: %v\n%s", u.id, f.process.node.id, err, body)
	failure, _ := errors.AsType[*ingest.Error](err)
	switch {
	case err == nil:
		if isCold && f.startTime > r.findLastLeaderTime() {
			r.counts["write without the directory after a restart"]++
		}
		u.isFinal = true
		r.recordAcknowledgment(u, callTime, nil)
	case r.config.EntryLimit != 0 && failure.Class == ingest.Invalid && len(failure.Lines) > 0:
		for _, line := range failure.Lines {
			r.counts["line refused with the cause "+line.Cause]++
			if line.Cause != "directory_limit" && line.Cause != "earlier_attempt" {
				r.fail("%s got %+v, expected only lines that a full directory has refused", u.id, line)
			}
		}
		u.isRefused = true
		r.recordAcknowledgment(u, callTime, failure.Lines)
	case failure.Class != ingest.Rejected && failure.Class != ingest.Unknown:
		r.fail("%s got %v, expected success or a temporary failure", u.id, err)
	}
}

// findLastLeaderTime returns the last time at which the model saw the metadata group with a leader.
func (r *directoryRun) findLastLeaderTime() time.Duration {
	if r.findLeader(topology.MetadataShard) != nil {
		r.lastLeaderTime = r.now
	}
	return r.lastLeaderTime
}

// recordAcknowledgment checks and records an answer that promises every reading of u except invalidLines.
func (r *directoryRun) recordAcknowledgment(u *upload, callTime time.Duration, invalidLines []ingest.InvalidLine) {
	for index, reading := range u.readings {
		if slices.ContainsFunc(invalidLines, func(line ingest.InvalidLine) bool { return line.Line == index+1 }) {
			continue
		}
		if reading.appliedTime == 0 {
			r.fail("%s is acknowledged, but no shard has applied its reading %d of turbine %q", u.id, reading.number, reading.turbine.name)
		}
		reading.isAcknowledged = true
		reading.acknowledgedTime = r.now
		reading.acknowledgedCallTime = max(reading.acknowledgedCallTime, callTime)
	}
}

// mayBeLost reports whether a forced recovery may have dropped the last application of reading.
func (r *directoryRun) mayBeLost(reading *fleetReading) bool {
	_, isForced := r.survivors[reading.position.shard]
	return isForced && consensus.EpochOf(reading.position.term) == 0
}

// mayBeDeleted reports whether a deletion may have followed the last application of reading.
func (reading *fleetReading) mayBeDeleted() bool {
	return reading.turbine.openDeletionCount > 0 || reading.turbine.deletionCount > 0 && reading.turbine.lastDeletionTime >= reading.appliedTime
}

// observeEntry checks that no reading is applied twice.
func (r *directoryRun) observeEntry(shard topology.ShardID, index topology.LogIndex, entry *consensus.Entry) {
	position := entryPosition{shard, index, entry.Term}
	if shard == topology.MetadataShard || entry.Kind != consensus.EntryCommand || r.appliedEntries[position] {
		return
	}
	r.appliedEntries[position] = true
	_, rows, _ := row.ParseBatch(entry.Data[replica.RequestIDBytes:])
	for len(rows) > 0 {
		var current row.Row
		current, rows = row.NextRow(rows)
		reading := r.readings[current.Timestamp()-r.startTime.Add(time.Minute).UnixNano()]
		turbine := reading.turbine
		if reading.appliedTime != 0 && !r.mayBeLost(reading) {
			r.fail("reading %d of turbine %q is applied at %+v, and before at %+v", reading.number, turbine.name, position, reading.position)
		}
		reading.appliedTime = r.now
		reading.position = position
		if turbine.isStored && turbine.shard != shard {
			r.counts["turbine reassigned"]++
		}
		if reading.farm != turbine.farm {
			r.counts["turbine under a second farm"]++
		}
		if _, isKnown := r.firstShards[reading.farm]; !isKnown {
			r.firstShards[reading.farm] = shard
		}
		turbine.isStored = true
		turbine.shard = shard
	}
}

func buildSelector(name, value string) [][]*labels.Matcher {
	return [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, name, value)}}
}

func (r *directoryRun) startDeletion() {
	turbine := r.drawTurbine()
	if turbine.name != "" {
		r.startTask(func(f *frontend) { r.deleteTurbine(f, turbine) })
	}
}

func (r *directoryRun) deleteTurbine(f *frontend, turbine *fleetTurbine) {
	turbine.deletionCount++
	turbine.openDeletionCount++
	callTime := r.now
	command, err := store.EncodeDeletion([]string{fmt.Sprintf("{turbine=%q}", turbine.name)}, row.AllTime)
	if err != nil {
		panic(err)
	}
	var parts []replica.Part
	shardCount := f.router.ShardCount()
	for _, shard := range f.router.ListCurrentShards(buildSelector("turbine", turbine.name)) {
		parts = append(parts, replica.Part{Shard: shard, Command: command})
	}
	if r.addsShards {
		f.addNonces(parts, shardCount)
	}
	f.Write(parts, time.Now().Add(writeTimeout))
	if slices.ContainsFunc(parts, func(part replica.Part) bool { return part.Outcome != replica.Committed }) {
		return
	}
	r.record("turbine deleted", turbine.name, len(parts))
	turbine.openDeletionCount--
	turbine.lastDeletionTime = r.now
	turbine.deletedBefore = max(turbine.deletedBefore, callTime)
}

func (r *directoryRun) startRebuild() {
	r.startTask(func(f *frontend) {
		if summary, err := f.router.Summarize(true); err == nil {
			r.rebuildCount++
			r.record("directory rebuilt", summary)
		}
	})
}

func (r *directoryRun) startRead() {
	name := "farm"
	value := r.drawFarm()
	if len(r.turbines) > 0 && r.chance(0.5) {
		name = "turbine"
		value = fmt.Sprint("t", r.random.IntN(len(r.turbines)+1))
	}
	r.startTask(func(f *frontend) { r.readAndCheck(f, name, value) })
}

// readAndCheck is a leader read like that of package query. It reports whether every shard answered.
func (r *directoryRun) readAndCheck(f *frontend, name, value string) (isAnswered bool) {
	var expected, deleted []*fleetReading
	for _, reading := range r.readings {
		switch {
		case name == "farm" && reading.farm != value || name == "turbine" && reading.turbine.name != value:
		case reading.appliedTime != 0 && reading.isAcknowledged && reading.acknowledgedTime < reading.turbine.deletedBefore:
			deleted = append(deleted, reading)
		case reading.isAcknowledged:
			expected = append(expected, reading)
		}
	}
	callTime := r.now
	selectors := buildSelector(name, value)
	for range 3 {
		plan, err := f.router.PlanRead(selectors, true, func() {})
		if err != nil {
			return false
		}
		shards, refuted, ok := r.readShards(f, plan, selectors)
		if !ok {
			return false
		}
		if refuted == nil {
			r.countPlan(plan)
			r.checkAnswer(fmt.Sprintf("read of %s %s on shards %v through node %d", name, value, plan.Shards, f.process.node.id), callTime, shards, expected, deleted)
			return true
		}
		f.router.DiscardCondition(*refuted)
	}
	return false
}

func (r *directoryRun) countPlan(plan directory.ReadPlan) {
	switch {
	case len(plan.Shards) == 0:
		r.counts["read of an unknown name"]++
	case plan.CoversAllShards():
		r.counts["read of all shards"]++
	case r.findLeader(topology.MetadataShard) == nil:
		r.counts["narrow read without the directory"]++
	default:
		r.counts["narrow read"]++
	}
}

// readShards returns the shard of each reading that selectors match, unless a shard refutes a condition or does not answer.
func (r *directoryRun) readShards(f *frontend, plan directory.ReadPlan, selectors [][]*labels.Matcher) (shards map[int]topology.ShardID, refuted *directory.Condition, ok bool) {
	shards = map[int]topology.ShardID{}
	for _, index := range r.random.Perm(len(plan.Shards)) {
		shard := plan.Shards[index]
		deadline := time.Now().Add(time.Second)
		leader := f.FindLeader(shard, true, deadline)
		isRead := false
		var numbers []int
		var failed *directory.Condition
		hasRun := leader != 0 && f.runOnNode(leader, deadline, func(remote *frontend) {
			result := remote.Read(shard, true, deadline)
			isRead = result.Err == nil
			if isRead {
				failed = r.checkConditions(plan, shard, &result)
				numbers = r.listReadings(result.Snapshot, selectors)
				result.Snapshot.Release()
			}
		})
		if !hasRun || !isRead {
			return nil, nil, false
		}
		if failed != nil {
			return nil, failed, true
		}
		for _, number := range numbers {
			shards[number] = shard
		}
	}
	return shards, nil, true
}

func (r *directoryRun) checkConditions(plan directory.ReadPlan, shard topology.ShardID, result *replica.ReadResult) *directory.Condition {
	for _, condition := range plan.Conditions {
		if !condition.AppliesTo(shard) {
			continue
		}
		if failed, ok := condition.Check(result); !ok {
			if plan.CoversAllShards() {
				r.counts["shard count refuted"]++
			} else if failed.Epoch == condition.Epoch {
				r.counts["farm list refuted"]++
			} else {
				r.counts["epoch refuted"]++
			}
			return &failed
		}
	}
	return nil
}

func (r *directoryRun) listReadings(snapshot *store.Snapshot, selectors [][]*labels.Matcher) (numbers []int) {
	reader := snapshot.NewReader()
	snapshot.Catalog().Select(selectors, func(selection catalog.Selection) bool {
		err := reader.Read(selection, row.AllTime, func(_ row.FieldIndex, timestamps []int64, values *codec.Column) error {
			for index := range timestamps {
				numbers = append(numbers, int(values.Value(index).Bits))
			}
			return nil
		})
		if err != nil {
			r.fail("cannot read a snapshot: %v", err)
		}
		return true
	})
	return numbers
}

// checkAnswer requires the expected readings, and none of the deleted ones, apart from what happened to them since callTime.
func (r *directoryRun) checkAnswer(description string, callTime time.Duration, shards map[int]topology.ShardID, expected, deleted []*fleetReading) {
	for _, reading := range expected {
		switch _, isPresent := shards[reading.number]; {
		case isPresent || reading.mayBeDeleted():
		case reading.appliedTime > callTime: // It was applied again, which observeEntry has checked.
		case r.mayBeLost(reading) && reading.acknowledgedCallTime < r.recoveryTime:
			r.counts["acknowledged reading lost by force"]++
		default:
			r.fail("%s lacks reading %d of turbine %q in farm %q, applied at %+v", description, reading.number, reading.turbine.name, reading.farm, reading.position)
		}
	}
	for _, reading := range deleted {
		if _, isPresent := shards[reading.number]; isPresent && reading.appliedTime < reading.turbine.deletedBefore && r.recoveryTime == 0 {
			r.fail("%s has reading %d of turbine %q, which was deleted", description, reading.number, reading.turbine.name)
		}
	}
}

// finishWrites sends every batch until it has a final answer, and then reads every name through every node.
func (r *directoryRun) finishWrites() {
	// An attempt polls while the directory is unavailable, so one per turn would add up to thousands of tasks.
	const retryInterval = time.Second
	nextSendTimes := map[*upload]time.Duration{}
	isReached := r.runUntil(healTimeout, func() bool {
		open := slices.DeleteFunc(slices.Clone(r.uploads), func(u *upload) bool { return u.isFinal || u.isRefused })
		for _, u := range open[:min(len(open), 30)] {
			if r.now >= nextSendTimes[u] {
				nextSendTimes[u] = r.now + retryInterval
				r.sendUpload(u)
			}
		}
		return len(open) == 0
	})
	if !isReached {
		r.fail("some batches have no final answer %v after the faults stopped", healTimeout)
	}
	r.runFor(2 * writeTimeout)
	names := [][2]string{}
	for farm := range farmCount {
		names = append(names, [2]string{"farm", fmt.Sprint("f", farm)})
	}
	for turbine := range r.turbines {
		names = append(names, [2]string{"turbine", fmt.Sprint("t", turbine)})
	}
	pendingCount := 0
	for _, n := range r.nodes {
		if f := r.findFrontend(n); f != nil {
			for _, name := range names {
				pendingCount++
				f.Go(func() {
					for !r.readAndCheck(f, name[0], name[1]) {
						f.Sleep(100 * time.Millisecond)
					}
					pendingCount--
				})
			}
		}
	}
	isReached = r.runUntil(healTimeout, func() bool { return pendingCount == 0 })
	if !isReached {
		r.fail("%d reads have no answer %v after the faults stopped", pendingCount, healTimeout)
	}
	r.checkTurbinesHaveOneShard()
}

func (r *directoryRun) checkTurbinesHaveOneShard() {
	shards := map[string]topology.ShardID{}
	for _, shard := range sharding.ListShards(r.settings.shardCount) {
		r.findLeader(shard).process.host.StartRead(&replica.Read{Shards: []topology.ShardID{shard}, Done: func(results []replica.ReadResult) {
			defer results[0].Snapshot.Release()
			for _, number := range r.listReadings(results[0].Snapshot, [][]*labels.Matcher{nil}) {
				turbine := r.readings[number].turbine
				if other, isKnown := shards[turbine.name]; isKnown && other != shard && turbine.name != "" {
					r.fail("turbine %q is on shards %d and %d", turbine.name, other, shard)
				}
				shards[turbine.name] = shard
			}
		}})
	}
}
