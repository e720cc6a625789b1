package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// The limits of a seriesSample.
const (
	maxSampledSources = 64
	maxSampledFields  = 16
)

// seriesSample holds some series of a file whose measurement is only its name. That name cannot show whether the
// file continues or corrects another, or holds other sensors. So these series must not occur elsewhere.
type seriesSample struct {
	measurement string
	sources     map[string]client.Labels // By their key. Neither includes the measurement.
	fields      map[string]bool
}

func (f *file) sampleSeries(ctx context.Context) (*seriesSample, error) {
	sample := &seriesSample{measurement: f.table.assumedMeasurement, sources: map[string]client.Labels{}, fields: map[string]bool{}}
	err := f.visitBlocks(ctx, nil, func(b *block) error {
		for rows := b.rows; len(rows) > 0 && len(sample.sources) < maxSampledSources; {
			var current row.Row
			current, rows = row.NextRow(rows)
			sample.addRow(current)
		}
		if len(sample.sources) > 0 {
			return errSearchComplete
		}
		return nil
	})
	if errors.Is(err, errSearchComplete) {
		err = nil
	}
	return sample, err
}

func (s *seriesSample) addRow(current row.Row) {
	key, names := current.Names()
	labels := client.Labels{}
	var sourceKey []byte
	for name, value, rest, ok := row.CutLabel(key); ok; name, value, rest, ok = row.CutLabel(rest) {
		if string(name) != row.MeasurementLabel {
			labels[string(name)] = string(value)
			sourceKey = row.AppendLabel(sourceKey, name, value)
		}
	}
	s.sources[string(sourceKey)] = labels
	for len(names) > 0 && len(s.fields) < maxSampledFields {
		var name []byte
		name, names = row.NextName(names)
		s.fields[string(name)] = true
	}
}

// checkMeasurements fails if a file's name would decide whether its readings join those of another file or of the cluster.
func (j *job) checkMeasurements(ctx context.Context) error {
	pathBySeries := map[[2]string]string{}
	for _, current := range j.files {
		if current.table == nil || current.table.assumedMeasurement == "" {
			continue
		}
		path := current.input.path
		sample, err := current.sampleSeries(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		for source := range sample.sources {
			for _, field := range slices.Sorted(maps.Keys(sample.fields)) {
				other, found := pathBySeries[[2]string{source, field}]
				if found && other != path {
					return fmt.Errorf("%s and %s both have the field %q with the same tags; if they hold the same sensors, give --measurement; "+
						"otherwise import each with its own --measurement or --add-tag", other, path, field)
				}
				pathBySeries[[2]string{source, field}] = path
			}
		}
		if j.Client == nil || len(sample.sources) == 0 {
			continue
		}
		if err := j.checkStoredSeries(ctx, sample); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

// checkStoredSeries fails if the cluster has a sampled series under another measurement, and none under the file's own.
func (j *job) checkStoredSeries(ctx context.Context, sample *seriesSample) error {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	var other client.Labels
	for reading, err := range j.Client.Latest(ctx, client.Query{Selectors: sample.listSelectors()}) {
		if err != nil {
			return fmt.Errorf("cannot check whether these series exist under another measurement; give --measurement: %w", err)
		}
		if !sample.matchesSource(reading.Labels) {
			continue
		}
		if reading.Labels[row.MeasurementLabel] == sample.measurement {
			return nil
		}
		other = reading.Labels
	}
	if other == nil {
		return nil
	}
	return fmt.Errorf("the cluster has the field %q with these tags in the measurement %q; to continue or correct those series, give --measurement %[2]q; "+
		"for other sensors, give --measurement %q", other[row.FieldLabel], other[row.MeasurementLabel], sample.measurement)
}

// listSelectors selects a superset of the series that matchesSource accepts.
func (s *seriesSample) listSelectors() (selectors []string) {
	var fieldPatterns []string
	for field := range s.fields {
		fieldPatterns = append(fieldPatterns, regexp.QuoteMeta(field))
	}
	for _, labels := range s.sources {
		selector := fmt.Sprintf(`{%s=~%q,%s!=""`, row.FieldLabel, strings.Join(fieldPatterns, "|"), row.MeasurementLabel)
		for name, value := range labels {
			selector += fmt.Sprintf(",%q=~%q", name, regexp.QuoteMeta(value)+"|")
		}
		selectors = append(selectors, selector+"}")
	}
	return selectors
}

// matchesSource reports whether a stored series is in the bucket of a sampled source, and either
// neither has tags, or they agree on all the tags that they share, and share one.
func (s *seriesSample) matchesSource(stored client.Labels) bool {
	isTag := func(name string) bool {
		return name != row.FieldLabel && name != row.MeasurementLabel && name != row.BucketLabel
	}
	hasTags := func(labels client.Labels) bool { return slices.ContainsFunc(slices.Collect(maps.Keys(labels)), isTag) }
	for _, labels := range s.sources {
		sharesTag := false
		differs := labels[row.BucketLabel] != stored[row.BucketLabel]
		for name, value := range labels {
			if isTag(name) && stored[name] != "" {
				sharesTag = true
				differs = differs || stored[name] != value
			}
		}
		if !differs && (sharesTag || !hasTags(labels) && !hasTags(stored)) {
			return true
		}
	}
	return false
}
