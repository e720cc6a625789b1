package history

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

const (
	requestTimeout = 8 * time.Second
	// maxLaneRequests bounds the concurrency in a group, with which the search for a linearization grows exponentially.
	maxLaneRequests = 2
	// operationsPerBurst operations start together on one group, so that they overlap.
	operationsPerBurst = 3
	// reuseWindow is well within the 10 minutes for which a reused batch ID must be refused.
	reuseWindow = 5 * time.Minute
)

// Options configures a Recorder.
type Options struct {
	URLs                []string
	Seed                uint64 // Must differ from that of any earlier run on the cluster.
	GroupCount          int    // Default 16.
	OperationsPerSecond int    // Default 300. An operation is one to several requests.
	ChecksLatency       bool   // See History.
}

// lane is the reads or the writes of one group through one node.
type lane struct {
	url     string
	group   int
	isWrite bool
}

// Recorder runs the workload and records it.
type Recorder struct {
	client     *apiclient.Client
	startTime  time.Time
	stop       func()
	operations sync.WaitGroup

	mutex         sync.Mutex
	history       History
	urls          []string
	requestCounts map[lane]int
	// retryable holds the first write of each batch with an ID.
	retryable []Write
}

// Start begins the workload. Call Finish or Abort to end it.
func Start(options Options) *Recorder {
	stopped := make(chan struct{})
	r := &Recorder{
		client:        apiclient.New(requestTimeout),
		startTime:     time.Now(),
		stop:          sync.OnceFunc(func() { close(stopped) }),
		history:       History{Seed: options.Seed, GroupCount: cmp.Or(options.GroupCount, 16), ChecksLatency: options.ChecksLatency},
		urls:          slices.Clone(options.URLs),
		requestCounts: map[lane]int{},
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
			group := random.IntN(r.history.GroupCount)
			for range operationsPerBurst {
				operationRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
				r.operations.Go(func() { r.runOperation(operationRandom, group) })
			}
		}
	})
	return r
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

// Abort ends the workload without the final reads.
func (r *Recorder) Abort() {
	r.stop()
	r.operations.Wait()
}

func (r *Recorder) runOperation(random *rand.Rand, group int) {
	switch percentile := random.IntN(100); {
	case percentile < 35:
		r.writeNewBatch(random, group)
	case percentile < 45:
		r.resendEarlierBatch(random)
	default:
		read := Read{Group: group, IsFollower: random.IntN(3) == 0}
		read.Kind = []ReadKind{ReadCells, ReadCells, ReadCells, ReadCells, ReadLedger, ReadLedger, ReadLatest, ReadCounts}[random.IntN(8)]
		if read.Kind == ReadLedger && random.IntN(50) > 0 {
			r.mutex.Lock()
			read.FirstBatch = max(0, len(r.history.Batches)-1000)
			r.mutex.Unlock()
		}
		r.callNode(random, []Part{{Group: group}}, false, func(url string) { read.URL = url; r.recordRead(read) })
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
		batch = &Batch{Parts: batch.Parts, ID: batch.ID, ReusesID: true}
		r.addBatch(batch, false)
	}
	r.sendBatch(random, batch)
	r.readCells(random, batch.Parts[0].Group)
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

// callNode passes a random node to call, unless each has a full lane for one of the parts' groups.
func (r *Recorder) callNode(random *rand.Rand, parts []Part, isWrite bool, call func(url string)) bool {
	addRequests := func(url string, count int) {
		for _, part := range parts {
			r.requestCounts[lane{url, part.Group, isWrite}] += count
		}
	}
	r.mutex.Lock()
	candidates := slices.DeleteFunc(slices.Clone(r.urls), func(url string) bool {
		return slices.ContainsFunc(parts, func(part Part) bool { return r.requestCounts[lane{url, part.Group, isWrite}] >= maxLaneRequests })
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
	request := apiclient.WriteRequest{Body: encodeBatch(r.history.Seed, batch), BatchID: batch.ID, UseGzip: random.IntN(8) == 0}
	isSent = r.callNode(random, batch.Parts, true, func(url string) {
		write = Write{Interval: Interval{Call: r.Now()}, URL: url, Batch: batch.Number}
		write.Result = r.client.Write(url, request)
		write.Return = r.Now()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.history.Writes = append(r.history.Writes, write)
	})
	return write, isSent
}

func (r *Recorder) readCells(random *rand.Rand, group int) {
	r.callNode(random, []Part{{Group: group}}, false, func(url string) { r.recordRead(Read{URL: url, Kind: ReadCells, Group: group}) })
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

// Finish ends the workload. Then, for up to timeout, it waits until each group
// accepts a write and every node returns the same data for it, and marks those
// reads as final. All faults must have ended.
func (r *Recorder) Finish(timeout time.Duration) *History {
	r.Abort()
	deadline := time.Now().Add(timeout)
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
	return a.hasAnswer() && b.hasAnswer() && a.Cells == b.Cells && slices.Equal(a.Batches, b.Batches)
}
