package security

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	copyFileName = "scoped-tokens"
	// A node reads the log once per interval, which grows with the node count.
	minSyncInterval     = time.Second
	syncIntervalPerNode = 5 * time.Millisecond
	// saveIntervalFactor is the least ratio of the time between two saves in the background to the duration of the first.
	saveIntervalFactor = 20
	// restoredStatesPerAppend keeps an append of states with the largest scopes within a few times maxPageBytes.
	restoredStatesPerAppend = 64
)

// saveProcedure returns once a committed revocation is on the callee's disk.
var saveProcedure = rpc.Procedure[scopedState, struct{}]{Path: "/cluster/v1/tokens/save"}

// scopedCopy is one node's copy of the scoped tokens, in memory and on disk. It is safe for concurrent use.
type scopedCopy struct {
	scopedTable
	local   *localnode.Process
	log     stateLog
	loadMap func() *clustermap.Map

	// cursor is the last record that the table includes. If the table has states from elsewhere, invalidateCursor has replaced it.
	cursor atomic.Pointer[logCursor]
	// syncSemaphore serializes reads of the log, and guards finishedSync, which is the value of startedSyncCount in the last that succeeded.
	syncSemaphore    chan struct{}
	startedSyncCount atomic.Uint64
	finishedSync     uint64
	// isCurrent says that the table has been confirmed since this process started.
	isCurrent atomic.Bool
	// restoredEpoch is the last epoch of the metadata group in which the table has included the restored log.
	restoredEpoch atomic.Uint32

	// saveMutex serializes saves, and guards the fields below.
	saveMutex        sync.Mutex
	savedChangeCount uint64
	savedCursor      logCursor
}

func newScopedCopy(local *localnode.Process, log stateLog, loadMap func() *clustermap.Map) *scopedCopy {
	c := &scopedCopy{local: local, log: log, loadMap: loadMap, syncSemaphore: make(chan struct{}, 1)}
	c.cursor.Store(&logCursor{})
	if err := c.loadFile(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		local.Logger.Warn("the node's copy of the scoped tokens is unreadable, and will be fetched again", "error", err)
	}
	return c
}

func (c *scopedCopy) loadFile() error {
	content, err := vfs.ReadFile(c.local.FS, filepath.Join(c.local.Directory, copyFileName))
	if err != nil {
		return err
	}
	file, err := decodeCopyFile(content)
	if err != nil {
		return err
	}
	if current := c.loadMap(); current == nil || current.ClusterID != file.ClusterID {
		return fmt.Errorf("it is of cluster %s, which is not the node's", file.ClusterID)
	}
	for _, state := range file.States {
		c.mergeState(*state)
	}
	c.cursor.Store(&file.Cursor)
	c.savedChangeCount, c.savedCursor = c.changeCount.Load(), file.Cursor
	return nil
}

// saveFile returns nil once the states that the table had at the call are on disk.
func (c *scopedCopy) saveFile() error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	cursor, changeCount := *c.cursor.Load(), c.changeCount.Load() // Before the states, which then include them.
	if changeCount == c.savedChangeCount && cursor == c.savedCursor {
		return nil
	}
	file := copyFile{ClusterID: c.loadMap().ClusterID, Cursor: cursor}
	for _, entry := range c.listEntries() {
		file.States = append(file.States, &entry.scopedState)
	}
	content, err := file.encode()
	if err != nil {
		return err
	}
	if err := vfs.WriteFileAtomically(c.local.FS, filepath.Join(c.local.Directory, copyFileName), content); err != nil {
		return err
	}
	c.savedChangeCount, c.savedCursor = changeCount, cursor
	return nil
}

// hasEntries is countEntries() > 0 without the mutex, since each request of a cluster without tokens calls it.
func (c *scopedCopy) hasEntries() bool { return c.changeCount.Load() > 0 }

// isSupported reports whether the cluster may have scoped tokens, as far as the node's map tells.
func (c *scopedCopy) isSupported() bool {
	current := c.loadMap()
	return current != nil && current.FormatVersion >= topology.Format6
}

// synchronize returns nil once the table has every change that was committed before the call.
func (c *scopedCopy) synchronize(ctx context.Context) error {
	if !c.isSupported() {
		return nil
	}
	earlierCount := c.startedSyncCount.Load()
	select {
	case c.syncSemaphore <- struct{}{}:
		defer func() { <-c.syncSemaphore }()
	case <-ctx.Done():
		return fmt.Errorf("reading the scoped tokens: %w", ctx.Err())
	}
	if c.finishedSync > earlierCount {
		return nil
	}
	number, startMap := c.startedSyncCount.Add(1), c.loadMap()
	isLost, err := c.readLog(ctx, &c.scopedTable, &c.cursor)
	if isLost {
		err = c.restoreLog(ctx)
	}
	if err != nil {
		return fmt.Errorf("reading the scoped tokens: %w", err)
	}
	c.finishedSync = number
	if isLogRestored(startMap) && startMap.Epoch() == c.loadMap().Epoch() {
		c.restoredEpoch.Store(startMap.Epoch())
		c.isCurrent.Store(true)
	}
	return nil
}

