// Package mapupdate defines the changes of the cluster map that nodes and operators request, and sends them to the controller.
package mapupdate

import (
	"context"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Client sends changes of the map to the controller, from any node.
type Client struct {
	local  *localnode.Process
	cache  *mapsync.Cache
	syncer *mapsync.Syncer
}

// NewClient returns a client that installs the map of each reply in cache.
func NewClient(local *localnode.Process, cache *mapsync.Cache, syncer *mapsync.Syncer) *Client {
	return &Client{local, cache, syncer}
}

// UpdateRecord replaces the record at key with the result of change, and returns
// once that is committed and in the local map. An empty value is an absent record;
// values must be valid UTF-8. change runs again if another node changed the record
// first, and after a controller failure it may run on its own earlier result.
// Read records from Map().Records, or through Subscribe.
func (c *Client) UpdateRecord(ctx context.Context, key string, change func(previous string) (string, error)) error {
	return c.updateRecord(ctx, nil, key, change)
}

// ChangeRecord is UpdateRecord for an operator's change of subject, such as "the retention settings". It is bound to the
// Precondition of ctx, or else to one that it issues first. If another copy of the request has committed, it returns nil
// without using a result of change, so the caller must read the outcome from Map().Records.
func (c *Client) ChangeRecord(ctx context.Context, subject, key string, change func(previous string) (string, error)) error {
	admin, err := c.bindAdminChange(ctx, subject)
	if err != nil {
		return err
	}
	return c.updateRecord(ctx, admin, key, change)
}

func (c *Client) updateRecord(ctx context.Context, admin *adminChange, key string, change func(previous string) (string, error)) error {
	// An empty request fetches the committed map.
	err := c.Send(ctx, Request{})
	if err != nil {
		return err
	}
	for {
		current := c.cache.Map()
		if err := admin.checkPrecondition(current); errors.Is(err, errAlreadyApplied) {
			return nil
		} else if err != nil {
			return err
		}
		previous := current.Records[key]
		next, err := change(previous)
		if err != nil {
			return err
		}
		if !utf8.ValidString(key) || !utf8.ValidString(next) {
			return rpc.Refusef("record %q has a key or value that is not valid UTF-8", key)
		}
		err = c.Send(ctx, Request{SwapRecord: &RecordSwap{key, previous, next}, Admin: admin})
		if !errors.Is(err, ErrRecordConflict) {
			return err
		}
	}
}

// SetNodeState drains, removes or reactivates a node. It returns once the intent
// is committed; the replicas move afterwards. It is bound to a Precondition like ChangeRecord.
func (c *Client) SetNodeState(ctx context.Context, name string, state clustermap.NodeState) error {
	admin, err := c.bindAdminChange(ctx, fmt.Sprintf("the state of node %q", name))
	if err != nil {
		return err
	}
	return c.Send(ctx, Request{SetState: &clustermap.Node{Name: name, State: state}, Admin: admin})
}

// Send sends request to the controller, rides out its failover, and installs the resulting map.
func (c *Client) Send(ctx context.Context, request Request) error {
	ctx, cancel := context.WithTimeout(ctx, rpc.OperationTimeout)
	defer cancel()
	lastErr := errors.New("the metadata group has no leader")
	for {
		// The cached leader may be paused or cut off, and a call to it would use up the timeout.
		leader := c.local.Engine().FindLeaders(ctx, []topology.ShardID{topology.MetadataShard}, true)[0]
		if leader != 0 {
			reply, err := Procedure.Call(ctx, c.local.Endpoint, leader, rpc.OperationTimeout, request)
			if err == nil {
				err = c.cache.InstallEncoded(reply.Map)
				c.cache.AwaitSavedMap(ctx)
				if err == nil && reply.IsRecordConflict {
					return ErrRecordConflict
				}
				return err
			} else if rpc.IsRefusal(err) {
				return err
			}
			lastErr = err
		}
		isRunning := rpc.Sleep(ctx, 100*time.Millisecond)
		if !isRunning {
			return fmt.Errorf("updating the cluster map: %w", lastErr)
		}
	}
}
