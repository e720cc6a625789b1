package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clock"
	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	// advanceInterval is the time between checks whether the record's floors are due to rise.
	advanceInterval = time.Minute
	// logInterval is the time between checks whether a shard lacks the record's floors, and between calls of updateProblem.
	logInterval  = 2 * time.Second
	writeTimeout = 10 * time.Second
)

// Cluster holds the replicated record; see metadata.Records.
type Cluster interface {
	Map() *clustermap.Map
	Subscribe(observe func(*clustermap.Map))
	ReadMap(ctx context.Context, level mapsync.ReadLevel) (*clustermap.Map, error)
	UpdateRecord(ctx context.Context, key string, change func(previous string) (string, error)) error
	ChangeRecord(ctx context.Context, subject, key string, change func(previous string) (string, error)) error
}

// Engine runs the node's replicas; see engine.Engine.
type Engine interface {
	Status() []replica.Status
	Read(ctx context.Context, shards []topology.ShardID, isLinearizable bool) []replica.ReadResult
	Write(parts []replica.Part, deadline time.Time, isBackfill bool)
}

// ShardCounter knows how many shards the cluster has; see directory.Router.
type ShardCounter interface {
	ShardCount() int
	ObserveShardCount(shardCount int)
}

// Config configures a Service.
type Config struct {
	Cluster   Cluster
	Engine    Engine
	Queries   *query.Service
	Shards    ShardCounter
	ReadClock clock.Reader
	Format    *topology.ClusterFormat
	Logger    *slog.Logger
	// ReadKeepVersion is query.Service.ReadKeepVersion.
	ReadKeepVersion func(context.Context) (uint64, error)
	// ReadUptime is wal.ReadUptime. A single node stores what it has measured at ClockPath.
	ReadUptime func() (bootID string, uptime time.Duration, err error)
	FS         vfs.FS
	ClockPath  string
}

// Service is one node's part of retention and deletion. It is safe for concurrent use.
type Service struct {
	config  Config
	current atomic.Pointer[settings]
	checked atomic.Pointer[checkedProblem]
	clock   clockWatch
}

// NewService returns a Service for a node that is a member of a cluster.
func NewService(config Config) *Service {
	s := &Service{config: config}
	s.clock.config = &s.config
	config.Cluster.Subscribe(func(clusterMap *clustermap.Map) {
		decoded, err := decodeSettings(clusterMap.Records[RecordKey])
		if err != nil {
			config.Logger.Error("this node does not apply retention", "error", err)
		}
		s.current.Store(&decoded)
	})
	return s
}

// ReadingsFloor returns the oldest timestamp that every series retains. It does not depend on this node's clock.
func (s *Service) ReadingsFloor() int64 { return s.current.Load().findGreatestFloors().Readings }

// LoadSettings returns the result of findWidestFloors and the declared directions in this node's cluster map.
func (s *Service) LoadSettings() (store.Floors, store.Directions) {
	current := s.current.Load()
	return current.findWidestFloors(), current.Directions
}

// ReadingsPeriod returns how long readings are kept, or 0 for forever.
func (s *Service) ReadingsPeriod() time.Duration { return time.Duration(s.current.Load().Readings) }

// Describe returns the settings, with a warning if the floors cannot rise, or differ between shards.
func (s *Service) Describe(ctx context.Context) Status {
	current := *s.current.Load()
	status := current.describe()
	if _, err := s.planAdvance(ctx, current); err != nil {
		status.addWarning(err.Error())
	}
	return status
}

var errNotConfirmed = errors.New("the change removes data and is not confirmed")

// Change holds the settings that an update replaces. The others are nil.
type Change struct {
	Readings, Rollups *Period
	Directions        *store.Directions
	Keep              *[]string // Selectors that keep.ParseSelectors accepts.
}

