package query

import (
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

const (
	// A deletion of at most maxUnclippedBuckets lists all of them. A longer one lists those in which its shard has held data.
	maxUnclippedBuckets = 400
	// maxDeletedBuckets is the number of buckets of one series above which a deletion is sent as such.
	maxDeletedBuckets = 200_000
	// maxBucketsPerEvent bounds a record.
	maxBucketsPerEvent = 4096
)

// bucketReporter replaces the readings and deletions of pages with the buckets that they change.
type bucketReporter struct {
	locateBucket func(timestamp int64) row.TimeRange
	maxGap       int64
	sendPage     func(page []byte) error

	decoder changepage.Decoder
	output  changepage.Encoder
	// listedTimes has the last run of reported buckets of each series of the current page. The snapshot precedes the page,
	// so a subscriber that reads the bucket after one event sees all changes of that page.
	listedTimes map[string]row.TimeRange
	seriesKey   []byte
	starts      []int64
}

// newBucketReporter returns nil for a subscription without a Bucketing.
func newBucketReporter(subscription *Subscription, sendPage func(page []byte) error) (r *bucketReporter, err error) {
	if subscription.Bucketing == (aggregate.Bucketing{}) {
		if subscription.MaxGap != 0 {
			err = fmt.Errorf("%w: max_gap applies to the change feed only together with step", ErrInvalid)
		}
		return nil, err
	}
	r = &bucketReporter{maxGap: subscription.MaxGap, sendPage: sendPage, listedTimes: map[string]row.TimeRange{}}
	if r.locateBucket, err = subscription.Bucketing.NewLocator(); err != nil {
		return nil, err
	}
	if r.maxGap < 0 || !r.listBuckets(r.widenByGap(row.TimeRange{}), maxUnclippedBuckets) {
		return nil, fmt.Errorf("%w: max_gap is %v, expected less than %d steps", ErrInvalid, time.Duration(r.maxGap), maxUnclippedBuckets/2)
	}
	r.starts = r.starts[:0]
	return r, nil
}

func (r *bucketReporter) convertPage(page []byte) error {
	clear(r.listedTimes)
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

func (r *bucketReporter) convertEvent(event *changepage.Event) error {
	if event.Type == changepage.EventExpiry { // The rollups remain.
		return nil
	}
	if event.Type == changepage.EventReadings {
		if err := r.listWrittenBuckets(event); err != nil {
			return err
		}
	} else if !r.listBuckets(r.widenByGap(event.Times), maxUnclippedBuckets) && !r.listBuckets(r.widenByGap(event.StoredTimes), maxDeletedBuckets) {
		r.output.SetSource(event.Key)
		r.output.AppendDeletion(string(event.Name), event.Times, event.StoredTimes)
	}
	return r.sendStarts(event)
}

// sendStarts moves the listed buckets to the output, as changes of the series of event.
func (r *bucketReporter) sendStarts(event *changepage.Event) error {
	for starts := range slices.Chunk(r.starts, maxBucketsPerEvent) {
		r.output.SetSource(event.Key)
		r.output.AppendChanged(string(event.Name), starts)
	}
	if r.starts = r.starts[:0]; len(r.output.Page) >= changepage.TargetBytes {
		return r.flushPage()
	}
	return nil
}

// widenByGap returns the times whose time-weighted values depend on the readings in times.
// A value holds for up to maxGap, and an interpolation also reaches that far back.
func (r *bucketReporter) widenByGap(times row.TimeRange) row.TimeRange {
	if times.Min > times.Max {
		return times
	}
	return row.TimeRange{Min: aggregate.AddClamped(times.Min, -r.maxGap), Max: aggregate.AddClamped(times.Max, r.maxGap)}
}

func (r *bucketReporter) listWrittenBuckets(event *changepage.Event) error {
	r.seriesKey = append(row.AppendName(r.seriesKey[:0], event.Name), event.Key...)
	previous, isKnown := r.listedTimes[string(r.seriesKey)]
	if !isKnown {
		previous = segment.NoTime
	}
	listed := previous
	for _, timestamp := range event.Timestamps {
		for times := r.widenByGap(row.TimeRange{Min: timestamp, Max: timestamp}); !listed.Contains(times.Min) || times.Max > listed.Max; {
			if listed.Contains(times.Min) {
				bucket := r.locateBucket(listed.Max + 1)
				r.starts, listed.Max = append(r.starts, bucket.Min), bucket.Max
			} else {
				listed = r.locateBucket(times.Min)
				r.starts = append(r.starts, listed.Min)
			}
		}
		if len(r.starts) >= maxBucketsPerEvent {
			if err := r.sendStarts(event); err != nil {
				return err
			}
		}
	}
	if listed != previous {
		r.listedTimes[string(r.seriesKey)] = listed
	}
	return nil
}

// listBuckets stores the buckets that times overlaps, and reports whether there are at most maxCount. Otherwise it stores none.
func (r *bucketReporter) listBuckets(times row.TimeRange, maxCount int) bool {
	for timestamp := times.Min; timestamp <= times.Max; {
		if len(r.starts) == maxCount {
			r.starts = r.starts[:0]
			return false
		}
		bucket := r.locateBucket(timestamp)
		r.starts = append(r.starts, bucket.Min)
		if bucket.Max >= times.Max {
			break
		}
		timestamp = bucket.Max + 1
	}
	return true
}
