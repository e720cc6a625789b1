package query

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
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
	sendPage     func(page []byte) error

	decoder changepage.Decoder
	output  changepage.Encoder
	// lastStarts has the last reported bucket of each series of the current page. The snapshot precedes the page,
	// so a subscriber that reads the bucket after one event sees all changes of that page.
	lastStarts map[string]int64
	seriesKey  []byte
	starts     []int64
}

func (r *bucketReporter) convertPage(page []byte) error {
	clear(r.lastStarts)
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
	r.starts = r.starts[:0]
	r.output.SetSource(event.Key)
	if event.Type == changepage.EventReadings {
		r.listWrittenBuckets(event)
	} else if !r.listBuckets(event.Times, maxUnclippedBuckets) && !r.listBuckets(event.StoredTimes, maxDeletedBuckets) {
		r.output.AppendDeletion(string(event.Name), event.Times, event.StoredTimes)
	}
	for starts := range slices.Chunk(r.starts, maxBucketsPerEvent) {
		r.output.AppendChanged(string(event.Name), starts)
	}
	if len(r.output.Page) >= changepage.TargetBytes {
		return r.flushPage()
	}
	return nil
}

func (r *bucketReporter) listWrittenBuckets(event *changepage.Event) {
	r.seriesKey = append(row.AppendName(r.seriesKey[:0], event.Name), event.Key...)
	lastStart, hasLast := r.lastStarts[string(r.seriesKey)]
	bucket := row.TimeRange{Min: 0, Max: -1}
	for _, timestamp := range event.Timestamps {
		if bucket.Contains(timestamp) {
			continue
		}
		if bucket = r.locateBucket(timestamp); !hasLast || bucket.Min != lastStart {
			r.starts = append(r.starts, bucket.Min)
		}
	}
	if len(r.starts) > 0 {
		r.lastStarts[string(r.seriesKey)] = bucket.Min
	}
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
