package reader

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var (
	plainTexts   = []string{"power", "status", "turbine", "Run", "height"}
	awkwardTexts = []string{
		"80", "1.5", "007", "NA", "NaN", "-", "true", "=1+1", "'", " a ", "a,b", "a;b", `"q"`, "a\nb", "a\r\nb", "a\tb", `a\`, `a\,b`, `a\ b`, `a\=b`, `\n`, "WS z=80m", "#x", "#group", "_", "\u00a0a", "\ufeffa",
		"Run\x00\x00\x00\x00\x00\x00\x00\x00", "PAR1", "timestamp", "value", "type", "mean", "end", "time", "_types", "label:a", "field:a", "a.b", "result", "2024-01-31", "é",
	}
)

type randomSeries struct {
	series     query.Series
	timestamps []int64
	values     codec.Column
}

func generateSeries(random *rand.Rand) (all []randomSeries, labelNames []string) {
	isPlain := random.IntN(4) == 0
	generateText := func() string {
		if isPlain || random.IntN(2) == 0 {
			return selectOne(random, plainTexts...)
		}
		return selectOne(random, awkwardTexts...)
	}
	isUsed, isLabel := map[string]bool{}, map[string]bool{row.FieldLabel: true}
	for range 1 + random.IntN(4) {
		labels := map[string]string{}
		for _, name := range []string{row.MeasurementLabel, row.BucketLabel, generateText(), generateText()} {
			if random.IntN(4) > 0 {
				labels[name], isLabel[name] = generateText(), true
			}
		}
		added := randomSeries{series: query.Series{Ordinal: len(all) + 1, Name: []byte(generateText())}}
		for _, name := range slices.Sorted(maps.Keys(labels)) {
			added.series.Key = row.AppendLabel(added.series.Key, name, labels[name])
		}
		if identity := fmt.Sprintf("%q%q", added.series.Key, added.series.Name); !isUsed[identity] {
			isUsed[identity] = true
			for index := range 1 + random.IntN(3) {
				added.timestamps = append(added.timestamps, 17e17+int64(index)*1e9+random.Int64N(2))
				added.values.Append(generateValue(random, isPlain, generateText()))
			}
			all = append(all, added)
		}
	}
	return all, slices.Sorted(maps.Keys(isLabel))
}

func generateValue(random *rand.Rand, isPlain bool, text string) row.Value {
	values := []row.Value{row.FloatValue(float64(random.IntN(20000)-10000) / 1000), row.StringValue([]byte(text)), row.BoolValue(true)}
	if !isPlain {
		values = append(values, row.IntValue(3), row.IntValue(int64(random.Uint64())), row.UintValue(random.Uint64()), row.StringValue(nil), row.FloatValue(random.NormFloat64()),
			row.FloatValue(selectOne(random, math.Copysign(0, -1), 1e20, 1e300, 5e-324, 1<<53+2, math.Inf(-1), math.NaN(), math.Float64frombits(0x7ff0000000000002))))
	}
	return selectOne(random, values...)
}

// formatReading shows the type and the bits of a float, whose spelling omits the payload of a NaN.
func formatReading(key, name []byte, timestamp int64, value row.Value) string {
	var bits uint64
	if value.Type() == row.TypeFloat {
		bits = math.Float64bits(value.Float64())
	}
	return fmt.Sprintf("%q %q %d %v %s %x", key, name, timestamp, value.Type(), value, bits)
}

// exportLayout holds the flags --wide, and --timestamps rfc3339 with its zone.
type exportLayout struct {
	IsWide   bool
	Location *time.Location
}

// exportSeries returns the file of `sensorlog export`.
func exportSeries(all []randomSeries, labelNames []string, formatName string, layout exportLayout) (string, error) {
	var encoded bytes.Buffer
	outputFormat, err := format.Lookup(formatName)
	if err != nil {
		return "", err
	}
	writer := outputFormat.NewWriter(func(data []byte, _ bool) error { encoded.Write(data); return nil }, format.Table{LabelNames: labelNames, Precision: 1, IsWide: layout.IsWide})
	defer writer.Close()
	for _, current := range all {
		if err := writer.WriteRows(&current.series, current.timestamps, []codec.Column{current.values}); err != nil {
			return "", err
		}
	}
	if err := writer.Finish(); err != nil || layout.Location == nil {
		return encoded.String(), err
	}
	var reshaped strings.Builder
	err = format.ConvertCSVTimes(&reshaped, &encoded, layout.Location, false)
	return reshaped.String(), err
}

func importReadings(t *testing.T, content string, options Options) (readings []string, err error) {
	detected, err := openContent(t, content, options)
	if err != nil {
		return nil, err
	}
	defer detected.input.file.Close()
	err = detected.VisitBlocks(t.Context(), nil, func(b *Block) error {
		for _, current := range b.AllRows() {
			key, names := current.Names()
			for cursor := current.Values(); cursor.Next(); {
				var name []byte
				name, names = row.NextName(names)
				readings = append(readings, formatReading(key, name, current.Timestamp(), cursor.Value))
			}
		}
		return nil
	})
	slices.Sort(readings)
	return readings, err
}

// maxFlaggedWideExports is the number of the test's 600 wide exports that have a sensor which may name a source.
const maxFlaggedWideExports = 70

var (
	inexpressiblePattern = regexp.MustCompile(`[[:cntrl:]]|\\$`)
	advisedTagsPattern   = regexp.MustCompile(`values, give --tags "((?:\\.|[^"\\])*)"`)
)