// Update applies change. Unless isConfirmed, it only describes a change that raises a floor or removes a selector of kept series.
func (s *Service) Update(ctx context.Context, change Change, isConfirmed bool) (Status, error) {
	var next settings
	var due clusterTime
	var removedKeep []string
	var mayRemoveLostKeep bool
	if change.Keep != nil && !s.config.Format.Allows(topology.Format6) {
		return Status{}, &rpc.RefusalError{Message: "keep needs every node at this release; finish the upgrade first"}
	}
	loggedKeepVersion := uint64(math.MaxUint64)
	if change.Keep != nil && !isConfirmed {
		loggedKeepVersion = s.boundLoggedKeepVersion(ctx)
	}
	err := s.config.Cluster.ChangeRecord(ctx, "the retention settings", RecordKey, editRecord(func(previous settings) (settings, error) {
		next = previous
		next.Readings, next.Rollups = *cmp.Or(change.Readings, &previous.Readings), *cmp.Or(change.Rollups, &previous.Rollups)
		epoch := s.config.Cluster.Map().Epoch()
		if isConfirmed || previous.Readings == Forever {
			next.Epoch = epoch
		}
		if change.Directions != nil {
			next.Directions = *change.Directions
			next.HasDirections = true
		}
		if change.Keep != nil {
			next = next.replaceKeep(*change.Keep, epoch, time.Now())
		}
		removedKeep = previous.listRemovedKeep(next)
		if next.Rollups != Forever && (next.Readings == Forever || next.Readings > next.Rollups) {
			return next, &rpc.RefusalError{Message: fmt.Sprintf(
				"rollups would be kept for %v and readings for %v; rollups must be kept at least as long", next.Rollups, next.Readings)}
		}
		if due = (clusterTime{}); next.Readings != Forever {
			// The confirmation of a change, or of the periods after a forced recovery, says nothing about the clock.
			confirmsClock := change == Change{} && previous.checkEpoch(epoch) == nil
			var err error
			if due, err = s.readRemovalTime(ctx, previous, confirmsClock || previous.Readings == Forever); err != nil {
				return next, err
			}
			next = next.raiseFloors(due.now)
		}
		removesData := next.Floors != previous.Floors || len(removedKeep) > 0 && next.findGreatestFloors() != defaultSettings.Floors
		// After a forced recovery, a shard may have floors and selectors that adoptLoggedSettings has not seen yet.
		mayRemoveLostKeep = change.Keep != nil && previous.mayLackKeep(epoch) && loggedKeepVersion > previous.KeepVersion
		removesData = removesData || mayRemoveLostKeep || len(removedKeep) > 0 && epoch > 0
		if removesData && !isConfirmed {
			return next, errNotConfirmed
		}
		return next, nil
	}))
	if err == nil { // Another copy of the request may have committed instead, and a later change after it.
		next = *s.current.Load()
	}
	if err == nil && isConfirmed && due.isTrusted {
		s.logClockError(s.clock.trust(due))
	}
	status := next.describe()
	if due.delay != nil {
		status.addWarning(due.delay.Error())
	}
	if errors.Is(err, errNotConfirmed) {
		status.Applied, status.RemovedKeep = false, removedKeep
		if mayRemoveLostKeep {
			status.addWarning("after the forced recovery, a shard without a leader may have further selectors, which this change would remove too")
		}
		return status, nil
	} else if err != nil || next.Floors == defaultSettings.Floors && !next.HasDirections && next.KeepVersion == 0 {
		return status, err
	}
	if err := s.writeSettings(sharding.ListShards(s.config.Cluster.Map().ShardCount), next); err != nil {
		status.addWarning(fmt.Sprintf("%v; they apply the settings once they have a leader", err))
	} else if err := next.checkEpoch(s.config.Cluster.Map().Epoch()); err != nil {
		status.addWarning(err.Error())
	}
	return status, nil
}

// editRecord turns a change of the settings into one of their encoded record.
func editRecord(change func(previous settings) (settings, error)) func(string) (string, error) {
	return func(record string) (string, error) {
		decoded, err := decodeSettings(record)
		if err == nil {
			decoded, err = change(decoded)
		}
		return decoded.encode(), err
	}
}

// planAdvance returns the settings with the floors that may rise without a confirmation, and a warning if those are not the due ones.
func (s *Service) planAdvance(ctx context.Context, current settings) (_ settings, warning error) {
	if current.Readings == Forever {
		return current, nil
	}
	due, err := s.readRemovalTime(ctx, current, false)
	if err = cmp.Or(err, current.checkEpoch(s.config.Cluster.Map().Epoch())); err != nil {
		return current, err
	}
	next, maxAdvance := current.raiseFloors(due.now), maxAutomaticAdvance
	if due.source != severalClocks {
		maxAdvance = maxSingleClockAdvance
	}
	if err := current.checkAutomaticAdvance(next, maxAdvance); err != nil {
		return current, err
	}
	return next, due.delay
}

// logClockError does not fail its caller, because retention must also free a full disk.
func (s *Service) logClockError(err error) {
	if err != nil {
		s.config.Logger.Warn("cannot store the measured running time; after a restart, retention may be delayed", "path", s.config.ClockPath, "error", err)
	}
}

// Run raises the floors of the record and of the shards that this node leads, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { s.runPeriodically(ctx, advanceInterval, s.advanceFloors) })
	loops.Go(func() { s.runPeriodically(ctx, logInterval, s.updateProblem) })
	loops.Go(func() { s.runPeriodically(ctx, examinationInterval, s.examineKeptSeries) })
	loops.Go(func() { s.runPeriodically(ctx, examinationInterval, s.adoptLoggedSettings) })
	loops.Go(func() { s.runTimeRecording(ctx) })
	s.runPeriodically(ctx, logInterval, s.logFloors)
	loops.Wait()
}

func (s *Service) runPeriodically(ctx context.Context, interval time.Duration, task func(context.Context) error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		if *s.current.Load() == defaultSettings && s.config.Cluster.Map().Epoch() == 0 { // A forced recovery may have lost the record.
			continue
		}
		if err := task(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot raise the retention floors", "error", err)
		}
	}
}

