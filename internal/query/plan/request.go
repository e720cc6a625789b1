package plan

import (
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// The defaults and bounds of a Request.
const (
	DefaultTimeout   = 5 * time.Minute
	MaxTimeout       = 24 * time.Hour
	DefaultMaxSeries = 5_000_000
	MaxSelectors     = 1000
	MaxSelectorBytes = 1 << 20 // Of all selectors together.
)

// Consistency chooses the replica that answers for a shard.
type Consistency uint8

// The consistency levels.
const (
	ConsistencyLeader   Consistency = iota // Linearizable on each shard.
	ConsistencyFollower                    // Committed, possibly stale.
)

// Request holds what all kinds of query have in common.
type Request struct {
	// Selectors is a union. A series that matches several is returned once.
	Selectors [][]*labels.Matcher
	// Range is closed. Use row.AllTime for no bounds.
	Range       row.TimeRange
	Consistency Consistency
	Timeout     time.Duration // Zero means DefaultTimeout.
	MaxSeries   int           // Limit on the series that Selectors match. Zero means DefaultMaxSeries.
	// FiltersLabels limits LabelNames and LabelValues to the series with a reading or a rollup in Range.
	FiltersLabels bool
	// NeedsAllReadings makes Readings and Latest fail if only rollups of a series are left in a part of Range. Release 0.6.0 ignores it.
	NeedsAllReadings bool
	// ConditionFields makes Readings fail if a source has a kept reading in Range at whose time a field with one of these names has expired.
	// Release 0.6.0 ignores it.
	ConditionFields []string
	// NeedsWholeRange makes CheckReadingsRetained also fail if Range starts where not even rollups are left. Release 0.6.0 ignores it.
	NeedsWholeRange bool
}

// ClockSlack is how far past the node's clock a range ends that implies "until now".
const ClockSlack = 10 * time.Minute

// longSpan is the range from which a query may hold megabytes for a long time.
const longSpan = 2 * time.Hour

func (r *Request) HasLongRange() bool {
	return r.Range.Min <= r.Range.Max && uint64(r.Range.Max-r.Range.Min) > uint64(longSpan)
}
