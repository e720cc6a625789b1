package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

const (
	// A subscriber that has caught up starts a round every activeRoundInterval, or every idleRoundInterval once it has had no event for idleDelay.
	// After a round that has found nothing, it waits for a change instead: feed_idle.go.
	activeRoundInterval = 25 * time.Millisecond
	idleRoundInterval   = 100 * time.Millisecond
	idleDelay           = 5 * time.Second
	// cursorInterval is the time after which a cursor is sent without an event, or in the middle of a round.
	cursorInterval = 400 * time.Millisecond
	// roundRetryTimeout is how long failed rounds are repeated before the answer is aborted.
	roundRetryTimeout = 3 * time.Second
	// laggingShardTimeout is how long a shard may be behind the cursor before its entries count as lost.
	laggingShardTimeout = 3 * time.Second
	// roundSilenceTimeout ends a round that yields no page. The subscriber's speed paces a round, so its duration says nothing.
	roundSilenceTimeout = plan.DefaultTimeout
)

// ErrCursorGone means that the cluster no longer has the history that a cursor of the change feed refers to.
var ErrCursorGone = plan.ErrCursorGone

var errShardBehind = errors.New("a shard is behind the cursor")

// Subscription is a request for the change feed.
type Subscription struct {
	Selectors [][]*labels.Matcher
	// Cursor is CursorNow, CursorSnapshot, or one of an earlier answer from the cluster with ClusterID.
	Cursor, ClusterID string
	// Follows continues the answer after the writes that were acknowledged before it began.
	Follows bool
	// Bucketing, unless zero, replaces readings and deletions with the buckets that they change.
	Bucketing aggregate.Bucketing
	// MaxGap, in nanoseconds, adds the buckets in which the results of queries with that max_gap can change.
	MaxGap int64
	// EndField, unless empty, adds those of states with that end_field, and selects that field too.
	EndField string

	silenceTimeout time.Duration // Zero means roundSilenceTimeout. Only tests set it.
}

// A FeedSink receives a page of package changepage, which is valid only during the call. Calls never overlap.
// isCursor marks a page that ends with a cursor, and must reach the subscriber without delay.
type FeedSink func(page []byte, isCursor bool) error

// feed serves one Subscription as a sequence of rounds. Each is a linearizable query for what follows the cursor.
type feed struct {
	service *Service
	Subscription
	sink    FeedSink
	buckets *bucketReporter // Nil without a Bucketing.
	output  changepage.Encoder

	cursor feedCursor
	// ends has, for each shard, the last index of its first snapshot in this answer.
	ends map[topology.ShardID]topology.LogIndex
	// seenDirectoryEpoch is the greatest one of the finished rounds.
	seenDirectoryEpoch sharding.DirectoryEpoch

	// sentFloors are those of the last floor event of this answer.
	sentFloors segment.Floors

	cursorTime, eventTime time.Time
	hasUncoveredEvents    bool // An event has followed the last cursor.
}

// roundResult sums up the reports of a round.
type roundResult struct {
	hasReachedEnds, hasBacklog, hasAdvanced bool
	// floors are the least of the shards, and greatestFloors the greatest. Below emptyFloors, no shard has data left.
	floors, greatestFloors, emptyFloors segment.Floors
	keep                                []string // The selectors that any shard has.
	directoryEpoch                      sharding.DirectoryEpoch
	shards                              []topology.ShardID
}

func findLeastFloors(first, second segment.Floors) segment.Floors {
	return segment.Floors{Readings: min(first.Readings, second.Readings), Rollups: min(first.Rollups, second.Rollups)}
}

