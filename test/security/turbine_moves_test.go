package security

import (
	"net/http"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestOnlyAScopeThatCoversItsFarmMovesATurbine(t *testing.T) {
	f := startClusterWithAdmin(t, harness.Options{Nodes: 1, Shards: 1})
	f.requireAnswer(http.StatusNoContent, f.admin, "POST /write", "wtg,farm=b,turbine=b1 power=1000 1\nwtg,farm=b,turbine=b2 heartbeat=1 1")
	for _, selector := range []string{"heartbeat", `heartbeat{_measurement=~"wtg|gateway"}`, `{_measurement="gateway"}`} {
		token := f.createScopedToken(`{farm="a"}`, selector)
		f.requireAnswer(http.StatusForbidden, token, "POST /write", "wtg,farm=a,turbine=b1 power=500 1")
		f.requireAnswer(http.StatusNoContent, token, "POST /write", "gateway,farm=b,turbine=b1 heartbeat=1 1")
		f.requireAnswer(http.StatusForbidden, token, "POST /write", "wtg,farm=a,turbine=b1 power=500 1")
	}
	f.requireAnswer(http.StatusForbidden, f.createScopedToken(`{farm="a"}`, "heartbeat"), "POST /write", "wtg,farm=a,turbine=b2 power=500 1")
	f.requireAnswer(http.StatusNoContent, f.createScopedToken(`{farm="a"}`, `{farm="b"}`), "POST /write", "wtg,farm=a,turbine=b1 power=500 1")
}
