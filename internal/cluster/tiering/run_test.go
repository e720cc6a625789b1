package tiering

import (
	"context"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
)

// staleCluster has records that only a linearizable read returns.
type staleCluster struct {
	Cluster
	records map[string]string
}

func (c staleCluster) ReadMap(_ context.Context, level mapsync.ReadLevel) (*clustermap.Map, error) {
	if level != mapsync.Linearizable {
		return &clustermap.Map{}, nil
	}
	return &clustermap.Map{Records: c.records}, nil
}

func TestRunIsRefusedOnlyIfTheCurrentMapHasNoSettings(t *testing.T) {
	records := map[string]string{}
	s := &Service{config: Config{Cluster: staleCluster{records: records}}}
	s.settings.Store(&Settings{})
	if _, err := s.ContinueRun(t.Context(), ""); err == nil {
		t.Error("a run without settings has no error, expected a refusal")
	}
	if err := AddSettings(records, Settings{URL: "file:///objects"}); err != nil {
		t.Fatal(err)
	}
	if err := s.checkEnabled(t.Context()); err != nil {
		t.Errorf("error with settings that the cache lacks = %v, expected none", err)
	}
}
