package client

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// renewSelection trusts the URLs' last answers for maxSelectionAge. TestWriteAfterAPauseGoesToTheRestoredClusterThatTheURLNames waits that long.
func TestKnownIssueWriteJustAfterARestoreGoesToTheOldCluster(t *testing.T) {
	leader := startReusableAddress(t, nil)
	old, restored := newNamedCluster("old", "", leader), newNamedCluster("restored", "old")
	leader.setHandler(old)
	proxy := startReusableAddress(t, old)
	client, ctx := startClient(t, Config{URLs: []string{proxy.url}})
	writeUntilRouted(ctx, t, client, readings{}, leader)

	proxy.setHandler(restored)
	expected := readings{}
	requireNoError(t, client.Write(ctx, buildBatch(t, expected, 1, 2, 2)))
	var result error
	if actual := len(restored.engine.Readings()); actual != len(expected) {
		result = fmt.Errorf("the restored cluster has %d acknowledged readings, expected %d", actual, len(expected))
	}
	knownissue.AllowFailure(t, result) // On a stalled machine, the answers are too old.
}

// The silent attempt fills the initial upload window, and no result has enlarged that.
func TestKnownIssueLargeBatchWaitsBehindASilentOneOnANewLink(t *testing.T) {
	const smallBytes, largeBytes = 1000, 900_000
	runLinkTest(t, "silent connection", 1e9, func(test *linkTest) {
		test.link.intercept = func(ctx context.Context, body []byte) {
			if bytes.Contains(body, []byte("silent")) {
				<-ctx.Done()
			}
		}
		test.sendTurbineBatches("silent", 1, largeBytes)
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(test.Context(), 10*time.Second) // Each transfer takes under 10 ms.
		defer cancel()
		requireNoError(test, test.sendTurbineBatches("t1", 1, smallBytes)[0].Wait(ctx))
		knownissue.ExpectFailure(test, test.sendTurbineBatches("t2", 1, largeBytes)[0].Wait(ctx))
	})
}

// After a timeout, the next attempt gets the time of its size at 256 kbit/s on top of RequestTimeout.
func TestKnownIssueSecondSilentConnectionOutlastsRequestTimeout(t *testing.T) {
	runLinkTest(t, "two silent connections", 1e9, func(test *linkTest) {
		var attemptCount atomic.Int32
		test.link.intercept = func(ctx context.Context, body []byte) {
			if len(body) > 100_000 && attemptCount.Add(1) <= 2 {
				<-ctx.Done()
			}
		}
		receipt := test.sendTurbineBatches("t1", 1, 1<<20)[0]
		ctx, cancel := context.WithTimeout(test.Context(), 2*time.Minute+15*time.Second) // RequestTimeout is a minute.
		defer cancel()
		knownissue.ExpectFailure(test, receipt.Wait(ctx))
		test.requireDrain(time.Minute, 2)
	})
}
