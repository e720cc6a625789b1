package metadata

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

type observedFS struct {
	vfs.FS
	beforeOpen func(path string)
}

func (f observedFS) Open(path string) (vfs.File, error) {
	f.beforeOpen(path)
	return f.FS.Open(path)
}

func TestCallDuringNewAgentIsRefused(t *testing.T) {
	machines := newTestMachines(t, 3)
	startAll(machines)
	requireOneCluster(t, machines)
	restarted, caller := machines[0], machines[1].agent
	restarted.stop()
	config := restarted.config
	config.Transport = listen(t, config.Self.PeerAddress)
	config.Registerer = prometheus.NewRegistry()
	config.Transport.Handle("/early", http.NotFoundHandler()) // Like the transport's own routes, it precedes the agent.
	var callErr error
	isRefused := func() bool { return callErr != nil && strings.Contains(callErr.Error(), "still loading") }
	config.FS = observedFS{restarted.disk, func(path string) {
		// The first calls may fail on connections to the stopped listener.
		for attempt := 0; filepath.Base(path) == diskIDFileName && attempt < 50 && !isRefused(); attempt++ {
			time.Sleep(20 * time.Millisecond)
			_, callErr = caller.config.Transport.Call(t.Context(), restarted.agent.NodeID(), "/early", nil)
		}
	}}
	if _, err := NewAgent(config); err != nil {
		t.Fatal(err)
	}
	if !isRefused() {
		t.Errorf("the call returned %v, expected a refusal", callErr)
	}
}
