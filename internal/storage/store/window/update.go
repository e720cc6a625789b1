package window

import (
	"errors"
	"iter"
	"math"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

const (
	// maxWindowSeriesBytes bounds a window per series: about an hour at 2 Hz.
	maxWindowSeriesBytes = 256 << 10
	// windowMemoryDivisor is the ratio of the caches' limit to the largest window.
	windowMemoryDivisor = 16
	// windowPrefetchRows is the number of rows by which loading from memory runs ahead of their use.
	windowPrefetchRows = 8
	// maxListedRows is the length from which a list of new rows is applied before it takes the next source's.
	maxListedRows = 4096
)

var errWindowFull = errors.New("the window exceeds its memory limit")

// newWindowRow is a memtable row of the source whose series in a window are [firstSeries, endSeries).
type newWindowRow struct {
	number                 uint32
	firstSeries, endSeries int32
}

// setSeries discards the entry's table.
func (e *windowEntry) setSeries(selections []catalog.Selection) {
	e.table = nil
	e.series = e.series[:0]
	for _, selection := range selections {
		for _, field := range selection.Fields {
			e.series = append(e.series, segment.MakeSeriesID(selection.Source, field))
		}
	}
}

func (e *windowEntry) selectSeries(series int) catalog.Selection {
	source, field := e.series[series].Split()
	return catalog.Selection{Source: source, Fields: []row.FieldIndex{field}}
}

// listSamples yields up to windowSampleCount evenly spread series.
func (e *windowEntry) listSamples() iter.Seq[int] {
	return func(yield func(int) bool) {
		count := min(len(e.series), windowSampleCount)
		for index := range count {
			if !yield(index * len(e.series) / count) {
				return
			}
		}
	}
}

// assignGroups returns the group of each series.
func (e *windowEntry) assignGroups(query *Query) []uint16 {
	groups := make([]uint16, len(e.series))
	e.groupNames = nil
	e.groupCount = len(groups)
	if query.AppendGroup == nil {
		for series := range groups {
			groups[series] = uint16(series)
		}
		return groups
	}
	indexes := map[string]uint16{}
	var name []byte
	for series, id := range e.series {
		source, field := id.Split()
		name = query.AppendGroup(name[:0], source, field)
		group, isKnown := indexes[string(name)]
		if !isKnown {
			group = uint16(len(e.groupNames))
			e.groupNames = append(e.groupNames, string(name))
			indexes[e.groupNames[group]] = group
		}
		groups[series] = group
	}
	e.groupCount = len(e.groupNames)
	return groups
}

func (o *Options) exceedsWindowLimit(entry *windowEntry) bool {
	limitBytes := min(int64(len(entry.series))*maxWindowSeriesBytes, o.Memory.LimitBytes(memory.Caches)/windowMemoryDivisor)
	return entry.table.IsOverflowed() || int64(entry.table.SizeBytes()) > limitBytes
}

// estimateReadingRate returns the readings per second of all of the entry's series within times.
func (r *Reader) estimateReadingRate(entry *windowEntry, times row.TimeRange) (float64, error) {
	var rateSum, sampleCount float64
	for series := range entry.listSamples() {
		// The middle half of the first chunk ignores outages and wrong clocks.
		err := r.source.Read(entry.selectSeries(series), times, func(_ row.FieldIndex, timestamps []int64, _ *codec.Column) error {
			if quarter := len(timestamps) / 4; len(timestamps) > 1 {
				last := max(quarter+1, len(timestamps)-1-quarter)
				rateSum += float64(last-quarter) * 1e9 / float64(uint64(timestamps[last]-timestamps[quarter]))
				sampleCount++
			}
			return errWindowFull
		})
		if err != nil && !errors.Is(err, errWindowFull) {
			return 0, err
		}
	}
	if sampleCount == 0 {
		return float64(len(entry.series)), nil
	}
	return rateSum / sampleCount * float64(len(entry.series)), nil
}

// buildWindow gives entry a table with all readings from start on.
func (r *Reader) buildWindow(entry *windowEntry, query *Query, start int64) error {
	times := row.TimeRange{Min: max(start, r.readingsFloor), Max: math.MaxInt64}
	rate, err := r.estimateReadingRate(entry, times)
	if err != nil {
		return err
	}
	groups := entry.assignGroups(query)
	entry.table = NewTable(groups, entry.groupCount, times.Min, rate)
	entry.position = r.state.Position()
	series := 0
	for _, selection := range query.Selections {
		offset := 0
		err := r.source.Read(selection, times, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
			for selection.Fields[offset] != field {
				offset++
			}
			for index, timestamp := range timestamps {
				entry.table.SetReading(series+offset, timestamp, values.Kinds[index], values.Bits[index])
				if index%64 == 0 && r.cache.options.exceedsWindowLimit(entry) {
					return errWindowFull
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		series += len(selection.Fields)
	}
	if r.cache.options.exceedsWindowLimit(entry) {
		return errWindowFull
	}
	return nil
}

// advanceWindow adds the rows after the entry's position. It discards the table if they have been flushed, or do not fit.
func (r *Reader) advanceWindow(entry *windowEntry) {
	position := r.state.Position()
	if entry.position == position {
		return
	}
	views := r.state.ListMemtablesFrom(entry.position)
	isApplied := views != nil
	for index, last := 0, entry.position.RowCount; index < len(views) && isApplied; index++ {
		isApplied = r.addNewRows(entry, &views[index], last)
		last = 0
	}
	entry.position = position
	if !isApplied {
		entry.table = nil
	}
}

// addNewRows applies the view's rows after the one numbered last. It reports whether they fit.
func (r *Reader) addNewRows(entry *windowEntry, view *memtable.View, last uint32) bool {
	for first := 0; first < len(entry.series); {
		// The list has each source's newest row first, and is applied backward.
		rows := r.rows[:0]
		for first < len(entry.series) && len(rows) < maxListedRows {
			source, _ := entry.series[first].Split()
			end := first + 1
			for end < len(entry.series) && entry.series[end] < segment.MakeSeriesID(source+1, 0) && entry.series[end] > entry.series[first] {
				end++
			}
			for number := view.FindNewestRow(source); number > last; number = view.Link(number).Previous {
				rows = append(rows, newWindowRow{number, int32(first), int32(end)})
			}
			first = end
		}
		r.rows = rows
		for index := len(rows) - 1; index >= 0; index-- {
			if ahead := index - windowPrefetchRows; ahead >= 0 {
				prefetch.Slice(view.LocateRow(view.Link(rows[ahead].number), memtable.PrefetchedRowBytes))
			}
			encoded := view.ReadRow(view.Link(rows[index].number))
			for series := int(rows[index].firstSeries); series < int(rows[index].endSeries); series++ {
				_, field := entry.series[series].Split()
				if value, isFound := encoded.Find(field); isFound {
					entry.table.SetReading(series, encoded.Timestamp(), value.Kind, value.Bits)
				}
			}
			if index%64 == 0 && r.cache.options.exceedsWindowLimit(entry) {
				return false
			}
		}
	}
	return true
}

// AdvanceCache updates the windows whose position is in the memtable that starts at index first, and drops the unused ones.
func (r *Reader) AdvanceCache(first topology.LogIndex) {
	windows, now := r.cache.entries, r.cache.options.Now()
	for key, entry := range windows.All() {
		if !entry.mutex.TryLock() { // A query is updating it, and may be waiting for the disk.
			continue
		}
		if now.Sub(entry.lastUse) > maxWindowIdleTime {
			windows.Delete(key)
		} else if entry.table != nil && entry.position.First == first {
			r.advanceWindow(entry)
			cache.Resize(windows, key, entry, entry.estimateBytes(key))
		}
		entry.mutex.Unlock()
	}
}