// invalidateCursor must follow a change of the table that has not come from the log. The new cursor equals no record and no
// peer's cursor, also after a restart. So the next synchronize runs restoreLog, and handleRevocations returns the whole list.
func (c *scopedCopy) invalidateCursor() {
	c.cursor.Store(&logCursor{Position: c.cursor.Load().Position, Nonce: rand.Uint64()})
}

// readLog merges the records after cursor into table, and advances cursor. It changes neither until it has
// read the last page, because a token in an earlier page may be revoked in a later one.
func (c *scopedCopy) readLog(ctx context.Context, table *scopedTable, cursor *atomic.Pointer[logCursor]) (isCursorLost bool, err error) {
	var unmerged scopedTable
	startCursor := cursor.Load()
	page := logPage{Next: *startCursor, HasMore: true}
	for page.HasMore {
		if page, err = c.log.readPage(ctx, page.Next); err != nil || page.IsCursorLost {
			return err == nil, err
		}
		for _, state := range page.States {
			unmerged.mergeState(state)
		}
	}
	for _, entry := range unmerged.listEntries() {
		table.mergeState(entry.scopedState)
	}
	cursor.CompareAndSwap(startCursor, &page.Next) // An invalidation during the read stays.
	return false, nil
}

// restoreLog appends the states that the log has lost, and reads those that the table lacks.
// So a forced recovery loses no token and no revocation that a surviving node has.
func (c *scopedCopy) restoreLog(ctx context.Context) error {
	lostCursor := c.cursor.Load()
	var logged scopedTable
	var cursor atomic.Pointer[logCursor]
	cursor.Store(&logCursor{})
	if isLost, err := c.readLog(ctx, &logged, &cursor); isLost {
		return errors.New("the metadata group has lost entries during the read")
	} else if err != nil {
		return err
	}
	for _, entry := range logged.listEntries() {
		c.mergeState(entry.scopedState)
	}
	var missing []scopedState
	for _, entry := range c.listEntries() {
		if logged.mergeState(entry.scopedState) {
			missing = append(missing, entry.scopedState)
		}
	}
	for states := range slices.Chunk(missing, restoredStatesPerAppend) {
		if err := c.log.appendStates(ctx, states); err != nil {
			return err
		}
	}
	// The cursor must cover the appended states, or a further loss of them would go unnoticed.
	if isLost, err := c.readLog(ctx, &c.scopedTable, &cursor); isLost {
		return errors.New("the metadata group has lost entries during the read")
	} else if err != nil {
		return err
	}
	c.cursor.CompareAndSwap(lostCursor, cursor.Load())
	return nil
}

// run keeps the table and its file current while isNeeded, until ctx ends.
func (c *scopedCopy) run(ctx context.Context, isNeeded func() bool) {
	var nextSaveTime time.Time
	for hasWarned := false; ctx.Err() == nil; rpc.Sleep(ctx, c.loadMap().ScaleInterval(minSyncInterval, syncIntervalPerNode)) {
		if isNeeded() {
			_ = c.synchronize(ctx) // The status shows a metadata group that is down.
		}
		if startTime := time.Now(); startTime.After(nextSaveTime) && ctx.Err() == nil {
			err := c.saveFile()
			if err != nil && !hasWarned {
				c.local.Logger.Warn("the scoped tokens cannot be saved", "error", err)
			}
			hasWarned = err != nil
			nextSaveTime = startTime.Add(min(saveIntervalFactor*time.Since(startTime), rpc.OperationTimeout))
		}
	}
}

// handleSave also reads the log. Only a cursor past the revocation makes restoreLog notice its loss.
func (c *scopedCopy) handleSave(ctx context.Context, state scopedState) (struct{}, error) {
	if c.loadMap() == nil {
		return struct{}{}, rpc.ErrStarting
	}
	isChanged := c.mergeState(state)
	syncErr := c.synchronize(ctx)
	if isChanged && syncErr != nil {
		c.invalidateCursor()
	}
	return struct{}{}, errors.Join(syncErr, c.saveFile())
}

// replicateRevocation returns the names of the nodes that have not confirmed that the committed revocation of id is on their disk.
func (c *scopedCopy) replicateRevocation(ctx context.Context, id string) (unconfirmedNodes []string) {
	const saveTimeout = 3 * time.Second
	nodes := c.loadMap().Nodes
	names := make([]string, len(nodes))
	rpc.ForEachConcurrently(nodes, func(index int, node clustermap.Node) {
		if _, err := saveProcedure.Call(ctx, c.local.Endpoint, node.ID, saveTimeout, newRevocation(id)); err != nil {
			names[index] = node.Name
		}
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
