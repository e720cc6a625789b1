package membership

import (
	"context"
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/mapupdate"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
)

// checkStoredIdentity refuses a data directory of another cluster, of a removed
// node, or of a node that is running elsewhere. It does not wait for peers that are down.
func (m *Member) checkStoredIdentity(ctx context.Context) error {
	m.syncer.FetchMapAnonymously(ctx) // The stored map may lack this node's replacement or removal.
	if err := m.raiseUnsupportedFormat(ctx); err != nil {
		return err
	}
	err := m.checkNameIsFree(ctx, m.cache.Map())
	if err != nil {
		return err
	}
	_, err = m.syncer.CompareWithSeeds(ctx)
	if err != nil {
		return err
	}
	m.cache.AwaitSavedMap(ctx)
	if err := m.cache.CheckRemoved(); err != nil {
		return fmt.Errorf("data directory %s: %w", m.local.Directory, err)
	}
	return m.cache.CheckStale()
}

// locationCheckInterval is how often a node compares its entry in the map with its flags.
const locationCheckInterval = 5 * time.Second

// RegisterLocation keeps this node's addresses, zone and host in the map. It goes on after a match, which may
// come from the outdated map of an old disk. It refuses if another process runs as this node at the map's address.
func (m *Member) RegisterLocation(ctx context.Context) error {
	for ctx.Err() == nil {
		current := m.cache.Map()
		known := *current.Node(m.local.NodeID())
		expected := known.WithLocation(m.local.Self)
		if known == expected {
			rpc.Sleep(ctx, locationCheckInterval)
			continue
		}
		if known.PeerAddress != expected.PeerAddress {
			if err := m.checkNameIsFree(ctx, current); err != nil {
				return err
			}
			m.syncer.AnnounceAddress(ctx)
		}
		attemptCtx, cancel := context.WithTimeout(ctx, rpc.CallTimeout)
		err := m.updates.Send(attemptCtx, mapupdate.Request{Relocate: &expected})
		cancel()
		if err != nil {
			rpc.Sleep(ctx, current.ScaleInterval(100*time.Millisecond, 20*time.Millisecond))
		}
	}
	return nil
}
