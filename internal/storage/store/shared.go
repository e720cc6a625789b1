package store

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/storage/store/merge"
	"github.com/juniper-grid/sensorlog/internal/storage/store/tiering"
	"github.com/juniper-grid/sensorlog/internal/storage/store/window"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore"
)

// DefaultMaxOpenFiles is the default number of segments and rollup files that stay open.
const DefaultMaxOpenFiles = 8192

// SharedOptions configures all stores of a node. A zero field takes its default.
type SharedOptions struct {
	Memory       *memory.Budget       // The node's budget. Default: one of its own, with CacheBytes for caches.
	Queue        *admission.Queue     // Merges and rollups wait in it for a core. Default: they never wait.
	Disk         *diskspace.Allocator // The node's free space. Default: each store has its own, without headroom.
	CacheBytes   int64                // Used only without Memory. Default 64 MiB.
	MaxOpenFiles int                  // Default DefaultMaxOpenFiles.
	Now          func() time.Time     // Default time.Now.
	Logger       *slog.Logger         // Default: none.
	// Format limits the file formats that the stores write. Default: the newest.
	Format *topology.ClusterFormat
	// Layout names the turbines whose series a deletion drops. Default: no directory.
	Layout sharding.Layout
	// RestoredClusterID is the cluster's ID if it was created from a backup, whose markers it has inherited.
	RestoredClusterID string
	// HasCompleteOmissions means that every batch with an ID that the cluster has applied had that flag of row.BatchHeader.
	HasCompleteOmissions bool

	// ClusterID names the cluster's objects in Objects. Default: no object is read or written.
	ClusterID   string
	Objects     objectstore.Store
	DiskID      uint64 // See tiering.Node.
	DiskSeconds int64  // See tiering.Node.
	// MonotonicNow measures periods in memory, which a correction of Now must not end. Default: Now.
	MonotonicNow func() time.Time
	// GetTimeBounds is that of tiering.Node. Default: both bounds are Now.
	GetTimeBounds func() (earliest, latest time.Time, isKnown bool)
	// PrefetchesObjects lets readers fetch objects ahead, on goroutines of their own.
	PrefetchesObjects bool

	MergeFanIn       int   // The number of segments in a merge, at least 2. Default 16.
	UnmergedSegments int   // The number of newest segments that merges leave alone. Default 4; negative for none.
	MaxSegmentBytes  int64 // The greatest total size of a merge's inputs. Default 1 GiB.
	BlockRows        int   // The greatest number of timestamps in a block. Default and limit 8,192.
	// MinRollupRows is the mean number of a source's rows per bucket from which a level finer than days is stored.
	// It also scales the amount of new data that makes an update due. Default 48.
	MinRollupRows int
	// RollupTileBytes is the size of the tiles in which merged rollup files order chunks by field name.
	// Default: 8 MiB, or a quarter of memory.Maintenance if that is less.
	RollupTileBytes int
	// FullRollupBytes is the size from which a rollup file is merged no further. Default: MaxSegmentBytes/16.
	FullRollupBytes int64
	// ScaleDown divides MaxSegmentBytes and MinRollupRows, but not FullRollupBytes. Data at that fraction of the real
	// rates then has the real numbers of segments and rollups, which only measurements need: see journal/rollup-files.md.
	ScaleDown int
}

// Counters are the bytes that a node's stores have written, by cause, the batches that they skipped, and the final
// rollup files of peers that they installed.
type Counters struct{ FlushBytes, CompactionBytes, RollupBytes, TransferBytes, MalformedBatches, RollupInstalls int64 }

// Shared holds what the stores of one node have in common. It is safe for concurrent use.
type Shared struct {
	options                           SharedOptions
	cache                             *segment.Cache
	nameOrders                        latest.NameOrderCache
	windowOptions                     window.Options
	recent                            *dedup.RecentTable
	selectors                         selectorCompiler
	catalogBytes, freeingCatalogCount atomic.Int64

	tiering                tiering.Node
	objectOutageEndSeconds atomic.Int64 // See rollups.ObjectState.

	lastGeneration atomic.Uint64 // The last cacheGeneration.id that was assigned.

	flushWorkspaces workspacePool[memtable.Flusher]
	mergeWorkspaces workspacePool[merge.Workspace]

	flushBytes, compactionBytes, rollupBytes, transferBytes, malformedBatches, rollupInstalls atomic.Int64
}