// Changes sends the events that follow the subscription's cursor to sink. If it returns nil, the last one is a cursor.
func (s *Service) Changes(ctx context.Context, subscription Subscription, sink FeedSink) (err error) {
	if format := s.config.Format; !format.Allows(topology.Format6) {
		return fmt.Errorf("%w: the change feed needs cluster format %d, but the cluster is at format %d; finish the upgrade of all nodes",
			ErrInvalid, topology.Format6, format.Version())
	}
	f := &feed{service: s, Subscription: subscription, sink: sink, ends: map[topology.ShardID]topology.LogIndex{}, sentFloors: segment.NoFloors}
	if f.buckets, err = newBucketReporter(&subscription, s.Now, f.sendBuckets); err != nil {
		return err
	}
	if f.EndField != "" {
		f.Selectors = addEndSelectors(f.Selectors, f.EndField)
	}
	if f.cursor, err = parseFeedCursor(subscription.Cursor, subscription.ClusterID); err != nil {
		return err
	}
	if knownCount := len(s.config.Router.PlanAllShards().Shards); len(f.cursor.positions) > knownCount {
		return fmt.Errorf("%w: the cursor has %d shards, but this node knows only %d so far", ErrUnavailable, len(f.cursor.positions), knownCount)
	}
	s.metrics.subscribers.Inc()
	defer s.metrics.subscribers.Dec()
	// The probe finds an invalid cursor or an unavailable shard while the answer can still have an error status.
	if _, err = f.repeatRound(ctx, true); err != nil {
		return err
	}
	f.eventTime = time.Now()
	if err = f.sendCursor(); err != nil {
		return err
	}
	err = f.sendRounds(ctx)
	if err == nil || f.hasUncoveredEvents && ctx.Err() == nil {
		return cmp.Or(err, f.sendCursor())
	}
	return err
}

func (f *feed) sendRounds(ctx context.Context) error {
	for {
		startTime := time.Now()
		result, err := f.repeatRound(ctx, false)
		if err != nil || result.hasReachedEnds && !f.Follows {
			return err
		}
		// A cursor in the middle of a round precedes the positions that end it, so a round with a backlog always gets another.
		if f.hasUncoveredEvents || result.hasBacklog || time.Since(f.cursorTime) >= cursorInterval {
			if err := f.sendCursor(); err != nil {
				return err
			}
		}
		if result.hasBacklog {
			continue
		}
		interval := activeRoundInterval
		if time.Since(f.eventTime) > idleDelay {
			interval = idleRoundInterval
		}
		if !result.hasAdvanced && f.Follows && f.seenDirectoryEpoch <= f.cursor.directoryEpoch {
			if err := f.awaitChange(ctx, result.shards, startTime.Add(interval)); err != nil {
				return err
			}
		}
		if err := waitUntil(ctx, startTime.Add(interval)); err != nil {
			return err
		}
	}
}

func waitUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// repeatRound runs one round to its end. Each attempt starts from the positions that the earlier ones have reached.
func (f *feed) repeatRound(ctx context.Context, isProbe bool) (roundResult, error) {
	startTime := time.Now()
	var behindTime time.Time // When a shard was first behind the cursor.
	var permitted *scope.Scope
	isFormat7 := f.service.config.Format.Allows(topology.Format7)
	if isFormat7 {
		permitted = scope.FromContext(ctx)
	}
	for attempt := 0; ; attempt++ {
		result, err := f.runRound(ctx, &plan.FeedRound{
			Positions: slices.Clone(f.cursor.positions), DirectoryEpoch: f.cursor.directoryEpoch,
			IsProbe: isProbe, PrefersLeaders: attempt > 0, Scope: permitted, IncludesExpired: isFormat7 && f.buckets != nil, MaySplitSources: isFormat7,
			ReadsAllShards: isProbe && f.isNew() || f.seenDirectoryEpoch > f.cursor.directoryEpoch,
		})
		isTemporary := errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded)
		switch isBehind := errors.Is(err, errShardBehind); {
		case isBehind && behindTime.IsZero():
			behindTime = time.Now()
		case isBehind && time.Since(behindTime) > laggingShardTimeout:
			return result, fmt.Errorf("%w: %w, so it has lost entries; %s", ErrCursorGone, err, restartRemedy)
		case !isBehind && (!isTemporary || isProbe || time.Since(startTime) > roundRetryTimeout):
			return result, err
		}
		if err := waitUntil(ctx, time.Now().Add(idleRoundInterval)); err != nil {
			return result, err
		}
	}
}

