package reader

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// partitionPattern matches a directory of a Hive-partitioned data set, as DuckDB, Spark and pyarrow write it.
var partitionPattern = regexp.MustCompile(`^([^=]+)=(.*)$`)

// applyPartitions returns the options for a table whose directories, such as turbine=a, stand for
// columns that the file omits. --tags, --ignore and --rename apply to those as to other columns.
// unclearNames holds the directories that need such a flag.
func applyPartitions(in *input, s *sample, options Options) (_ *Options, unclearNames []string, _ error) {
	if in.isPipe || in.path == "-" {
		return &options, nil, nil
	}
	path, err := filepath.Abs(in.path)
	if err != nil {
		return nil, nil, err
	}
	original := options
	options.AddTags = map[string]string{}
	options.Rename = maps.Clone(options.Rename)
	for directory := range strings.SplitSeq(filepath.ToSlash(filepath.Dir(path)), "/") {
		match := partitionPattern.FindStringSubmatch(directory)
		if match == nil {
			continue
		}
		name := unescapePartition(match[1])
		value := unescapePartition(match[2])
		if slices.Contains(s.names, name) {
			continue
		}
		isNamed := func(candidate string) bool { return simplifyName(candidate) == simplifyName(name) }
		options.Tags = slices.DeleteFunc(slices.Clone(options.Tags), isNamed)
		options.Ignore = slices.DeleteFunc(slices.Clone(options.Ignore), isNamed)
		delete(options.Rename, name)
		isNull := value == "" || value == "__HIVE_DEFAULT_PARTITION__"
		mayBeNull, _ := lookUpMissing([]byte(value))
		switch {
		case slices.ContainsFunc(original.Ignore, isNamed):
		case (isNull || mayBeNull) && !s.isExport && isSourceName(name) && !slices.ContainsFunc(original.Tags, isNamed):
			if original.AddTags[cmp.Or(original.Rename[name], name)] == "" {
				return nil, nil, fmt.Errorf("the directory %q has no value, so the source is unknown; give --ignore %q to store the rows without that tag, or name it with --add-tag", directory, name)
			}
		case isNull:
		case s.isExport && original.AddTags[name] != value && !isTimeName(name) && !slices.Contains(periodNames, joinWords(name)):
			// An export states all of its labels, unless another program has partitioned it.
			return nil, nil, fmt.Errorf("the directory %q is no label of this export; give --ignore %q, or --add-tag %[1]q to add it", name+"="+value, name)
		case s.isExport:
		case slices.ContainsFunc(original.Tags, isNamed), isSourceName(name):
			options.AddTags[cmp.Or(original.Rename[name], name)] = value
		case !isTimeName(name) && !slices.Contains(periodNames, joinWords(name)):
			unclearNames = append(unclearNames, name)
		}
	}
	for name, value := range original.AddTags {
		options.AddTags[name] = cmp.Or(options.AddTags[name], value)
	}
	return &options, unclearNames, options.validateAddedTags()
}

func unescapePartition(text string) string {
	unescaped, _ := url.PathUnescape(text) // Empty after an error: not every writer escapes a percent sign.
	return cmp.Or(unescaped, text)
}
