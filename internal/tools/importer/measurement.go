package importer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const readRetryInterval = time.Second

// checkMeasurements fails if a file's name would decide whether its readings join those of another file or of the cluster.
// The name cannot show whether the file continues or corrects another, or holds other sensors.
func (j *job) checkMeasurements(ctx context.Context) error {
	pathBySeries := map[seriesHash]string{}
	for _, current := range j.files {
		if current.table == nil || current.table.assumedMeasurement == "" || j.Client == nil && len(j.files) == 1 {
			continue
		}
		path := current.input.path
		set, err := current.collectSeries(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		for hash, field := range set.series {
			other, found := pathBySeries[hash]
			if found && other != path {
				return fmt.Errorf("%s and %s both have the field %q with the same tags; if they hold the same sensors, give --measurement; "+
					"otherwise import each with its own --measurement or --add-tag", other, path, field)
			}
			pathBySeries[hash] = path
		}
		if j.Client == nil {
			continue
		}
		if err := j.checkStoredSeries(ctx, current, set); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

// checkStoredSeries fails if a series of the file is new but the cluster has a related one, which would split a sensor,
// or if it exists and only the file's name says that it is the same sensor, which may merge two.
func (j *job) checkStoredSeries(ctx context.Context, current *file, set *seriesSet) error {
	measurement := current.table.assumedMeasurement
	existing := map[seriesHash]bool{}
	related := map[seriesHash]client.Labels{}
	for _, selector := range set.listSelectors(`=~".*"`) {
		query := client.Query{Selectors: []string{selector}, End: time.Unix(0, math.MaxInt64)}
		err := j.visitStored(ctx, j.Client.Latest, query, func(reading client.Reading) {
			storedHash := hashSeries(hashSource(reading.Labels), reading.Labels[row.FieldLabel])
			for _, hash := range set.listRelatedSeries(reading.Labels) {
				if hash == storedHash && reading.Labels[row.MeasurementLabel] == measurement {
					existing[hash] = true
				} else {
					related[hash] = reading.Labels
				}
			}
		})
		if err != nil {
			return newCheckError(err)
		}
	}
	for hash, labels := range related {
		if !existing[hash] {
			hasSameTags := hash == hashSeries(hashSource(labels), labels[row.FieldLabel])
			return newSplitError(labels, measurement, hasSameTags)
		}
	}
	if len(existing) == 0 || current.table.namesDevice(set) {
		return nil
	}
	isStored, err := j.isAlreadyStored(ctx, current)
	if err != nil || isStored {
		return err
	}
	return fmt.Errorf("the measurement %q already has %d of these series, and no tag names their turbine or device; "+
		"to continue or correct those series, give --measurement %[1]q; for other sensors, give --add-tag turbine=NAME or another --measurement",
		measurement, len(existing))
}

func newSplitError(stored client.Labels, measurement string, hasSameTags bool) error {
	field := stored[row.FieldLabel]
	storedMeasurement := stored[row.MeasurementLabel]
	if hasSameTags {
		return fmt.Errorf("the cluster has the field %q with these tags in the measurement %q; to continue or correct those series, give --measurement %[2]q; "+
			"for other sensors, give --measurement %q", field, storedMeasurement, measurement)
	}
	var tags []string
	for _, name := range listTagNames(stored) {
		tags = append(tags, fmt.Sprintf("%s=%q", name, stored[name]))
	}
	return fmt.Errorf("the cluster has the field %q in the measurement %q, and this file has other tags for it; to continue that series, give --measurement %[2]q "+
		"and exactly the tags {%s} with --tags and --add-tag; to start new ones, give --measurement %q", field, storedMeasurement, strings.Join(tags, ","), measurement)
}

// namesDevice reports whether every source has a tag that tells its device from those of other files. A tag such as farm or Code does not.
func (t *table) namesDevice(set *seriesSet) bool {
	for _, group := range set.groups {
		hasDeviceTag := slices.ContainsFunc(t.labels, func(label labelPlan) bool {
			isAdded := label.column < 0
			return slices.Contains(group.tagNames, label.name) && (isAdded || isSourceName(label.name)) && !isSharedSourceName(label.name)
		})
		if !hasDeviceTag {
			return false
		}
	}
	return true
}

// isAlreadyStored reports whether the import would change nothing. It is false for a file that is too large to compare.
func (j *job) isAlreadyStored(ctx context.Context, current *file) (bool, error) {
	readings := newReadingSet()
	if err := readings.applyFile(ctx, current, math.MaxInt64); errors.Is(err, errTooManyReadings) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	err := j.compareStored(ctx, readings, func(_ client.Reading, hash uint64, isEqual bool) {
		if isEqual {
			delete(readings.valueHashes, hash)
		}
	})
	if err != nil {
		return false, newCheckError(err)
	}
	return len(readings.valueHashes) == 0, nil
}

// convertStoredValue converts the Value of a client.Reading.
func convertStoredValue(value any) row.Value {
	switch typed := value.(type) {
	case float64:
		return row.FloatValue(typed)
	case int64:
		return row.IntValue(typed)
	case uint64:
		return row.UintValue(typed)
	case bool:
		return row.BoolValue(typed)
	default:
		return row.StringValue([]byte(fmt.Sprint(typed)))
	}
}

// readFunction is client.Client.Latest or client.Client.Readings.
type readFunction func(context.Context, client.Query) iter.Seq2[client.Reading, error]

// visitStored repeats a failed read for Config.Timeout, so visit may receive a reading twice.
func (j *job) visitStored(ctx context.Context, read readFunction, query client.Query, visit func(client.Reading)) error {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	for {
		var failure error
		for reading, err := range read(ctx, query) {
			if failure = err; err == nil {
				visit(reading)
			}
		}
		status, hasStatus := errors.AsType[*client.StatusError](failure)
		if failure == nil || hasStatus && status.StatusCode < http.StatusInternalServerError && status.StatusCode != http.StatusTooManyRequests {
			return failure
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("no answer within --timeout %v: %w", j.Timeout, failure)
		case <-time.After(readRetryInterval):
		}
	}
}

func newCheckError(cause error) error {
	return fmt.Errorf("cannot check whether these series exist in the cluster; give --measurement: %w", cause)
}
