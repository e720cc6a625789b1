package row

import (
	"maps"
	"math/rand/v2"
	"testing"
)

type readingKey struct {
	source    SourceID
	field     FieldIndex
	timestamp int64
}

func replayRows(rows []byte) map[readingKey]string {
	values := map[readingKey]string{}
	for len(rows) > 0 {
		var current Row
		current, rows = NextRow(rows)
		for cursor := current.Values(); cursor.Next(); {
			values[readingKey{current.Source(), cursor.Field, current.Timestamp()}] = cursor.Value.String()
		}
	}
	return values
}

func TestJoinedRowsHaveTheSameEffect(t *testing.T) {
	var joiner Joiner
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		rowCount := 1 + random.IntN(1<<(seed%15))
		keyCount := 1 + random.IntN(1<<(seed%7))
		var rows []byte
		for index := range rowCount {
			builder := BeginRow(rows, SourceID(random.IntN(keyCount)), random.Int64N(2))
			for range 1 + random.IntN(3) {
				values := []Value{IntValue(int64(index)), FloatValue(random.Float64()), StringValue([]byte{'\x7f', byte('a' + index%26)}), BoolValue(false)}
				builder.Add(FieldIndex(random.IntN(4)<<(8*random.IntN(2))), values[random.IntN(len(values))])
			}
			rows = builder.Finish()
		}
		joinedCount := joiner.GroupRows(rows, rowCount)
		joined := joiner.AppendRows(nil, rows)
		summary, err := Validate(joined)
		if err != nil || summary.RowCount != joinedCount || joinedCount > 2*keyCount+rowCount/maxJoinedRows || len(joined) > len(rows) {
			t.Fatalf("seed %d: %d rows of %d sources in %d bytes became %+v in %d bytes, expected %d rows (error: %v)",
				seed, rowCount, keyCount, len(rows), summary, len(joined), joinedCount, err)
		}
		if !maps.Equal(replayRows(joined), replayRows(rows)) {
			t.Fatalf("seed %d: the joined rows give other readings", seed)
		}
	}
}
