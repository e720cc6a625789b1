package query

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

const (
	// A deletion of at most maxUnclippedBuckets lists all of them. A longer one lists those in which its shard has held data.
	maxUnclippedBuckets = 400
	// maxDeletedBuckets is the number of buckets of one series above which a change is sent as a deletion, which makes the subscriber read its range again.
	maxDeletedBuckets = 200_000
	// maxBucketsPerEvent bounds a record.
	maxBucketsPerEvent = 4096
)

// bucketReporter replaces the readings and deletions of pages with the buckets that they change.
type bucketReporter struct {
	getNow       func() time.Time
	locateBucket func(timestamp int64) row.TimeRange
	reach        aggregate.Reach
	// isEventLog means that the queries have an end_field, so any reading may belong to an event.
	isEventLog bool
	sendPage   func(page []byte) error

	decoder changepage.Decoder
	output  changepage.Encoder
	// listedTimes has the last run of reported buckets of each series of the current page. The snapshot precedes the page,
	// so a subscriber that reads the bucket after one event sees all changes of that page.
	listedTimes map[string]row.TimeRange
	seriesKey   []byte
	starts      []int64
	now         int64 // When the current page arrived.
}

// newBucketReporter returns nil for a subscription without a Bucketing.
func newBucketReporter(subscription *Subscription, getNow func() time.Time, sendPage func(page []byte) error) (r *bucketReporter, err error) {
	if subscription.Bucketing == (aggregate.Bucketing{}) {
		if subscription.MaxGap != 0 || subscription.EndField != "" {
			err = fmt.Errorf("%w: max_gap and end_field apply to the change feed only together with step", ErrInvalid)
		}
		return nil, err
	}
	maxGap := subscription.MaxGap
	r = &bucketReporter{reach: aggregate.NewReach(time.Duration(maxGap)), isEventLog: subscription.EndField != "", getNow: getNow, sendPage: sendPage, listedTimes: map[string]row.TimeRange{}}
	if r.locateBucket, err = subscription.Bucketing.NewLocator(); err != nil {
		return nil, err
	}
	if maxGap < 0 || r.exceedsBucketCount(row.TimeRange{Min: -maxGap, Max: maxGap}, maxUnclippedBuckets) {
		return nil, fmt.Errorf("%w: max_gap is %v, expected less than %d steps", ErrInvalid, time.Duration(maxGap), maxUnclippedBuckets/2)
	}
	return r, nil
}

// addEndSelectors returns selectors together with those of the field endField in the same sources.
func addEndSelectors(selectors [][]*labels.Matcher, endField string) [][]*labels.Matcher {
	all := slices.Clone(selectors)
	for _, matchers := range selectors {
		tags := slices.DeleteFunc(slices.Clone(matchers), func(matcher *labels.Matcher) bool { return matcher.Name == row.FieldLabel })
		all = append(all, append(tags, labels.MustNewMatcher(labels.MatchEqual, row.FieldLabel, endField)))
	}
	return all
}

func (r *bucketReporter) convertPage(page []byte) error {
	clear(r.listedTimes)
	r.now = r.getNow().UnixNano()
	if err := r.decoder.VisitEvents(page, r.convertEvent); err != nil {
		return err
	}
	return r.flushPage()
}

func (r *bucketReporter) flushPage() error {
	if page := r.output.TakePage(); len(page) > 0 {
		return r.sendPage(page)
	}
	return nil
}

func (r *bucketReporter) convertEvent(event *changepage.Event) (err error) {
	switch event.Type {
	case changepage.EventReadings:
		err = r.listWrittenBuckets(event)
	case changepage.EventDeletion:
		err = r.listDeletedBuckets(event)
	default: // The rollups remain after an expiry.
	}
	if err != nil {
		return err
	}
	return r.sendStarts(event)
}

// sendStarts moves the listed buckets to the output, as changes of the series of event.
func (r *bucketReporter) sendStarts(event *changepage.Event) error {
	if len(r.starts) > 0 {
		r.output.SetSource(event.Key)
		r.output.AppendChanged(string(event.Name), r.starts)
	}
	if r.starts = r.starts[:0]; len(r.output.Page) >= changepage.TargetBytes {
		return r.flushPage()
	}
	return nil
}

