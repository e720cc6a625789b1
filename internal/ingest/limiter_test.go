package ingest

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// queueModel is a first-in, first-out server behind a commitLimiter, in steps of 1 ms.
type queueModel struct {
	limiter     *commitLimiter
	now         time.Time
	submittedAt []time.Time
}

const modelRequestBytes = 10 << 10

// run offers and serves the given numbers of requests per step.
func (m *queueModel) run(duration time.Duration, offeredCount, servedCount int) (committed, refused int, maxLatency time.Duration) {
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(time.Millisecond) {
		for range offeredCount {
			if m.limiter.admitRequest(false) != nil {
				refused++
				continue
			}
			m.limiter.pendingBytes.Add(modelRequestBytes)
			m.submittedAt = append(m.submittedAt, m.now)
		}
		for range min(servedCount, len(m.submittedAt)) {
			latency := m.now.Sub(m.submittedAt[0])
			m.submittedAt = m.submittedAt[1:]
			m.limiter.pendingBytes.Add(-modelRequestBytes)
			m.limiter.recordCommit(m.now, latency)
			committed, maxLatency = committed+1, max(maxLatency, latency)
		}
	}
	return committed, refused, maxLatency
}

func TestLimiterRefusesOverloadButNotElections(t *testing.T) {
	model := queueModel{limiter: newCommitLimiter(1), now: time.Unix(1000, 0)}
	requireElectionWithoutRefusals := func() {
		t.Helper()
		model.run(10*time.Second, 1, 2)
		_, refusedDuring, _ := model.run(1500*time.Millisecond, 1, 0)
		if _, refusedAfter, _ := model.run(5*time.Second, 1, 3); refusedDuring+refusedAfter > 0 {
			t.Fatalf("%d requests were refused during an election and %d after it", refusedDuring, refusedAfter)
		}
	}
	requireElectionWithoutRefusals()
	if _, _, maxLatency := model.run(5*time.Second, 6, 2); maxLatency > 6*targetDelay {
		t.Fatalf("latency reached %v at the start of an overload", maxLatency)
	}
	if committed, refused, maxLatency := model.run(10*time.Second, 6, 2); committed != 20000 || refused == 0 || maxLatency > 2*targetDelay {
		t.Fatalf("in overload %d requests committed within %v and %d were refused, expected 20000 within %v", committed, maxLatency, refused, 2*targetDelay)
	}
	requireElectionWithoutRefusals()
}

func TestSchedulerDelaySetsALimitWithoutCommits(t *testing.T) {
	limiter := newCommitLimiter(1)
	limiter.pendingBytes.Store(4 * minLimitBytesPerProcessor)
	if limiter.recordSchedulerDelay(maxSchedulerDelay); limiter.admitRequest(true) != nil {
		t.Fatal("a request was refused without saturation")
	}
	limiter.recordSchedulerDelay(2 * maxSchedulerDelay)
	requireClass(t, limiter.admitRequest(false), Rejected)
	limiter.pendingBytes.Store(minLimitBytesPerProcessor)
	requireClass(t, limiter.admitRequest(true), Rejected)
	if err := limiter.admitRequest(false); err != nil {
		t.Fatal(err)
	}
}

func TestRequestsWaitOnlyAtTheStartOfAnOverloadByNamedRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, _ := newResolvingWriter()
		limiter := writer.admission.commits
		limiter.limitBytes.Store(minLimitBytesPerProcessor)
		// writeDuringOverload sends concurrent requests while the limit is reached for overloadDuration.
		writeDuringOverload := func(overloadDuration, expectedDelay time.Duration, expectRefusal bool) {
			t.Helper()
			limiter.pendingBytes.Add(noLimit)
			var requests sync.WaitGroup
			for range 4 {
				requests.Go(func() {
					start, err := time.Now(), writer.WriteLines(newRequest("invalid"))
					failure, _ := errors.AsType[*Error](err)
					if delay := time.Since(start); (failure.Class == Rejected) != expectRefusal || (delay-expectedDelay).Abs() > 10*admissionPollInterval {
						t.Errorf("answer after %v: %v; expected refusal %t after %v", delay, err, expectRefusal, expectedDelay)
					}
				})
			}
			time.Sleep(overloadDuration)
			limiter.pendingBytes.Add(-noLimit)
			requests.Wait()
			requireNoMemoryHeld(t, writer)
		}
		writeDuringOverload(time.Second, 0, true)
		time.Sleep(limitLifetime)
		limiter.pendingNamedBytes.Store(noLimit / 2)
		writeDuringOverload(time.Second, time.Second, false)
		writeDuringOverload(transientDuration, requestTimeout-minCommitTime, true)
		writeDuringOverload(time.Second, 0, true)
		time.Sleep(limitLifetime)
		writeDuringOverload(time.Second, time.Second, false)
	})
}