func (f *feed) isNew() bool { return f.Cursor == CursorNow || f.Cursor == CursorSnapshot }

func (f *feed) runRound(ctx context.Context, round *plan.FeedRound) (roundResult, error) {
	var slot admission.Slot
	if err := admit(ctx, f.service.budget.FeedRounds, &admission.Ticket{Priority: admission.Scan}, &slot); err != nil {
		return roundResult{}, err
	}
	defer slot.Release()
	maxFloors := segment.Floors{Readings: math.MaxInt64, Rollups: math.MaxInt64}
	result := roundResult{hasReachedEnds: true, floors: maxFloors, greatestFloors: segment.NoFloors, emptyFloors: maxFloors, directoryEpoch: f.seenDirectoryEpoch}
	err := f.visitPages(ctx, round, func(page []byte) error { return f.handlePage(page, round, &result) })
	if err != nil {
		return result, err
	}
	// This round began after seenDirectoryEpoch, and has sent the deletions of all shards.
	if !round.IsProbe {
		f.cursor.directoryEpoch = max(f.cursor.directoryEpoch, f.seenDirectoryEpoch)
	}
	f.seenDirectoryEpoch = result.directoryEpoch
	if round.IsProbe || len(result.shards) == 0 {
		return result, nil
	}
	return result, f.sendFloors(ctx, &result)
}

// visitPages runs the query of a round. The time within visit does not count against roundSilenceTimeout.
func (f *feed) visitPages(ctx context.Context, round *plan.FeedRound, visit func(page []byte) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := cmp.Or(f.silenceTimeout, roundSilenceTimeout)
	watchdog := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("%w: the shards have sent nothing for %v", ErrTimeout, timeout)) })
	defer watchdog.Stop()
	request := Request{Selectors: f.Selectors, Range: row.AllTime, Timeout: plan.MaxTimeout}
	return f.service.run(ctx, &plan.Plan{Request: request, Operation: plan.OperationChanges, Feed: round, AvoidsRelays: true}, &pages.Decoder{VisitPage: func(page []byte) error {
		watchdog.Stop()
		defer watchdog.Reset(timeout)
		return visit(page)
	}}, nil)
}

// sendFloors ends a round with a floor event if one is due. A shard that lacks the floors, as an added one does at first, does not delay
// it unless it has held older data. The cursor keeps the least floors, so the event is repeated once that shard has them too.
func (f *feed) sendFloors(ctx context.Context, result *roundResult) error {
	previous, floors := f.cursor.floors, result.floors
	if result.emptyFloors.Raise(result.greatestFloors) == result.emptyFloors {
		floors = result.greatestFloors
	}
	slices.Sort(result.keep)
	keepHash := hashKeep(result.keep)
	hasRisen := result.floors.Raise(previous) != previous || floors.Raise(previous) != previous && floors != f.sentFloors
	if hasRisen || keepHash != f.cursor.keepHash && floors != segment.NoFloors {
		keep, err := f.service.SelectVisibleSelectors(ctx, result.keep, f.Selectors)
		if err != nil {
			return err
		}
		f.output.AppendFloors(floors.Readings, floors.Rollups, keep...)
		if err := f.sendEvents(f.output.TakePage()); err != nil {
			return err
		}
		f.sentFloors = floors
	}
	f.cursor.floors, f.cursor.keepHash = result.floors, keepHash
	return nil
}

