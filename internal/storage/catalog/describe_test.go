package catalog

import (
	"fmt"
	"slices"
	"testing"
)

// The answer shares a connection with the heartbeats, and the leader builds it under its mutex.
func TestDescriptionsCountFieldNamesAgainstTheLimit(t *testing.T) {
	catalog := New()
	narrowKey, wideKey := makeKey("turbine", "narrow"), makeKey("turbine", "wide")
	defineField(catalog, catalog.DefineSource(narrowKey), []byte("power"))
	wide := catalog.DefineSource(wideKey)
	for index := range 4000 {
		defineField(catalog, wide, fmt.Appendf(nil, "%01000d", index))
	}
	described := catalog.DescribeSources(slices.Values([][]byte{narrowKey, wideKey}))
	if sizeBytes := len(described.Encode()); sizeBytes > maxDescribedBytes {
		t.Fatalf("the answer has %d bytes, expected at most %d", sizeBytes, maxDescribedBytes)
	}
	if len(described.Sources) != 1 || !slices.Equal(described.Names, []string{"power"}) {
		t.Errorf("the answer has %d sources and %d names, expected only those of the narrow source", len(described.Sources), len(described.Names))
	}
}

// Remote write looks a source up for each of its series, so describing a wide one each time would take quadratic time.
func TestWideSourceIsDescribedWithoutFields(t *testing.T) {
	catalog := New()
	var keys [][]byte
	for _, fieldCount := range []int{maxDescribedFields + 1, maxDescribedFields} {
		keys = append(keys, makeKey("turbine", fmt.Sprint(fieldCount)))
		source := catalog.DefineSource(keys[len(keys)-1])
		for index := range fieldCount {
			defineField(catalog, source, fmt.Append(nil, index))
		}
	}
	var actual []int
	for _, source := range catalog.DescribeSources(slices.Values(keys)).Sources {
		actual = append(actual, len(source.Fields))
	}
	if expected := []int{0, maxDescribedFields}; !slices.Equal(actual, expected) {
		t.Errorf("the described sources have %v fields, expected %v", actual, expected)
	}
}
