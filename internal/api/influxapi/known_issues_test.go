package influxapi

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// A field's type is that of its latest reading, and the catalog records none.
func TestKnownIssueExpiredFieldIsTakenForAFloat(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	f.writeReading("a", "state", 1, row.StringValue([]byte("run")))
	f.writeReading("a", "power", 86400, row.IntValue(1))
	f.requireAnswers(t, [][2]string{{"SHOW FIELD KEYS", `[["power","integer"],["state","string"]]`}})
	f.floors.Readings = 86400e9
	f.Compact()
	f.ApplyEverywhere(store.EncodeRetention(f.floors.Readings, f.floors.Rollups))
	f.Compact()
	answer, err := f.execute(t, Request{Text: "SHOW FIELD KEYS"}, Format{Epoch: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	var result error
	if strings.Contains(string(answer), `["state","float"]`) {
		result = fmt.Errorf("SHOW FIELD KEYS returned %s, expected the type string for state, or no such row", answer)
	}
	knownissue.ExpectFailure(t, result)
}
