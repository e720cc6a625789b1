package history

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

const (
	requestTimeout = 8 * time.Second
	// A node receives a request while it has fewer than maxNodeRequests in all, or fewer than maxLaneRequests
	// in the request's lanes. So neither a paused node nor a shard without a leader absorbs the workload.
	maxNodeRequests = 24
	maxLaneRequests = 2
	// operationsPerBurst operations start together on one group, so that they overlap.
	operationsPerBurst = 3
	// One burst in largeBurstPeriod has largeBurstOperations instead.
	largeBurstPeriod, largeBurstOperations = 50, 20
	// reuseWindow is well within the 10 minutes for which a reused batch ID must be refused.
	reuseWindow = 5 * time.Minute
)

// Selector matches every series that a Recorder writes.
const Selector = `{site="test"}`

// Options configures a Recorder.
type Options struct {
	URLs        []string
	Credentials apiclient.Credentials
	// ScopedToken, if not empty, replaces the token of Credentials for reads and writes. It must have the scope Selector.
	ScopedToken         string
	Seed                uint64 // Must differ from that of any earlier run on the cluster.
	GroupCount          int    // Default 16.
	OperationsPerSecond int    // Default 300. An operation is one to several requests.
	ChecksLatency       bool   // See History.
	// GroupInterval, unless zero, is the time after which each further group is first used.
	GroupInterval time.Duration
}

// lane is the reads or the writes of one group through one node.
type lane struct {
	url     string
	group   int
	isWrite bool
}

// Recorder runs the workload and records it.
type Recorder struct {
	client, adminClient *apiclient.Client
	binaryClients       binaryClients
	closeBinaryClients  func()
	startTime           time.Time
	stop                func()
	operations          sync.WaitGroup
	areDeletionsPaused  atomic.Bool

	mutex             sync.Mutex
	history           History
	urls              []string
	requestCounts     map[lane]int
	nodeRequestCounts map[string]int
	// retryable holds the first write of each batch with an ID.
	retryable []Write
}

// Start begins the workload. Call Finish or Abort to end it.
func Start(options Options) (*Recorder, error) {
	adminClient := options.Credentials.NewClient(requestTimeout)
	options.Credentials.Token = cmp.Or(options.ScopedToken, options.Credentials.Token)
	clients, err := openBinaryClients(options)
	if err != nil {
		return nil, err
	}
	stopped := make(chan struct{})
	r := &Recorder{
		client:             options.Credentials.NewClient(requestTimeout),
		adminClient:        adminClient,
		binaryClients:      clients,
		closeBinaryClients: sync.OnceFunc(clients.close),
		startTime:          time.Now(),
		stop:               sync.OnceFunc(func() { close(stopped) }),
		history:            History{Seed: options.Seed, GroupCount: cmp.Or(options.GroupCount, 16), ChecksLatency: options.ChecksLatency},
		urls:               slices.Clone(options.URLs),
		requestCounts:      map[lane]int{},
		nodeRequestCounts:  map[string]int{},
	}
	r.operations.Go(func() {
		random := rand.New(rand.NewPCG(options.Seed, 0))
		ticker := time.NewTicker(operationsPerBurst * time.Second / time.Duration(cmp.Or(options.OperationsPerSecond, 300)))
		defer ticker.Stop()
		for {
			select {
			case <-stopped:
				return
			case <-ticker.C:
			}
			// Of 16 groups, the first receives 18% of the bursts and the last 4%.
			group := int(float64(r.history.GroupCount) * math.Pow(random.Float64(), 1.6))
			if options.GroupInterval > 0 {
				newest := min(int(r.Now()/options.GroupInterval), r.history.GroupCount-1)
				group = newest - int(float64(newest+1)*math.Pow(random.Float64(), 4))
			}
			operationCount := operationsPerBurst
			if random.IntN(largeBurstPeriod) == 0 {
				operationCount = largeBurstOperations
			}
			for range operationCount {
				operationRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
				r.operations.Go(func() { r.runOperation(operationRandom, group) })
			}
		}
	})
	return r, nil
}

