package rollups

import (
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/layers"
)

// Below the readings floor, a scan sees only 10-minute records. They come from final rollup files, and until those
// are written from the readings that the floor hides. So an answer does not depend on how far a replica has got.

// offerExpired passes records, which have no finer form, to scanner.
func (r *Reader) offerExpired(records []rollup.Record, times row.TimeRange, scanner *Scanner) error {
	for len(records) > 0 {
		if !scanner.usesRecord(&records[0]) && !records[0].IsStale || !records[0].Times().Overlaps(times) {
			records = records[1:]
			continue
		}
		count := 0
		for count < len(records) && scanner.usesRecord(&records[count]) && segment.Intersect(records[count].Times(), times) == records[count].Times() {
			count++
		}
		if count > 0 {
			var err error
			count, err = scanner.VisitRecords(scanner.field, records[:count])
			if err != nil {
				return err
			}
		}
		if count == 0 {
			return r.floors.ReportSplitRollup()
		}
		records = records[count:]
	}
	return nil
}

// sendFinal sends the scanner's field within times from the final rollup files.
func (r *Reader) sendFinal(times row.TimeRange, scanner *Scanner) error {
	for remaining := times; remaining.Min <= remaining.Max; {
		stored, days := r.version.ChooseFinal(remaining.Min)
		if stored == nil {
			return r.versions.ReportMissingRollups(remaining.Min)
		}
		buckets := segment.Widen(segment.Intersect(remaining, days), segment.TenMinutes)
		cursor, chunks, err := r.findChunks(stored, scanner.field, buckets)
		for i := 0; i < len(chunks) && err == nil; i++ {
			r.expiredRecords, err = r.appendChunk(r.expiredRecords[:0], cursor, chunks[i], buckets, scanner.Omitted)
			if err == nil {
				err = r.offerExpired(r.expiredRecords, times, scanner)
			}
		}
		if err != nil {
			return err
		}
		remaining.Min = days.Max + 1
	}
	return nil
}

// hiddenSink turns hidden readings into records for a scanner.
type hiddenSink struct {
	reader  *Reader
	scanner *Scanner
	builder rollup.Builder
}

func (*hiddenSink) FindNextTimestamp(from int64) int64 { return from }

func (h *hiddenSink) AddReadings(timestamps []int64, values *codec.Column, start, end int) error {
	h.builder.AddReadings(timestamps, values, start, end)
	h.reader.expiredRecords = h.builder.TakeComplete(h.reader.expiredRecords)
	return h.reader.offerExpired(h.reader.expiredRecords, row.AllTime, h.scanner)
}

// send sends the hidden readings within times.
func (h *hiddenSink) send(times row.TimeRange) error {
	h.builder.Reset(segment.TenMinutes, h.scanner.Omitted&rollup.FieldDirections == 0)
	if err := h.reader.layers.MergeField(h.scanner.field, times, h); err != nil {
		return err
	}
	return h.reader.offerExpired(h.builder.Records, row.AllTime, h.scanner)
}

// sendHidden sends the scanner's field within times, which lies between the final rollups and the readings floor.
//
// Earlier releases replaced expired readings with an archive: a day's 10-minute summaries, as a string reading at
// its start in the source with the bit segment.ArchiveSource. It overrides the readings of that day in all segments.
func (r *Reader) sendHidden(times row.TimeRange, scanner *Scanner) error {
	if times.Min > times.Max {
		return nil
	}
	output := &r.hidden
	output.reader = r
	output.scanner = scanner
	if !r.version.HasArchives {
		return output.send(times)
	}
	remaining := times
	selection := catalog.Selection{Source: r.layers.Source() | segment.ArchiveSource, Fields: []row.FieldIndex{scanner.field}}
	days := segment.Widen(times, segment.Day)
	err := r.openArchiveReader().Read(selection, days, 0, func(_ row.FieldIndex, days []int64, values *codec.Column) error {
		for i, day := range days {
			if err := output.send(segment.Intersect(remaining, segment.Before(day))); err != nil {
				return err
			}
			remaining.Min = segment.LocateBucket(day, segment.Day).Max + 1
			if err := r.sendArchivedDay(values.Value(i).Text, times, scanner); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return output.send(remaining)
}

// openArchiveReader returns a second reader of the layers, because archives are read in the middle of a source's readings.
func (r *Reader) openArchiveReader() *layers.Reader {
	if r.archiveReader == nil {
		r.archiveReader = new(layers.Reader)
	}
	r.archiveReader.Attach(*r.layers.State())
	r.archiveReader.SetObjectAccess(r.layers.ObjectAccess())
	return r.archiveReader
}

func (r *Reader) sendArchivedDay(encoded []byte, times row.TimeRange, scanner *Scanner) (err error) {
	if len(encoded) == 0 { // The day has no numeric reading.
		return nil
	}
	if r.archiveDecoder == nil {
		r.archiveDecoder = new(rollup.ArchiveDecoder)
	}
	r.expiredRecords, err = r.archiveDecoder.DecodeDay(r.expiredRecords[:0], encoded)
	if err != nil {
		return fmt.Errorf("%w: %w", segment.ErrCorruption, err)
	}
	return r.offerExpired(r.expiredRecords, times, scanner)
}