// isInexpressibleAsLine states the rule of docs/import-export.md.
func isInexpressibleAsLine(current randomSeries) bool {
	isInexpressible := inexpressiblePattern.Match(current.series.Name)
	_ = row.VisitLabels(current.series.Key, func(name, value []byte) { // The key is valid.
		isComment := string(name) == row.MeasurementLabel && (value[0] == '#' || bytes.HasPrefix(value, []byte("\ufeff")))
		isInexpressible = isInexpressible || isComment || inexpressiblePattern.Match(name) || inexpressiblePattern.Match(value)
	})
	return isInexpressible
}

// parseAdvisedTags returns the flag that refusal names for columns that hold values.
func parseAdvisedTags(t *testing.T, refusal error) []string {
	match := advisedTagsPattern.FindStringSubmatch(refusal.Error())
	if match == nil {
		t.Fatalf("the error %q advises no --tags for values", refusal)
	}
	argument, err := strconv.Unquote(`"` + strings.ReplaceAll(match[1], `\,`, `\\,`) + `"`)
	if err != nil {
		t.Fatalf("the flag in %q: %v", refusal, err)
	}
	return kong.SplitEscaped(argument, ',')
}

func TestRandomSeriesSurviveEachExportFormat(t *testing.T) {
	t.Parallel()
	zone := time.FixedZone("", 19800)
	flaggedCount := 0
	for seed := range uint64(300) {
		all, labelNames := generateSeries(rand.New(rand.NewPCG(seed, 23)))
		for _, variant := range []struct {
			formatName string
			layout     exportLayout
		}{
			{formatName: "csv"}, {formatName: "parquet"}, {formatName: "line"}, {"parquet", exportLayout{IsWide: true}},
			{"csv", exportLayout{Location: zone}}, {"csv", exportLayout{IsWide: true}}, {"csv", exportLayout{IsWide: true, Location: zone}},
		} {
			var expected []string
			for _, current := range all {
				for index, timestamp := range current.timestamps {
					// Line protocol has no NaN and no infinities, so the import rejects their lines.
					value := current.values.Value(index)
					if variant.formatName != "line" || value.Type() != row.TypeFloat || value.Float64()-value.Float64() == 0 {
						expected = append(expected, formatReading(current.series.Key, current.series.Name, timestamp, value))
					}
				}
			}
			slices.Sort(expected)
			content, err := exportSeries(all, labelNames, variant.formatName, variant.layout)
			if variant.formatName == "line" && slices.ContainsFunc(all, isInexpressibleAsLine) {
				if err == nil || !strings.Contains(err.Error(), "line protocol cannot express") {
					t.Errorf("seed %d: error = %v, expected a refusal of a name in %.600q", seed, err, content)
				}
				continue
			} else if err != nil {
				t.Fatalf("seed %d, %+v: %v", seed, variant, err)
			}
			actual, err := importReadings(t, content, Options{})
			// Without its column of types, a wide table may be a foreign one. The advised flag must then give the same readings.
			if variant.layout.IsWide && variant.formatName == "csv" && err != nil && strings.Contains(err.Error(), "give --tags") && !strings.Contains(content, ","+format.WideTypesColumn+"\n") {
				flaggedCount++
				actual, err = importReadings(t, content, Options{Tags: parseAdvisedTags(t, err)})
			}
			if err != nil && len(expected) > 0 || !slices.Equal(actual, expected) {
				t.Errorf("seed %d, %+v: %.600q gave %v and\n%s\nexpected\n%s", seed, variant, content, err, strings.Join(actual, "\n"), strings.Join(expected, "\n"))
			}
		}
	}
	if flaggedCount > maxFlaggedWideExports {
		t.Errorf("%d wide exports needed --tags, expected at most %d", flaggedCount, maxFlaggedWideExports)
	}
}

func TestNoMissingValueIsAnEvidentString(t *testing.T) {
	for spelling := range missingSpellings {
		if typeName := format.InferCellType([]byte(spelling)); typeName != "" {
			t.Errorf("a wide export would write %q without its type, as a %s", spelling, typeName)
		}
	}
}
