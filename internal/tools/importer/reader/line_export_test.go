package reader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Names and strings consist of the syntax of line protocol. No string may turn into a line of another series.
func TestLineExportImportsExactlyOrIsRefused(t *testing.T) {
	t.Parallel()
	const exportCount = 3000
	refusalCount := 0
	for seed := range uint64(exportCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		generateText := func(maxCount int, pieces ...string) (text string) {
			for range random.IntN(maxCount + 1) {
				text += selectOne(random, pieces...)
			}
			return text
		}
		generateName := func() string {
			return generateText(2, `"`, `="`, `",`, `" 1`, "=", " ", ",", `\`) + selectOne(random, "a", `"`, "=")
		}
		var all []randomSeries
		var expected []string
		for ordinal := 1; ordinal <= 3; ordinal++ {
			key := row.AppendSourceKey(nil, []row.Label{{Name: row.MeasurementLabel, Value: generateName()}, {Name: "z" + generateName(), Value: generateName()}})
			current := randomSeries{series: query.Series{Ordinal: ordinal, Key: key, Name: fmt.Append(nil, generateName(), ordinal)}}
			for index := range int64(1 + random.IntN(2)) {
				text := generateText(4, "\n", "\nm,farm=b v=1 1700000000000000000\n", "\r", "=", `"`, `\`, ",", " 1", "#", "a=")
				value := selectOne(random, row.IntValue(1), row.StringValue([]byte(text)), row.StringValue([]byte(text+"=")))
				current.timestamps = append(current.timestamps, 17e17+index)
				current.values.Append(value)
				expected = append(expected, formatReading(key, current.series.Name, 17e17+index, value))
			}
			all = append(all, current)
		}
		content, err := exportSeries(all, nil, "line", exportLayout{})
		if err != nil && strings.Contains(err.Error(), "line protocol cannot express") {
			refusalCount++
			continue
		}
		slices.Sort(expected)
		if actual, err := importReadings(t, content, Options{Format: "line"}); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: %q gave %v and\n%s\nexpected\n%s", seed, content, err, strings.Join(actual, "\n"), strings.Join(expected, "\n"))
		}
	}
	if refusalCount > exportCount*2/3 {
		t.Errorf("%d of %d exports were refused, expected at most two thirds", refusalCount, exportCount)
	}
}
