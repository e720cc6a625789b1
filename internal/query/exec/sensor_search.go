package exec

import (
	"errors"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
)

var errSensorsFound = errors.New("every sensor is found")

// listSensors answers a search for the sensors of an analysis; see plan.SelectedSourceText.
func (w *worker) listSensors(joiner *aggregate.Joiner) error {
	isFound := make([]bool, len(w.plan.Aggregation.ListSensors()))
	hasSource := false
	err := w.selectExistingSources(w.plan.Selectors, func(selection catalog.Selection) (err error) {
		hasSource = true
		result := errSensorsFound
		for index := range isFound {
			if isFound[index] {
				continue
			}
			if isFound[index], err = joiner.HasSensor(selection.Source, index); err != nil {
				return err
			} else if !isFound[index] {
				result = nil
			} else if err := w.encoder.AppendText(strconv.Itoa(index)); err != nil {
				return err
			}
		}
		if err := w.charge(seriesCost); err != nil {
			return err
		}
		return result
	})
	if !hasSource || err != nil && !errors.Is(err, errSensorsFound) {
		return err
	}
	return w.encoder.AppendText(plan.SelectedSourceText)
}
