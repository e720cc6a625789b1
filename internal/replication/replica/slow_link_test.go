package replica

import (
	"context"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// slowLinkEnvironment delays the completion of background work by the ticks that the replies of its calls need on a link.
type slowLinkEnvironment struct {
	Environment
	mesh *hostMesh
	// getRate returns the bits per second after receivedBytes.
	getRate                                func(receivedBytes int) int
	receivedBytes, callCount, timeoutCount int
	workDuration                           time.Duration
	// completions holds the delayed completions by tick.
	completions map[uint64][]func()
}

func (env *slowLinkEnvironment) Call(ctx context.Context, node topology.NodeID, request []byte) ([]byte, error) {
	reply, err := env.Environment.Call(ctx, node, request)
	env.callCount++
	duration := time.Duration(8*len(reply)) * time.Second / time.Duration(env.getRate(env.receivedBytes))
	if duration > transferTimeout {
		duration, reply, err = transferTimeout, nil, context.DeadlineExceeded
		env.timeoutCount++
	}
	env.receivedBytes += len(reply)
	env.workDuration += duration
	return reply, err
}

func (env *slowLinkEnvironment) Run(work, done func()) {
	var tickCount uint64
	env.Environment.Run(func() {
		env.workDuration = 0
		work()
		tickCount = uint64(env.workDuration / TickInterval)
	}, func() {
		if tickCount == 0 {
			done()
			return
		}
		tick := env.mesh.nodes[followerNode].now + tickCount
		env.completions[tick] = append(env.completions[tick], done)
	})
}

// catchUpOverLink lets followerNode download a segment of sizeBytes, and fails unless that takes at most timeout of simulated time.
func catchUpOverLink(t *testing.T, sizeBytes int, timeout time.Duration, getRate func(receivedBytes int) int) *slowLinkEnvironment {
	m := newHostMesh(t, func(options *HostOptions) { options.MemoryBytes = 256 << 20 })
	m.servesCalls = true
	m.disconnectNode(followerNode)
	m.writeSegment(sizeBytes)
	follower := m.nodes[followerNode]
	link := &slowLinkEnvironment{Environment: follower.env, mesh: m, getRate: getRate, completions: map[uint64][]func(){}}
	follower.env = link
	clear(m.heldFrames)
	for range timeout / TickInterval {
		m.queue = append(m.queue, link.completions[follower.now]...)
		delete(link.completions, follower.now)
		m.runTicks(1)
		if follower.counters.Installs > 0 {
			return link
		}
	}
	t.Fatalf("after %v the follower has received %d bytes with %d timeouts, and installed no segment", timeout, link.receivedBytes, link.timeoutCount)
	return nil
}

// 11 kbit/s is the share of one of maxUrgentDownloads in a link of 256 kbit/s.
func TestCatchUpUsesASlowLinkWithoutTimeouts(t *testing.T) {
	const sizeBytes = 1 << 20
	for _, bitsPerSecond := range []int{11_000, 256_000} {
		linkDuration := time.Duration(8*sizeBytes/bitsPerSecond) * time.Second
		link := catchUpOverLink(t, sizeBytes, linkDuration*10/7, func(int) int { return bitsPerSecond })
		if link.timeoutCount > 0 {
			t.Errorf("%d calls have timed out at %d bit/s, expected none", link.timeoutCount, bitsPerSecond)
		}
	}
}

func TestCatchUpKeepsItsBytesWhenTheLinkSlowsDown(t *testing.T) {
	const sizeBytes = 2 << 20
	link := catchUpOverLink(t, sizeBytes, 2*time.Minute, func(receivedBytes int) int {
		if receivedBytes < 500<<10 {
			return 1e9
		}
		return 256_000
	})
	if link.timeoutCount != 1 || link.receivedBytes > sizeBytes*11/10 {
		t.Errorf("received %d bytes with %d timeouts, expected about %d with 1", link.receivedBytes, link.timeoutCount, sizeBytes)
	}
}

func TestCatchUpReachesFullChunksOnAFastLink(t *testing.T) {
	const chunkCount, maxExtraCalls = 4, 6
	link := catchUpOverLink(t, chunkCount*transferChunkBytes, 5*time.Second, func(int) int { return 1e9 })
	if link.callCount > chunkCount+maxExtraCalls {
		t.Errorf("the download took %d calls, expected at most %d", link.callCount, chunkCount+maxExtraCalls)
	}
}
