package fanout

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

type testReading struct {
	name      string
	timestamp int64
	value     row.Value
}

func (r testReading) String() string {
	if r.value.Type() == row.TypeFloat {
		return fmt.Sprint(r.name, " ", r.timestamp, " float ", r.value.Float64())
	}
	return fmt.Sprint(r.name, " ", r.timestamp, " ", r.value)
}

func formatReadings(readings []testReading) (texts []string) {
	for _, reading := range readings {
		texts = append(texts, reading.String())
	}
	return texts
}

// readThroughFilter passes readings to filter as one read of a shard, with random chunks and pages and, like another replica,
// with random representations of the floats. It returns whether the last delivered series is unfinished, as a cursor records it.
func readThroughFilter(filter *prefixFilter, random *rand.Rand, readings []testReading, count int, isUnfinished bool) (bool, error) {
	filter.restartRead()
	var err error
	encoder := pages.Encoder{Emit: func(page []byte, unfinished bool) error {
		isUnfinished, err = filter.decodePage(page, isUnfinished, unfinished)
		return err
	}}
	encoder.SetSource([]byte("key"))
	for start := 0; start < count && err == nil; {
		var timestamps []int64
		var values codec.Column
		end := start
		for ; end < count && readings[end].name == readings[start].name && (end == start || random.IntN(3) > 0); end++ {
			value := readings[end].value
			if value.Kind < row.MaxScale && random.IntN(2) == 0 {
				value = row.Value{Kind: value.Kind + 1, Bits: 10 * value.Bits}
			}
			timestamps = append(timestamps, readings[end].timestamp)
			values.Append(value)
		}
		encoder.SetSeries(readings[start].name)
		_ = encoder.AppendReadings(timestamps, &values) // err has its result.
		continues := end < len(readings) && readings[end].name == readings[start].name
		if start > 0 && readings[start-1].name == readings[start].name {
			const recordResumed = 2
			encoder.Page[2+len("key")] = recordResumed
		}
		_ = encoder.EmitPage(continues)
		start = end
	}
	return isUnfinished, err
}

// TestResumedReadEqualsTheLaterSnapshotOrFails changes one reading between a read that fails and the one that resumes it.
func TestResumedReadEqualsTheLaterSnapshotOrFails(t *testing.T) {
	values := []row.Value{{Kind: 0, Bits: 1}, {Kind: 1, Bits: 25}, row.IntValue(1), row.IntValue(0), {Kind: 0}, row.StringValue([]byte("1"))}
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var earlier []testReading
		for index := range 20 {
			earlier = append(earlier, testReading{fmt.Sprint("field", index/5), int64(2 * (index % 5)), values[random.IntN(len(values))]})
		}
		later, index := slices.Clone(earlier), random.IntN(len(earlier))
		switch random.IntN(4) {
		case 0:
			later[index].value = values[random.IntN(len(values))]
		case 1:
			later = slices.Delete(later, index, index+1)
		case 2:
			later = slices.Insert(later, index+1, testReading{later[index].name, later[index].timestamp + 1, values[0]})
		}
		var actual []testReading
		filter := newPrefixFilter(&pages.Decoder{VisitReadings: func(series *pages.Series, timestamps []int64, values *codec.Column) error {
			if expected := fmt.Sprint("field", series.Ordinal-1); string(series.Name) != expected {
				t.Fatalf("seed %d: series %d is %s, expected %s", seed, series.Ordinal, series.Name, expected)
			}
			for index, timestamp := range timestamps {
				value := values.Value(index)
				value.Text = slices.Clone(value.Text)
				actual = append(actual, testReading{string(series.Name), timestamp, value})
			}
			return nil
		}})
		sentCount := 1 + random.IntN(len(earlier))
		isUnfinished, err := readThroughFilter(filter, random, earlier, sentCount, false)
		if err != nil {
			t.Fatalf("seed %d: the first read returned %v", seed, err)
		}
		extendsFinishedSeries := !isUnfinished && sentCount < len(later) && later[sentCount].name == earlier[sentCount-1].name
		isResumable := sentCount <= len(later) && slices.Equal(formatReadings(later[:sentCount]), formatReadings(earlier[:sentCount])) && !extendsFinishedSeries
		if _, err = readThroughFilter(filter, random, later, len(later), isUnfinished); err == nil {
			err = filter.checkEnd()
		}
		if isResumable && (err != nil || !slices.Equal(formatReadings(actual), formatReadings(later))) {
			t.Fatalf("seed %d: delivered %v with the error %v, expected %v", seed, actual, err, later)
		}
		if !isResumable && !errors.Is(err, errAnswerChanged) {
			t.Fatalf("seed %d: the resumed read returned %v after a change within the first %d readings, expected %v", seed, err, sentCount, errAnswerChanged)
		}
	}
}
