package influxapi

import (
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

func TestExpiredFieldsHaveTheTypeOfTheirRollups(t *testing.T) {
	const daySeconds = 86400
	f := newFixture(t, querytest.Options{})
	for field, reading := range map[string]row.Value{
		"boolean": {Kind: row.KindBool, Bits: 1}, "float": makeStoredFloat(1.5), "integer": row.IntValue(-2), "unsigned": row.UintValue(math.MaxUint32),
		"string": row.StringValue([]byte("text")), "changed": makeStoredFloat(1),
	} {
		f.writeReading("a", field, daySeconds, reading)
	}
	f.writeReading("b", "changed", daySeconds+1, row.IntValue(3))
	f.writeReading("a", "without_rollups", 0, row.IntValue(1))
	f.writeReading("a", "retained", 2*daySeconds, row.StringValue([]byte("text")))
	f.floors = store.Floors{Readings: 2 * daySeconds * 1e9, Rollups: daySeconds * 1e9}
	f.Compact()
	f.ApplyEverywhere(store.EncodeRetention(f.floors.Readings, f.floors.Rollups))
	f.Compact()
	f.requireAnswers(t, [][2]string{
		{"SHOW FIELD KEYS", `"values":[["boolean","boolean"],["changed","integer"],["float","float"],["integer","integer"],["retained","string"],["unsigned","unsigned"]]`},
		{"SELECT mean(*) FROM m WHERE time >= 1d", `"columns":["time","mean_changed","mean_float","mean_integer","mean_unsigned"],"values":[[86400,2,1.5,-2,4294967295]]`},
		{"SELECT max(/bool|string/) FROM m WHERE time >= 1d", `"columns":["time","max_boolean"],"values":[[86400,true]]`},
		{"SELECT mean(/string/) FROM m", `{"results":[{"statement_id":0}]}`},
	})
}
