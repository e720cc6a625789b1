package importer

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

// checkMeasurement fails if a file's name would decide whether its readings join those of another file or of the cluster.
// The name cannot show whether the file continues or corrects another, or holds other sensors.
// pathBySeries holds the series of the earlier files, and receives those of set.
func (j *job) checkMeasurement(ctx context.Context, fileIndex int, set *seriesSet, pathBySeries map[seriesHash]string) error {
	path := j.files[fileIndex].Path()
	for hash, field := range set.series {
		other, found := pathBySeries[hash]
		if found && other != path {
			return fmt.Errorf("%s and %s both have the field %q with the same tags; if they hold the same sensors, give --measurement; "+
				"otherwise import each with its own --measurement or --add-tag", other, path, field)
		}
		pathBySeries[hash] = path
	}
	if j.Client == nil {
		return nil
	}
	if err := j.checkStoredSeries(ctx, fileIndex, set); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// checkStoredSeries fails if a series of the file is new but the cluster has a related one, which would split a sensor.
// It adds to mergeErrors if a series exists and only the file's name says that it is the same sensor, which may merge two.
func (j *job) checkStoredSeries(ctx context.Context, fileIndex int, set *seriesSet) error {
	current := j.files[fileIndex]
	measurement := current.AssumedMeasurement()
	existing := map[seriesHash]bool{}
	related := map[seriesHash]client.Labels{}
	for _, selector := range set.listSelectors() {
		err := j.visitStored(ctx, j.Client.Latest, selector, row.TimeRange{Min: math.MinInt64, Max: math.MaxInt64}, func(reading client.Reading) bool {
			storedHash := hashSeries(hashSource(reading.Labels), reading.Labels[row.FieldLabel])
			for _, hash := range set.listRelatedSeries(reading.Labels) {
				if hash == storedHash && reading.Labels[row.MeasurementLabel] == measurement {
					existing[hash] = true
				} else {
					related[hash] = reading.Labels
				}
			}
			return true
		})
		if err != nil {
			return fmt.Errorf("cannot check whether these series exist in the cluster; give --measurement: %w", err)
		}
	}
	for hash, labels := range related {
		if !existing[hash] {
			hasSameTags := hash == hashSeries(hashSource(labels), labels[row.FieldLabel])
			return newSplitError(labels, measurement, hasSameTags)
		}
	}
	if len(existing) == 0 || namesDevice(current, set) {
		return nil
	}
	j.mergeErrors[fileIndex] = fmt.Errorf("%s: the measurement %q already has %d of these series, and no tag names their turbine or device; "+
		"to continue or correct those series, give --measurement %[2]q; for other sensors, give --add-tag turbine=NAME or another --measurement",
		current.Path(), measurement, len(existing))
	return nil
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

// namesDevice reports whether every source of set has a tag that tells its device from those of other files.
func namesDevice(current *reader.File, set *seriesSet) bool {
	for _, group := range set.groups {
		if !slices.ContainsFunc(group.tagNames, current.IsDeviceTag) {
			return false
		}
	}
	return true
}
