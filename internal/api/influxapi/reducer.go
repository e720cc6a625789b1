package influxapi

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/influxdata/influxql"
	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// reducer computes one aggregate from rows, a bucket at a time.
type reducer struct {
	*selection
	call           *aggregateCall
	add            func(r *reducer, input *frame, reading value)
	acceptsStrings bool
	hasUsedStrings bool

	// buffers accounts for the largest bucket so far, which took reservedBytes.
	buffers       *query.Reservation
	reservedBytes int
	identity      []byte

	bucketState
	integral integralState
}

// bucketState is what a reducer knows of the current bucket. Each function uses only some fields.
type bucketState struct {
	count             int64
	sum, compensation float64
	integerSum        value // Null once the bucket has a float.
	mean, m2          float64
	picked, lowest    point

	samples     []sample // Of sampleKind. They replace points as long as they can.
	sampleKind  valueKind
	points      []point
	indexes     map[string]int // Into points, by value or by the keys of top and bottom.
	frequencies []int          // Of points.
	sizeBytes   int
}

func chooseAdder(call *aggregateCall) func(*reducer, *frame, value) {
	switch call.function {
	case "sum", "mean":
		return (*reducer).addToSum
	case "stddev":
		return (*reducer).addToMoments
	case "first", "last":
		return (*reducer).addToEdge
	case "min", "max", "spread":
		return (*reducer).addToExtremes
	case "median", "percentile":
		return (*reducer).addToDistribution
	case "top", "bottom":
		return (*reducer).addToRanking
	}
	if call.function == "count" && !call.countsDistinct {
		return func(*reducer, *frame, value) {}
	}
	return (*reducer).addToSet
}

func (r *reducer) addRow(owner *group, bucket row.TimeRange, input *frame) error {
	if r.add == nil {
		r.add, r.acceptsStrings = chooseAdder(r.call), acceptsStrings(r.call.function)
	}
	reading := r.call.input(input)
	switch {
	case reading.kind == kindNull || reading.kind == kindString && (r.call.hasNumbers || !r.acceptsStrings):
		return nil
	case reading.kind == kindString:
		r.hasUsedStrings = true
	default:
		r.call.hasNumbers = true
	}
	if r.call.unit != 0 {
		return r.addToIntegral(owner, bucket, input.timestamp, reading.toFloat())
	}
	r.count++
	r.add(r, input, reading)
	if r.sizeBytes <= r.reservedBytes {
		return nil
	}
	growthBytes := r.sizeBytes/8 + r.sizeBytes - r.reservedBytes
	r.reservedBytes += growthBytes
	return r.buffers.Grow(growthBytes)
}

// capturePoint copies the row too, if the statement selects more from it.
func (r *reducer) capturePoint(input *frame, reading value) point {
	captured := point{timestamp: input.timestamp, value: reading}
	if r.hasPlainFields || r.call.keys != nil {
		captured.slots = new(slices.Clone(input.slots))
	}
	return captured
}

func (p *point) estimateBytes() int {
	sizeBytes := pointBytes + len(p.value.text)
	if p.slots != nil {
		for _, cell := range *p.slots {
			sizeBytes += valueBytes + len(cell.text)
		}
	}
	return sizeBytes
}

func (r *reducer) addToSum(_ *frame, reading value) {
	r.sum, r.compensation = kahansum.Inc(reading.toFloat(), r.sum, r.compensation)
	switch {
	case reading.kind != kindInteger && reading.kind != kindUnsigned:
		r.integerSum = value{}
	case r.count == 1:
		r.integerSum = reading
	default:
		r.integerSum = applyArithmetic(influxql.ADD, r.integerSum, reading)
	}
}

// addToMoments is Welford's update.
func (r *reducer) addToMoments(_ *frame, reading value) {
	deviation := reading.toFloat() - r.mean
	r.mean += deviation / float64(r.count)
	r.m2 += deviation * (reading.toFloat() - r.mean)
}

// addToEdge picks the greatest of the readings that share the first or the last timestamp.
func (r *reducer) addToEdge(input *frame, reading value) {
	order := cmp.Compare(input.timestamp, r.picked.timestamp)
	if r.call.function == "first" {
		order = -order
	}
	if r.count == 1 || order > 0 || order == 0 && compareValues(reading, r.picked.value) > 0 {
		r.picked = r.capturePoint(input, reading)
	}
}

// compareRanks orders points from the best to the worst for min and bottom, or else for max and top. The earlier point wins a tie.
func (r *reducer) compareRanks(a, b point) int {
	order := compareValues(b.value, a.value)
	if isNaN := math.IsNaN(a.value.toFloat()) || math.IsNaN(b.value.toFloat()); !isNaN && (r.call.function == "min" || r.call.function == "bottom") {
		order = -order
	}
	return cmp.Or(order, cmp.Compare(a.timestamp, b.timestamp))
}

func (r *reducer) addToExtremes(input *frame, reading value) {
	if r.count == 1 || r.compareRanks(point{timestamp: input.timestamp, value: reading}, r.picked) < 0 {
		r.picked = r.capturePoint(input, reading)
	}
	if r.count == 1 || math.IsNaN(r.lowest.value.toFloat()) || !math.IsNaN(reading.toFloat()) && compareValues(reading, r.lowest.value) < 0 {
		r.lowest.value = reading
	}
}

