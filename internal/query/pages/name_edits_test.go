package pages

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// encodeSources returns the size of the pages of sources that each lack a few names of one of three models, and checks the decoded names.
func encodeSources(t *testing.T, editsNames, isSorted bool) (sizeBytes int) {
	random := rand.New(rand.NewPCG(1, 0))
	var expected []catalog.NameList
	decoder := Decoder{DecoderBuffers: new(DecoderBuffers), VisitLatest: func(readings *LatestReadings) error {
		if string(readings.Names) != string(expected[0]) {
			return fmt.Errorf("the names are %q, expected %q", readings.Names, expected[0])
		}
		expected = expected[1:]
		return nil
	}}
	encoder := Encoder{EditsNames: editsNames, Emit: func(page []byte, _ bool) error {
		sizeBytes += len(page)
		return decoder.DecodePage(page)
	}}
	for range 1000 {
		var readings latest.Row
		var names []byte
		model := random.IntN(3)
		for field := range 60 {
			if !isSorted {
				field = field * 7 % 60
			}
			if random.IntN(30) > 0 {
				names = wire.AppendStrings(names, fmt.Sprintf("model%d_temperature_%02d", model, field))
				readings.AddReading(0, 1, row.IntValue(1))
			}
		}
		readings.Names = catalog.NameList(names)
		expected = append(expected, readings.Names)
		if err := encoder.AppendLatestRow(&readings); err != nil {
			t.Fatal(err)
		}
	}
	if err := encoder.EmitPage(false); err != nil || len(expected) > 0 {
		t.Fatalf("%d sources were not decoded, with the error %v", len(expected), err)
	}
	return sizeBytes
}

func TestSimilarNamesTravelAsEdits(t *testing.T) {
	encodeSources(t, true, false)
	if edited, whole := encodeSources(t, true, true), encodeSources(t, false, true); 4*edited > whole {
		t.Errorf("the pages have %d bytes with edits, expected at most a quarter of the %d without", edited, whole)
	}
}