// Now returns the time since the start of the run.
func (r *Recorder) Now() time.Duration { return time.Since(r.startTime) }

// RecordFault adds a fault to the history.
func (r *Recorder) RecordFault(fault Fault) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Faults = append(r.history.Faults, fault)
}

// SetURLs replaces the nodes that receive requests.
func (r *Recorder) SetURLs(urls []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.urls = slices.Clone(urls)
}

// SetDeletionsPaused pauses or resumes the deletions, each of which makes its shard seal.
func (r *Recorder) SetDeletionsPaused(isPaused bool) { r.areDeletionsPaused.Store(isPaused) }

// Stop starts no further operation. Finish or Abort must follow.
func (r *Recorder) Stop() { r.stop() }

// Abort ends the workload without the final reads.
func (r *Recorder) Abort() {
	r.stop()
	r.closeBinaryClients()
	r.operations.Wait()
}

func (r *Recorder) runOperation(random *rand.Rand, group int) {
	switch percentile := random.IntN(100); {
	case random.IntN(300) == 0 && !r.areDeletionsPaused.Load():
		r.deleteRange(random, group)
	case percentile < 35:
		r.writeNewBatch(random, group)
	case percentile < 45:
		r.resendEarlierBatch(random)
	default:
		read := Read{Group: group, IsFollower: random.IntN(3) == 0, IsByFarm: random.IntN(2) == 0}
		read.Kind = []ReadKind{ReadCells, ReadCells, ReadCells, ReadCells, ReadLedger, ReadLedger, ReadLatest, ReadCounts}[random.IntN(8)]
		read.UsesPromQL = read.Kind == ReadCounts && random.IntN(2) == 0
		read.IsStepped = read.Kind == ReadCounts && random.IntN(2) == 0
		if read.Kind == ReadLedger && random.IntN(50) > 0 {
			r.mutex.Lock()
			read.FirstBatch = max(0, len(r.history.Batches)-1000)
			r.mutex.Unlock()
		}
		r.callNode(random, nil, []Part{{Group: group}}, false, func(url string) { read.URL = url; r.recordRead(read) })
	}
}

// writeNewBatch sends a batch without an ID once. One with an ID may go to
// several nodes at once, and may be retried after a failure.
func (r *Recorder) writeNewBatch(random *rand.Rand, group int) {
	batch := &Batch{HasInvalidLine: random.IntN(20) == 0}
	groupCount := r.history.GroupCount
	for index := range 1 + random.IntN(min(3, groupCount)) {
		batch.Parts = append(batch.Parts, Part{Group: (group + index) % groupCount, CellMask: uint8(1 + random.IntN(1<<cellCount-1))})
	}
	hasID := random.IntN(3) > 0
	batch.IsBinary = hasID && !batch.HasInvalidLine && random.IntN(4) == 0
	r.addBatch(batch, hasID)
	var copies sync.WaitGroup
	defer copies.Wait()
	if hasID && random.IntN(4) == 0 {
		for range 2 {
			copyRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			copies.Go(func() { r.sendBatch(copyRandom, batch) })
		}
	}
	write, isSent := r.sendBatch(random, batch)
	if hasID && isSent {
		r.mutex.Lock()
		r.retryable = append(r.retryable, write)
		r.mutex.Unlock()
		for isSent && !isAcknowledgment(write.Result) && random.IntN(3) > 0 {
			write, isSent = r.sendBatch(random, batch)
		}
	}
	if random.IntN(2) == 0 {
		r.readCells(random, group)
	}
}

