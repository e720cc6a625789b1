package reader

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// isIgnoringFlag reports whether the file's layout has no use for a flag of listSyntaxFlags.
func (f *File) isIgnoringFlag(flag string) bool {
	if flag == "--default-retention-policy" {
		source, isLineProtocol := f.source.(*lineSource)
		return !isLineProtocol || len(source.policies) == 0
	}
	switch source := f.source.(type) {
	case *lineSource:
		return flag != "--encoding" && flag != "--precision" && (flag != "--time-zone" || source.options.TimeZone != "UTC")
	case *annotatedSource:
		return flag != "--encoding" && !source.appliedFlags[flag]
	case *parquetSource:
		if flag == "--encoding" || flag == "--separator" || flag == "--header-line" {
			return true
		}
		if flag == "--decimal" {
			return !slices.ContainsFunc(f.table.columns, func(c column) bool { return c.role == roleNumber || c.role == roleMixed || c.role == roleLongValue })
		}
	}
	times := &f.table.times
	hasNumericTimes := times.unit != 0
	switch flag {
	case "--precision":
		return !hasNumericTimes || times.isDeclared
	case "--date-order":
		return hasNumericTimes || times.layout != ""
	case "--time-layout":
		return hasNumericTimes
	case "--time-zone":
		return !f.table.acceptsZoneFlag
	case "--ambiguous-time":
		return times.zone == nil
	case "--decimal", "--separator", "--header-line":
		return f.table.isExport
	}
	return false
}

// listSyntaxFlags returns the given flags that describe how a file spells its cells and times.
func (o *Options) listSyntaxFlags() []string {
	var flags []string
	for flag, isGiven := range map[string]bool{
		"--encoding":       o.Encoding != "",
		"--separator":      o.Separator != "",
		"--header-line":    o.HeaderLine != 0,
		"--decimal":        o.Decimal != "",
		"--time-column":    o.TimeColumns != nil,
		"--time-zone":      o.TimeZone != "",
		"--date-order":     o.DateOrder != "",
		"--ambiguous-time": o.AmbiguousTime != "",
		"--precision":      o.Precision != "",
		"--time-layout":    o.TimeLayout != "",
		"--field-column":   o.FieldColumn != "",
		"--value-column":   o.ValueColumn != "",

		"--default-retention-policy": o.DefaultPolicy != "",
	} {
		if isGiven {
			flags = append(flags, flag)
		}
	}
	slices.Sort(flags)
	return flags
}

// checkIgnoredFlags fails if every file ignores one of the given flags.
func checkIgnoredFlags(files []*File, options *Options) error {
	for _, flag := range options.listSyntaxFlags() {
		isApplied := slices.ContainsFunc(files, func(f *File) bool { return !f.isIgnoringFlag(flag) })
		if len(files) > 0 && !isApplied {
			return fmt.Errorf("%s: %s does not apply to the layout shown above; omit it", files[0].input.path, flag)
		}
	}
	for _, label := range options.listDefaultLabels(options.Measurement) {
		isApplied := slices.ContainsFunc(files, func(f *File) bool { return !f.isOverridingLabel(label) })
		if len(files) > 0 && !isApplied {
			flag := cmp.Or(map[string]string{row.MeasurementLabel: "--measurement", row.BucketLabel: "--bucket"}[label.Name], "--add-tag")
			return fmt.Errorf("%s: %s does not apply, because every row has its own %s; omit it", files[0].input.path, flag, label.Name)
		}
	}
	return nil
}

// isOverridingLabel reports whether every row of the file sets the label itself, and the first to another value.
func (f *File) isOverridingLabel(label row.Label) bool {
	if f.table == nil {
		return f.overriddenLabels[label.Name]
	}
	isPartition := slices.ContainsFunc(f.table.labels, func(plan labelPlan) bool {
		return plan.name == label.Name && plan.column < 0 && string(plan.defaultValue) != label.Value
	})
	return isPartition || slices.ContainsFunc(f.table.columns, func(c column) bool {
		return c.role == roleTag && c.name == label.Name && c.emptyCount == 0 && c.firstText != label.Value
	})
}
