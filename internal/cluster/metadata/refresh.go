package metadata

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// RefreshMap returns nil once the local map has every update that was acknowledged
// before the call. It writes nothing, and retries until ctx ends.
func (a *Agent) RefreshMap(ctx context.Context) error {
	engine := a.engine.Load()
	if engine == nil {
		return errStarting
	}
	err := errors.New("the metadata group has no leader")
	for isRetry := false; ; isRetry = true {
		leader := engine.FindLeaders(ctx, []topology.ShardID{topology.MetadataShard}, isRetry)[0]
		if leader != 0 {
			var encoded []byte
			encoded, err = a.refreshProcedure.call(ctx, leader, a.Map().scaleInterval(callTimeout, 3*time.Millisecond), a.Map().Version)
			if err == nil {
				if encoded == nil {
					return nil
				}
				return a.installEncoded(encoded)
			}
		}
		interval := a.Map().scaleInterval(100*time.Millisecond, 5*time.Millisecond)
		isRunning := sleep(ctx, interval/2+rand.N(interval))
		if !isRunning {
			return err
		}
	}
}

// handleRefresh returns the controller's map if it is newer than knownVersion.
func (a *Agent) handleRefresh(ctx context.Context, knownVersion uint64) ([]byte, error) {
	c := a.controller.Load()
	if c == nil {
		return nil, errNotController
	}
	// A linearizable read in the controller's term proves that no later controller has committed an update.
	result := a.engine.Load().Read(ctx, []topology.ShardID{topology.MetadataShard}, true)[0]
	if result.Err != nil {
		return nil, result.Err
	}
	result.Snapshot.Release()
	if a.findControllerTerm() != c.term {
		return nil, errNotController
	}
	if current := a.Map(); current.Version > knownVersion {
		return current.encoded, nil
	}
	return nil, nil
}