// listLedShards returns the data shards that this node leads, and whether it leads the metadata group.
func (s *Service) listLedShards() (shards []topology.ShardID, leadsMetadata bool) {
	for _, status := range s.config.Engine.Status() {
		if status.Shard == topology.MetadataShard {
			leadsMetadata = status.IsLeader
		} else if status.IsLeader {
			shards = append(shards, status.Shard)
		}
	}
	return shards, leadsMetadata
}

// advanceFloors raises the record's floors as days pass.
func (s *Service) advanceFloors(ctx context.Context) error {
	if _, leadsMetadata := s.listLedShards(); !leadsMetadata {
		return nil
	}
	current := *s.current.Load()
	next, warning := s.planAdvance(ctx, current)
	s.logClockError(s.clock.saveReading())
	if next == current {
		return warning
	}
	// The cached record may be outdated, so the step is planned again from the committed one.
	err := s.config.Cluster.UpdateRecord(ctx, RecordKey, editRecord(func(previous settings) (settings, error) {
		next, warning = s.planAdvance(ctx, previous)
		if next == previous {
			return next, warning
		}
		return next, nil
	}))
	return cmp.Or(err, warning)
}

// logFloors writes the record's floors and selectors to the led shards that lack them.
func (s *Service) logFloors(ctx context.Context) error {
	current := *s.current.Load()
	lagging, hasOtherDirections := s.findLaggingShards(ctx, current)
	if hasOtherDirections {
		// Unlike floors, directions have no order: those of the shard may be newer than this node's map.
		refreshCtx, cancel := context.WithTimeout(ctx, logInterval)
		defer cancel()
		if _, err := s.config.Cluster.ReadMap(refreshCtx, mapsync.Linearizable); err != nil {
			return err
		}
		current = *s.current.Load()
		lagging, _ = s.findLaggingShards(ctx, current)
	}
	return s.writeSettings(lagging, current)
}

// findLaggingShards returns the led shards whose log differs from current, and whether the directions of any do.
func (s *Service) findLaggingShards(ctx context.Context, current settings) (lagging []topology.ShardID, hasOtherDirections bool) {
	floors := current.Floors
	shards, _ := s.listLedShards()
	for index, result := range s.config.Engine.Read(ctx, shards, false) {
		if result.Err != nil {
			continue
		}
		logged := result.Snapshot.LoggedFloors()
		isDifferent := current.HasDirections && result.Snapshot.Directions() != current.Directions
		hasOtherDirections = hasOtherDirections || isDifferent
		if logged.Readings < floors.Readings || logged.Rollups < floors.Rollups || isDifferent ||
			result.Snapshot.KeepDeclaration().Version < current.KeepVersion {
			lagging = append(lagging, shards[index])
		}
		result.Snapshot.Release()
	}
	return lagging, hasOtherDirections
}

// writeSettings logs the directions and the kept series before the floors, so that no reading expires under an earlier declaration.
func (s *Service) writeSettings(shards []topology.ShardID, current settings) error {
	if current.HasDirections {
		if err := s.writeCommand(shards, store.EncodeDirections(current.Directions)); err != nil {
			return err
		}
	}
	if current.KeepVersion != 0 {
		if err := s.writeCommand(shards, store.EncodeKeep(current.buildKeepDeclaration())); err != nil {
			return err
		}
	}
	encodeRetention := store.EncodeRetention
	if s.config.Format.Allows(topology.Format7) {
		encodeRetention = store.EncodeListingRetention
	}
	return s.writeCommand(shards, encodeRetention(current.Floors.Readings, current.Floors.Rollups))
}

// PrepareShards returns nil once shards have logged the floors and the selectors that were committed before the call.
func (s *Service) PrepareShards(shards []topology.ShardID) error {
	ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
	defer cancel()
	if _, err := s.config.Cluster.ReadMap(ctx, mapsync.Linearizable); err != nil {
		return err
	}
	return s.writeSettings(shards, *s.current.Load())
}

// writeCommand returns nil once every shard has committed command.
func (s *Service) writeCommand(shards []topology.ShardID, command []byte) error {
	return describeFailures(s.writeParts(buildParts(shards, command), writeTimeout), len(shards))
}

func buildParts(shards []topology.ShardID, command []byte) []replica.Part {
	parts := make([]replica.Part, len(shards))
	for index, shard := range shards {
		parts[index] = replica.Part{Shard: shard, Command: command}
	}
	return parts
}

// writeParts returns the parts that are not known to be committed within timeout.
func (s *Service) writeParts(parts []replica.Part, timeout time.Duration) []replica.Part {
	if len(parts) > 0 {
		s.config.Engine.Write(parts, time.Now().Add(timeout), false)
	}
	return slices.DeleteFunc(slices.Clone(parts), func(part replica.Part) bool { return part.Outcome == replica.Committed })
}

// describeFailures returns nil if failed is empty.
func describeFailures(failed []replica.Part, shardCount int) error {
	if len(failed) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d shards have not confirmed, among them shard %d (%s). "+
		"If `sensorlog status` shows a full disk, first remove files other than sensorlog's, or enlarge it",
		len(failed), shardCount, failed[0].Shard, failed[0].Reason)
}
