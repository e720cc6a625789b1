package exec

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func (w *worker) copyReadings(selection catalog.Selection) error {
	current := -1
	return w.reader.Read(selection, w.plan.Range, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
		if int(field) != current {
			current = int(field)
			w.selectField(field)
		}
		if err := w.encoder.AppendReadings(timestamps, values); err != nil {
			return err
		}
		return w.charge(len(timestamps))
	})
}

// listGaps sends each gap as a reading whose timestamp is its start and whose value is its end.
func (w *worker) listGaps(selection catalog.Selection) error {
	if err := aggregate.CheckReadingsRetained(w.snapshot.FindFloors(selection), w.plan.Range); err != nil {
		return err
	}
	// A series whose readings are all deleted has no gaps, but one whose readings have expired does.
	var fields []row.FieldIndex
	var err error
	if w.snapshot.Floors().Readings != row.AllTime.Min {
		fields, err = w.selectExistingFields(selection)
	} else {
		err = w.reader.Latest(selection, row.AllTime, func(field row.FieldIndex, _ int64, _ row.Value) error {
			fields = append(fields, field)
			return nil
		})
	}
	slices.Sort(fields)
	w.reader.AnnounceFields(catalog.Selection{Source: selection.Source, Fields: fields})
	for index := 0; index < len(fields) && err == nil; index++ {
		w.selectField(fields[index])
		err = w.listGapsOfSeries(catalog.Selection{Source: selection.Source, Fields: fields[index : index+1]})
	}
	return err
}

func (w *worker) listGapsOfSeries(selection catalog.Selection) error {
	previous := w.plan.Range.Min
	advance := func(timestamp int64) (err error) {
		if uint64(timestamp-previous) > uint64(w.plan.MinGap) {
			err = w.encoder.AppendReading(previous, row.IntValue(timestamp))
		}
		previous = timestamp
		return err
	}
	err := w.reader.Read(selection, w.plan.Range, func(_ row.FieldIndex, timestamps []int64, _ *codec.Column) error {
		for _, timestamp := range timestamps {
			if err := advance(timestamp); err != nil {
				return err
			}
		}
		return w.charge(len(timestamps))
	})
	if err != nil {
		return err
	}
	return advance(w.plan.Range.Max + 1)
}
