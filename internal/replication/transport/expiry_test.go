package transport

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// A node whose certificate has expired thus keeps its leaderships, although no other node can open a connection to it.
func TestKnownIssueConnectionOutlivesItsCertificate(t *testing.T) {
	var offset atomic.Int64
	config := buildTLSConfig(t)
	config.Time = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	first, second := startPair(t, Config{TLS: config})
	sendUntilDelivered(t, first, second, 1)
	offset.Store(int64(2 * time.Hour))
	const lateNumber = 1 << 30
	first.Send(2, buildFrame(lateNumber, 0))
	var result error
	waitUntil(t, "the frame arrives, or the connection closes", func() bool {
		if numbers := second.copyNumbers(); numbers[len(numbers)-1] == lateNumber {
			result = errors.New("a frame has arrived after the expiry of its sender's certificate")
		}
		return result != nil || first.disconnectCount.Load() > 0
	})
	knownissue.ExpectFailure(t, result)
}
