package importer

import (
	"fmt"
	"slices"
)

// isIgnoringFlag reports whether the file's layout has no use for a flag of listSyntaxFlags.
func (f *file) isIgnoringFlag(flag string) bool {
	switch f.source.(type) {
	case *lineSource, *annotatedSource:
		return flag != "--encoding" && flag != "--precision"
	case *parquetSource:
		if flag == "--encoding" || flag == "--separator" || flag == "--header-line" {
			return true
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
		"--time-zone":      o.TimeZone != "" && o.TimeZone != "UTC", // Unix time is in UTC.
		"--date-order":     o.DateOrder != "",
		"--ambiguous-time": o.AmbiguousTime != "" && o.AmbiguousTime != "reject",
		"--precision":      o.Precision != "",
		"--time-layout":    o.TimeLayout != "",
		"--field-column":   o.FieldColumn != "",
		"--value-column":   o.ValueColumn != "",
	} {
		if isGiven {
			flags = append(flags, flag)
		}
	}
	slices.Sort(flags)
	return flags
}

// checkIgnoredFlags fails if every file ignores one of the given flags.
func checkIgnoredFlags(files []*file, options *Options) error {
	for _, flag := range options.listSyntaxFlags() {
		isApplied := slices.ContainsFunc(files, func(f *file) bool { return !f.isIgnoringFlag(flag) })
		if len(files) > 0 && !isApplied {
			return fmt.Errorf("%s: %s does not apply to the layout shown above; omit it", files[0].input.path, flag)
		}
	}
	return nil
}