// findDependentTimes returns the times whose results depend on the readings within times.
// An event that is open lasts until now, and the feed does not know whether it was open before the change.
func (r *bucketReporter) findDependentTimes(times row.TimeRange, isEventEnd bool) row.TimeRange {
	times = r.reach.WidenTimes(times)
	if (isEventEnd || r.isEventLog) && times.Min <= times.Max {
		times.Max = max(times.Max, r.now)
	}
	return times
}

// listDeletedBuckets passes on the deletion itself if the buckets are too many, or if they may be incomplete.
func (r *bucketReporter) listDeletedBuckets(event *changepage.Event) (err error) {
	deleted, isComplete := event.Times, true
	if r.exceedsBucketCount(deleted, maxUnclippedBuckets) {
		deleted, isComplete = event.StoredTimes, !event.MayExceedStoredTimes || event.StoredTimes == event.Times
	}
	if changed := r.findDependentTimes(deleted, false); r.exceedsBucketCount(changed, maxDeletedBuckets) {
		isComplete = false
	} else {
		_, err = r.listBuckets(event, changed)
	}
	if !isComplete {
		r.output.SetSource(event.Key)
		r.output.AppendDeletion(string(event.Name), event.Times, event.StoredTimes)
	}
	return err
}

func (r *bucketReporter) listWrittenBuckets(event *changepage.Event) error {
	r.seriesKey = append(row.AppendName(r.seriesKey[:0], event.Name), event.Key...)
	previous, isKnown := r.listedTimes[string(r.seriesKey)]
	if !isKnown {
		previous = segment.NoTime
	}
	listed := previous
	for index, timestamp := range event.Timestamps {
		isEvent := r.isEventLog || aggregate.IsEventEnd(timestamp, event.Values[index])
		times := r.findDependentTimes(row.TimeRange{Min: timestamp, Max: timestamp}, isEvent)
		if listed.Contains(times.Min) && times.Max <= listed.Max {
			continue
		}
		unlisted := [2]row.TimeRange{segment.Intersect(times, segment.Before(listed.Min)), segment.Intersect(times, segment.After(listed.Max))}
		if times.Max < listed.Min || times.Min > listed.Max { // A new run begins.
			listed, unlisted = segment.NoTime, [2]row.TimeRange{times, segment.NoTime}
		}
		for _, part := range unlisted {
			if isEvent && r.exceedsBucketCount(part, maxDeletedBuckets) {
				r.output.SetSource(event.Key)
				r.output.AppendDeletion(string(event.Name), part, part)
				listed = segment.Union(listed, part)
				continue
			}
			covered, err := r.listBuckets(event, part)
			if err != nil {
				return err
			}
			listed = segment.Union(listed, covered)
		}
	}
	if listed != previous {
		r.listedTimes[string(r.seriesKey)] = listed
	}
	return nil
}

// listBuckets adds the buckets that times overlaps, as changes of the series of event. It returns the time that they cover.
func (r *bucketReporter) listBuckets(event *changepage.Event, times row.TimeRange) (covered row.TimeRange, err error) {
	covered = segment.NoTime
	for bucket := range r.iterateBuckets(times) {
		r.starts, covered = append(r.starts, bucket.Min), segment.Union(covered, bucket)
		if len(r.starts) == maxBucketsPerEvent {
			if err = r.sendStarts(event); err != nil {
				break
			}
		}
	}
	return covered, err
}

func (r *bucketReporter) exceedsBucketCount(times row.TimeRange, maxCount int) bool {
	for range r.iterateBuckets(times) {
		if maxCount--; maxCount < 0 {
			return true
		}
	}
	return false
}

// iterateBuckets yields the buckets that times overlaps.
func (r *bucketReporter) iterateBuckets(times row.TimeRange) iter.Seq[row.TimeRange] {
	return func(yield func(row.TimeRange) bool) {
		for timestamp := times.Min; timestamp <= times.Max; {
			bucket := r.locateBucket(timestamp)
			if !yield(bucket) || bucket.Max >= times.Max {
				return
			}
			timestamp = bucket.Max + 1
		}
	}
}
