package system

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestStatusReportsAFullDirectory(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Flags: []string{"--locality-key", "farm", "--directory-limit", "5"}})
	node := cluster.Nodes[0]
	requireCommand(t, node, "status", "--wait", "20s")
	requireWrite(t, node, "", formatFarmLines("wrong", 0, 8, 1), http.StatusBadRequest)
	cluster.WaitUntil("status reports the full directory", func() error {
		if output, err := node.Run("status", "--check"); err == nil || !strings.Contains(output, "--directory-limit") {
			return fmt.Errorf("status printed %q with the error %v, expected a failure that names --directory-limit", output, err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
	requireCommand(t, node, "delete", `{farm="wrong"}`, "--confirm")
	requireCommand(t, node, "directory", "rebuild")
	requireCommand(t, node, "status", "--wait", "20s")
}