// resendEarlierBatch retries a batch of any age, whose cells have probably been
// overwritten since, or reuses its ID for other content.
func (r *Recorder) resendEarlierBatch(random *rand.Rand) {
	r.mutex.Lock()
	candidates := r.retryable
	if random.IntN(2) == 0 {
		candidates = candidates[max(0, len(candidates)-200):]
	}
	batches := r.history.Batches
	r.mutex.Unlock()
	if len(candidates) == 0 {
		return
	}
	original := candidates[random.IntN(len(candidates))]
	batch := batches[original.Batch-1]
	if random.IntN(5) == 0 && isAcknowledgment(original.Result) && r.Now()-original.Call < reuseWindow {
		batch = &Batch{Parts: batch.Parts, ID: batch.ID, IsBinary: batch.IsBinary, ReusesID: true}
		r.addBatch(batch, false)
	}
	r.sendBatch(random, batch)
	r.readCells(random, batch.Parts[0].Group)
}

// deleteRange deletes around an earlier batch, or around the newest, where it races with writes.
func (r *Recorder) deleteRange(random *rand.Rand, group int) {
	r.mutex.Lock()
	center := len(r.history.Batches)
	r.mutex.Unlock()
	if random.IntN(3) == 0 {
		center = random.IntN(center + 1)
	}
	deletion := Deletion{Group: group, FirstBatch: center - random.IntN(200), EndBatch: center + 1 + random.IntN(100)}
	r.callNode(random, nil, []Part{{Group: group}}, true, func(url string) {
		deletion.URL, deletion.Call = url, r.Now()
		deletion.Result = r.adminClient.Delete(url, apiclient.Query{
			Selector: deletableField + formatSelector(r.history.Seed, "ledger", group, deletion.FirstBatch%2 == 0),
			Start:    getLedgerTime(deletion.FirstBatch), End: getLedgerTime(deletion.EndBatch),
		})
		deletion.Return = r.Now()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.history.Deletions = append(r.history.Deletions, deletion)
	})
	r.callNode(random, nil, []Part{{Group: group}}, false, func(url string) { r.recordRead(Read{URL: url, Kind: ReadLatest, Group: group}) })
}

func (r *Recorder) addBatch(batch *Batch, needsID bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Batches = append(r.history.Batches, batch)
	batch.Number = len(r.history.Batches)
	if needsID {
		batch.ID = fmt.Sprintf("history-%d-%d", r.history.Seed, batch.Number)
	}
}

// callNode passes a random one of urls to call, unless each has too many requests. Nil means every node.
func (r *Recorder) callNode(random *rand.Rand, urls []string, parts []Part, isWrite bool, call func(url string)) bool {
	addRequests := func(url string, count int) {
		r.nodeRequestCounts[url] += count
		for _, part := range parts {
			r.requestCounts[lane{url, part.Group, isWrite}] += count
		}
	}
	r.mutex.Lock()
	if urls == nil {
		urls = r.urls
	}
	candidates := slices.DeleteFunc(slices.Clone(urls), func(url string) bool {
		return r.nodeRequestCounts[url] >= maxNodeRequests &&
			slices.ContainsFunc(parts, func(part Part) bool { return r.requestCounts[lane{url, part.Group, isWrite}] >= maxLaneRequests })
	})
	if len(candidates) == 0 {
		r.mutex.Unlock()
		return false
	}
	url := candidates[random.IntN(len(candidates))]
	addRequests(url, 1)
	r.mutex.Unlock()
	call(url)
	r.mutex.Lock()
	addRequests(url, -1)
	r.mutex.Unlock()
	return true
}

func (r *Recorder) sendBatch(random *rand.Rand, batch *Batch) (write Write, isSent bool) {
	var urls []string
	if batch.IsBinary {
		urls = binaryClientNames
	}
	request := apiclient.WriteRequest{Body: encodeBatch(r.history.Seed, batch), BatchID: batch.ID, UseGzip: random.IntN(8) == 0}
	isSent = r.callNode(random, urls, batch.Parts, true, func(url string) {
		if !batch.IsBinary {
			request.CompressBody()
		}
		write = Write{Interval: Interval{Call: r.Now()}, URL: url, Batch: batch.Number}
		if batch.IsBinary {
			write.Result = r.binaryClients.writeBatch(url, r.history.Seed, batch)
		} else {
			write.Result = r.client.Write(url, request)
		}
		write.Return = r.Now()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.history.Writes = append(r.history.Writes, write)
	})
	return write, isSent
}