var readers = sync.Pool{New: func() any { return new(Reader) }}

// workspacePool keeps the scratch memory of flushes or merges. Unlike a sync.Pool it survives garbage
// collections, which are more frequent than merges.
type workspacePool[Workspace any] struct {
	mutex sync.Mutex
	idle  []*Workspace
	// limitBytes is the greatest size of an idle workspace.
	limitBytes int
}

const (
	maxIdleWorkspaces = 4 // About the number of flushes or merges that a node runs at once.
	maxIdleBytes      = 32 << 20
)

func (p *workspacePool[Workspace]) Get() *Workspace {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return new(Workspace)
	}
	workspace := p.idle[len(p.idle)-1]
	p.idle[len(p.idle)-1] = nil
	p.idle = p.idle[:len(p.idle)-1]
	return workspace
}

// Put keeps a workspace for reuse, unless irregular data has made its buffers larger than limitBytes.
func (p *workspacePool[Workspace]) Put(workspace *Workspace, bufferBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) < maxIdleWorkspaces && bufferBytes <= p.limitBytes {
		p.idle = append(p.idle, workspace)
	}
}

// NewShared returns the shared state of a node.
func NewShared(options SharedOptions) *Shared {
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.MonotonicNow == nil {
		options.MonotonicNow = options.Now
	}
	if options.GetTimeBounds == nil {
		options.GetTimeBounds = func() (_, _ time.Time, _ bool) { return options.Now(), options.Now(), true }
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.MergeFanIn = max(2, cmp.Or(options.MergeFanIn, 16))
	options.UnmergedSegments = max(0, cmp.Or(options.UnmergedSegments, 4))
	options.MaxSegmentBytes = cmp.Or(options.MaxSegmentBytes, 1<<30)
	options.BlockRows = min(segment.MaxBlockRows, cmp.Or(options.BlockRows, segment.MaxBlockRows))
	options.MinRollupRows = cmp.Or(options.MinRollupRows, 48)
	options.FullRollupBytes = cmp.Or(options.FullRollupBytes, options.MaxSegmentBytes/16)
	if options.ScaleDown > 1 {
		options.MaxSegmentBytes /= int64(options.ScaleDown)
		options.MinRollupRows = max(1, options.MinRollupRows/options.ScaleDown)
	}
	if options.Memory == nil {
		options.Memory = memory.NewBudget(1 << 40)
		options.Memory.SetLimitBytes(memory.Caches, cmp.Or(options.CacheBytes, 64<<20))
	}
	options.RollupTileBytes = cmp.Or(options.RollupTileBytes, int(min(8<<20, options.Memory.LimitBytes(memory.Maintenance)/4)))
	shared := &Shared{
		nameOrders:    latest.NewNameOrderCache(options.Memory),
		options:       options,
		cache:         segment.NewCache(options.Memory, cmp.Or(options.MaxOpenFiles, DefaultMaxOpenFiles)),
		windowOptions: window.NewOptions(options.Memory, options.MonotonicNow),
	}
	// No class is charged for idle workspaces, so on a small node they must be small.
	idleBytes := int(min(maxIdleBytes, options.Memory.LimitBytes(memory.Maintenance)/2))
	shared.flushWorkspaces.limitBytes, shared.mergeWorkspaces.limitBytes = idleBytes, idleBytes
	shared.tiering.Store, shared.tiering.ClusterID, shared.tiering.DiskID = options.Objects, options.ClusterID, options.DiskID
	shared.tiering.DiskSeconds = options.DiskSeconds
	shared.tiering.GetTimeBounds = options.GetTimeBounds
	shared.cache.UseObjectStore(options.Objects, options.PrefetchesObjects)
	shared.recent = dedup.NewRecentTable(options.MonotonicNow, options.Memory, options.Memory.LimitBytes(memory.Series)/recentBatchesDivisor)
	return shared
}

// Memory returns the node's budget.
func (s *Shared) Memory() *memory.Budget { return s.options.Memory }

// Counters returns the current totals.
func (s *Shared) Counters() Counters {
	return Counters{
		FlushBytes:       s.flushBytes.Load(),
		CompactionBytes:  s.compactionBytes.Load(),
		RollupBytes:      s.rollupBytes.Load(),
		TransferBytes:    s.transferBytes.Load(),
		MalformedBatches: s.malformedBatches.Load(),
		RollupInstalls:   s.rollupInstalls.Load(),
	}
}