func (r *reducer) addToList(input *frame, reading value) {
	r.points = append(r.points, r.capturePoint(input, reading))
	r.sizeBytes += r.points[len(r.points)-1].estimateBytes()
}

func appendIdentity(dst []byte, cell value) []byte {
	return wire.AppendBytes(binary.LittleEndian.AppendUint64(append(dst, byte(cell.kind)), cell.bits), []byte(cell.text))
}

// findOrAddPoint returns the index in points of the one with r.identity.
func (r *reducer) findOrAddPoint(input *frame, reading value) int {
	index, isFound := r.indexes[string(r.identity)]
	if !isFound {
		if r.indexes == nil {
			r.indexes = map[string]int{}
		}
		index = len(r.points)
		r.indexes[string(r.identity)] = index
		r.frequencies = append(r.frequencies, 0)
		r.sizeBytes += entryBytes + len(r.identity)
		r.addToList(input, reading)
	}
	return index
}

func (r *reducer) addToSet(input *frame, reading value) {
	r.identity = appendIdentity(r.identity[:0], reading)
	index := r.findOrAddPoint(input, reading)
	r.frequencies[index]++
	r.points[index].timestamp = min(r.points[index].timestamp, input.timestamp)
}

func (r *reducer) addToRanking(input *frame, reading value) {
	candidate := point{timestamp: input.timestamp, value: reading}
	if r.call.keys != nil {
		r.identity = r.identity[:0]
		for _, key := range r.call.keys {
			r.identity = appendIdentity(r.identity, key(input))
		}
		if index := r.findOrAddPoint(input, reading); r.compareRanks(candidate, r.points[index]) < 0 {
			r.points[index] = r.capturePoint(input, reading)
		}
		return
	}
	if r.picked.value.kind != kindNull && r.compareRanks(candidate, r.picked) >= 0 { // picked is the worst point that was kept.
		return
	}
	r.addToList(input, reading)
	if len(r.points) == 2*r.call.pointCount {
		slices.SortStableFunc(r.points, r.compareRanks)
		r.points, r.sizeBytes = r.points[:r.call.pointCount], r.sizeBytes/2
		r.picked = r.points[r.call.pointCount-1]
	}
}

// finishBucket adds the points of the current bucket to owner. isLast means that the group has no further one.
func (r *reducer) finishBucket(owner *group, bucket row.TimeRange, isLast bool) error {
	if r.call.unit != 0 && isLast {
		return r.finishIntegral(owner)
	}
	if r.count == 0 {
		return nil
	}
	results := r.computePoints()
	keepsTimestamps := r.call.pointCount > 0
	for _, result := range results {
		if !keepsTimestamps {
			result.timestamp = r.labelBucket(bucket.Min, result.timestamp)
		}
		if err := r.appendPoint(owner, result); err != nil {
			return err
		}
	}
	workCount := len(r.points) + len(r.samples)
	r.bucketState = bucketState{samples: r.samples[:0], points: r.points[:0], frequencies: r.frequencies[:0]}
	return r.chargeWork(workCount)
}

func (r *reducer) appendPoint(owner *group, added point) error {
	owner.points[r.call.index] = append(owner.points[r.call.index], added)
	return r.memory.Grow(added.estimateBytes())
}

func (r *reducer) computePoints() []point {
	result := r.picked
	switch r.call.function {
	case "count":
		result.value = makeInteger(r.count)
		if r.call.countsDistinct {
			result.value = makeInteger(int64(len(r.points)))
		}
	case "sum":
		result.value = cmp.Or(r.integerSum, makeFloat(r.sum+r.compensation))
	case "mean":
		result.value = makeFloat((r.sum + r.compensation) / float64(r.count))
	case "stddev":
		result.value = makeFloat(math.Sqrt(r.m2 / float64(r.count-1)))
	case "spread":
		result.value = computeSpread(r.lowest.value, r.picked.value)
	case "median":
		result.value = makeFloat(r.computeMedian())
	case "percentile":
		rank := math.Floor(float64(r.count)*r.call.percentile/100 + 0.5)
		if rank < 1 || rank > float64(r.count) {
			return nil
		}
		result = r.findRank(int(rank) - 1)
	case "mode":
		result = r.findMode()
	case "distinct":
		return r.points
	case "top", "bottom":
		slices.SortStableFunc(r.points, r.compareRanks)
		best := r.points[:min(len(r.points), r.call.pointCount)]
		slices.SortStableFunc(best, func(a, b point) int { return cmp.Compare(a.timestamp^r.orderMask, b.timestamp^r.orderMask) })
		return best
	}
	return append(r.points[:0], result)
}

func computeSpread(lowest, highest value) value {
	if !lowest.isNumber() || !highest.isNumber() {
		return makeFloat(highest.toFloat() - lowest.toFloat())
	}
	return applyArithmetic(influxql.SUB, highest, lowest)
}

// findMode returns the earliest of the most frequent values or, as InfluxDB does, the least if none repeats.
func (r *reducer) findMode() point {
	frequency := slices.Max(r.frequencies)
	if frequency == 1 {
		return slices.MinFunc(r.points, comparePointValues)
	}
	mode := point{timestamp: math.MaxInt64}
	for index, candidate := range r.points {
		if r.frequencies[index] == frequency && candidate.timestamp <= mode.timestamp {
			mode = candidate
		}
	}
	return mode
}