func (r *Recorder) readCells(random *rand.Rand, group int) {
	r.callNode(random, nil, []Part{{Group: group}}, false, func(url string) {
		r.recordRead(Read{URL: url, Kind: ReadCells, Group: group, IsByFarm: random.IntN(2) == 0})
	})
}

func (r *Recorder) recordRead(read Read) {
	read.Call = r.Now()
	err := executeRead(r.client, &r.history, &read)
	read.Return = r.Now()
	if errors.Is(err, apiclient.ErrUnavailable) {
		read.Unavailable = err.Error()
	} else if err != nil {
		read.Malformed = err.Error()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Reads = append(r.history.Reads, read)
}

// RecordCopy reads every group from a cluster that was restored from a backup. A backup of
// a shard is a linearizable read, so the reads are recorded with the interval of the backup.
func (r *Recorder) RecordCopy(client *apiclient.Client, url string, backupInterval Interval) error {
	for group := range r.history.GroupCount {
		for _, kind := range []ReadKind{ReadLedger, ReadCells} {
			read := Read{Interval: backupInterval, URL: url, Kind: kind, Group: group, IsByFarm: group%2 == 0}
			if err := executeRead(client, &r.history, &read); err != nil {
				return err
			}
			r.mutex.Lock()
			r.history.Reads = append(r.history.Reads, read)
			r.mutex.Unlock()
		}
	}
	return nil
}

// Finish ends the workload. Then, for up to timeout, it waits until each group
// accepts a write and every node returns the same data for it, and marks those
// reads as final. All faults must have ended.
func (r *Recorder) Finish(timeout time.Duration) *History {
	deadline := time.Now().Add(timeout)
	r.stop()
	defer time.AfterFunc(timeout, r.closeBinaryClients).Stop()
	r.operations.Wait()
	r.closeBinaryClients()
	random := rand.New(rand.NewPCG(r.history.Seed, 1))
	repeatUntil := func(isDone func() bool) {
		for !isDone() && time.Now().Before(deadline) {
			time.Sleep(50 * time.Millisecond)
		}
	}
	for group := range r.history.GroupCount {
		// This batch changes no cell. It commits any entries of unknown outcome before it.
		barrier := &Batch{Parts: []Part{{Group: group}}}
		r.addBatch(barrier, true)
		isWritable := false
		repeatUntil(func() bool {
			write, _ := r.sendBatch(random, barrier)
			isWritable = write.Result.Status == http.StatusNoContent
			return isWritable
		})
		for _, kind := range []ReadKind{ReadLedger, ReadCells} {
			first := 0
			repeatUntil(func() bool {
				first = len(r.history.Reads)
				for _, url := range r.urls {
					r.recordRead(Read{URL: url, Kind: kind, Group: group})
					r.recordRead(Read{URL: url, Kind: kind, Group: group, IsByFarm: true})
					r.recordRead(Read{URL: url, Kind: kind, Group: group, IsFollower: true})
				}
				reads := r.history.Reads[first:]
				return !slices.ContainsFunc(reads, func(read Read) bool { return !haveSameAnswer(&read, &reads[0]) })
			})
			for index := first; index < len(r.history.Reads); index++ {
				r.history.Reads[index].IsFinal = isWritable
			}
		}
	}
	return &r.history
}

func haveSameAnswer(a, b *Read) bool {
	return a.hasAnswer() && b.hasAnswer() && a.Cells == b.Cells && slices.Equal(a.Batches, b.Batches) && slices.Equal(a.DeletedBatches, b.DeletedBatches)
}
