package replica

import (
	"testing"
)

func TestEntriesInFlightFitASlowLink(t *testing.T) {
	const linkBytes = 256_000 / 8 * int(maxCongestionTicks/ticksPerSecond)
	m := newHostMesh(t, func(options *HostOptions) { options.MemoryBytes = 256 << 20 })
	m.disconnectNode(followerNode)
	m.writeRandomStrings(2 * linkBytes)
	if sentBytes := m.countHeldBytes(meshLink{leaderNode, followerNode}); sentBytes > linkBytes {
		t.Errorf("the leader has sent %d bytes without an acknowledgment, expected at most %d", sentBytes, linkBytes)
	}
}

func (m *hostMesh) countHeldBytes(link meshLink) (sizeBytes int) {
	for _, frame := range m.heldFrames[link] {
		sizeBytes += len(frame)
	}
	return sizeBytes
}

func TestBacklogOfEntriesFillsALinkOfAnyRate(t *testing.T) {
	for _, bitsPerSecond := range []int{256_000, 2_000_000, 100_000_000} {
		const backlogBytes = 3 << 20
		m := newHostMesh(t, func(options *HostOptions) {
			options.MemoryBytes, options.CatchUp, options.EntryRetentionBytes = 256<<20, CatchUpEntries, 64<<20
		})
		link := meshLink{leaderNode, followerNode}
		m.heldFrames[link] = nil
		for timestamp := range int64(backlogBytes / randomStringBytes) {
			m.startCommand(originNode, encodeRandomString(timestamp))
		}
		bytesPerTick := bitsPerSecond / 8 / int(ticksPerSecond)
		creditBytes, peakBytes := 0, 0
		for range backlogBytes / bytesPerTick * 10 / 7 {
			if creditBytes += bytesPerTick; len(m.heldFrames[link]) == 0 {
				creditBytes = bytesPerTick
			}
			for frames := m.heldFrames[link]; len(frames) > 0 && len(frames[0]) <= creditBytes; frames = m.heldFrames[link] {
				creditBytes -= len(frames[0])
				m.heldFrames[link] = frames[1:]
				m.deliverFrames(link, frames[0])
			}
			m.nodes[followerNode].HandleProgress(leaderNode)
			m.runTicks(1)
			peakBytes = max(peakBytes, m.countHeldBytes(link))
		}
		if actual := m.nodes[followerNode].counters.ReceivedEntryBytes; actual < backlogBytes {
			t.Errorf("%d bit/s: the follower has received %d bytes, expected %d", bitsPerSecond, actual, backlogBytes)
		}
		if limitBytes := 8 * bitsPerSecond / 8; peakBytes > limitBytes {
			t.Errorf("%d bit/s: %d bytes were in transit, expected at most %d", bitsPerSecond, peakBytes, limitBytes)
		}
	}
}

func TestLostReceiptStopsNoReplication(t *testing.T) {
	m := newHostMesh(t, func(options *HostOptions) { options.MemoryBytes = 256 << 20 })
	m.heldFrames[meshLink{followerNode, leaderNode}] = nil
	m.writeRandomStrings(2 * int(linkPacing.MinBytes))
	clear(m.heldFrames)
	m.runTicks(int(2 * receiptRetryTicks))
	if actual, expected := m.nodes[followerNode].counters.ReceivedEntryBytes, 2*linkPacing.MinBytes; actual < expected {
		t.Errorf("the follower has received %d bytes, expected %d", actual, expected)
	}
}
