package rollup

import "github.com/juniper-grid/sensorlog/internal/sys/wire"

// What a chunk knows about staleness markers follows the last sum in streamSums, where release 0.5.0 ignores it.
// That release sees a terminator as an empty record, so it can read every chunk.

// appendStalenessEntries appends an entry for each terminator, and for each record that spans a staleness marker.
func (w *numberWriter) appendStalenessEntries(records []Record) {
	for index := range records {
		switch record := &records[index]; {
		case record.IsTerminator:
			w.data = wire.AppendUvarints(w.data, uint64(index), uint64(record.LastTimestamp-record.FirstTimestamp))
		case record.LinearUncovered > 0:
			w.data = wire.AppendUvarints(w.data, uint64(index), uint64(record.HeldUncovered), uint64(record.LinearUncovered))
		}
	}
}

// readStalenessEntries completes records from the rest of the stream.
func (r *numberReader) readStalenessEntries(records []Record) {
	for r.Len() > 0 && r.Err() == nil {
		index := r.Uvarint()
		if index >= uint64(len(records)) {
			r.Fail()
			return
		}
		record := &records[index]
		if record.Count == 0 {
			record.IsTerminator = true
			record.LastTimestamp += int64(r.Uvarint())
		} else {
			record.HeldUncovered, record.LinearUncovered = int64(r.Uvarint()), int64(r.Uvarint())
		}
		overlapsNext := index+1 < uint64(len(records)) && record.LastTimestamp >= records[index+1].FirstTimestamp
		if overlapsNext || record.IsStale || record.HeldUncovered < 0 || record.HeldUncovered > record.LinearUncovered ||
			record.LinearUncovered > record.LastTimestamp-record.FirstTimestamp {
			r.Fail()
		}
	}
}