// handlePage passes on the events of page before it advances the cursor past them.
func (f *feed) handlePage(page []byte, round *plan.FeedRound, result *roundResult) error {
	var reports [][]byte
	hasEvents := false
	err := changepage.VisitRecords(page, func(recordType changepage.RecordType, payload []byte) error {
		if recordType == changepage.RecordPosition {
			reports = append(reports, payload)
		} else {
			hasEvents = true
		}
		return nil
	})
	switch {
	case err != nil || !hasEvents:
	case f.buckets != nil:
		err = f.buckets.convertPage(page)
	default:
		err = f.sendEvents(page)
	}
	for index := 0; index < len(reports) && err == nil; index++ {
		err = f.handleReport(reports[index], round, result)
	}
	if err == nil && hasEvents && time.Since(f.cursorTime) >= cursorInterval {
		return f.sendCursor()
	}
	return err
}

func (f *feed) handleReport(encoded []byte, round *plan.FeedRound, result *roundResult) error {
	report, err := plan.DecodeFeedReport(encoded)
	if err != nil {
		return err
	}
	shard, position := report.Shard, report.Position
	previous := round.FindPosition(shard)
	switch {
	case position.Epoch == plan.RebuiltEpoch:
		return fmt.Errorf("%w: the rebuild of a lost object may have changed readings of shard %d; %s", ErrCursorGone, shard, restartRemedy)
	case previous.DeletionIndex > 0 && position.Epoch != previous.Epoch:
		return fmt.Errorf("%w: a forced recovery has moved shard %d from epoch %d to %d; %s", ErrCursorGone, shard, previous.Epoch, position.Epoch, restartRemedy)
	case position.DeletionIndex < previous.DeletionIndex:
		return fmt.Errorf("%w: shard %d is at log index %d, expected at least %d", errShardBehind, shard, position.DeletionIndex, previous.DeletionIndex)
	}
	if _, isKnown := f.ends[shard]; !isKnown {
		f.ends[shard] = position.DeletionIndex
	}
	result.shards = append(result.shards, shard)
	result.hasAdvanced = result.hasAdvanced || position != previous
	for _, selector := range report.Keep {
		if !slices.Contains(result.keep, selector) {
			result.keep = append(result.keep, selector)
		}
	}
	result.hasReachedEnds = result.hasReachedEnds && position.Index >= f.ends[shard]
	result.hasBacklog = result.hasBacklog || position.Index < position.DeletionIndex
	result.floors, result.greatestFloors = findLeastFloors(result.floors, report.Floors), result.greatestFloors.Raise(report.Floors)
	if times := position.Times; times.Min <= times.Max {
		result.emptyFloors = findLeastFloors(result.emptyFloors, report.Floors.Raise(segment.Floors{Readings: times.Min, Rollups: times.Min}))
	}
	// The subscriber may have received readings below the cursor's floors: under a selector that is gone again, or from a shard without floors.
	if !round.IsProbe && (position.KeepVersion != previous.KeepVersion || previous.DeletionIndex == 0 && position.HasSeries) {
		f.cursor.floors = segment.NoFloors
	}
	result.directoryEpoch = max(result.directoryEpoch, report.DirectoryEpoch)
	if round.IsProbe && f.Cursor == CursorSnapshot {
		position.AdvanceTo(0)
	}
	if !round.IsProbe || f.isNew() {
		f.cursor.positions = plan.SetPosition(f.cursor.positions, shard, position)
	}
	return nil
}

func (f *feed) sendEvents(page []byte) error {
	f.hasUncoveredEvents, f.eventTime = true, time.Now()
	return f.sink(page, false)
}

// sendBuckets adds cursors, since one page of deletions can give buckets for minutes.
func (f *feed) sendBuckets(page []byte) error {
	if err := f.sendEvents(page); err != nil || time.Since(f.cursorTime) < cursorInterval {
		return err
	}
	return f.sendCursor()
}

func (f *feed) sendCursor() error {
	f.hasUncoveredEvents, f.cursorTime = false, time.Now()
	f.output.AppendCursor(f.cursor.encode())
	return f.sink(f.output.TakePage(), true)
}
