package exec

import (
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// These checks use the floors of the shard's snapshot, since the coordinator's cluster map may be outdated.

// checkWholeRange implements plan.Request.NeedsWholeRange. It needs no series, because those without data leave the catalog.
func (w *worker) checkWholeRange() error {
	if floor := w.snapshot.FindLeastReadingsFloor(); w.plan.NeedsWholeRange && w.plan.Range.Min < floor {
		return fmt.Errorf("%w: retention has removed the readings before %s", plan.ErrInvalid, segment.FormatTimestamp(floor))
	}
	return nil
}

// checkConditionFields implements plan.Request.ConditionFields for one source. Without kept series, whole rows expire.
func (w *worker) checkConditionFields(selection catalog.Selection) error {
	if len(w.plan.ConditionFields) == 0 || w.snapshot.FindLeastReadingsFloor() == w.snapshot.Floors().Readings {
		return nil
	}
	conditions := catalog.Selection{Source: selection.Source, Fields: slices.DeleteFunc(slices.Clone(selection.Fields), func(field row.FieldIndex) bool {
		return !slices.Contains(w.plan.ConditionFields, w.catalog.FieldName(selection.Source, field))
	})}
	floors := w.snapshot.FindFloors(conditions)
	refusal := aggregate.CheckReadingsRetained(floors, w.plan.Range)
	if refusal == nil || len(conditions.Fields) == 0 {
		return nil
	}
	return w.reader.Latest(selection, floors.ClipArchived(w.plan.Range), func(row.FieldIndex, int64, row.Value) error { return refusal })
}
