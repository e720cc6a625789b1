package objectstore

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"
)

const (
	// probeInterval is the least time between two probes for one failure, and the longest time for which a read waits for a probe.
	probeInterval = 500 * time.Millisecond
	// failureLifetime is how long a failure lasts after the last read that it has refused. It is long, since a read that finds the failure
	// again waits for its whole timeout, while a failure that has ended costs one probe.
	failureLifetime = 10 * time.Minute
)

// breaker fails reads quickly while their store is down or their object is unreadable, so that waiting queries do not take the slots of
// those that need no object. A refused read starts a probe of its object. The probe outlives that read, since the failure of a query
// cancels all of its reads.
type breaker struct {
	// allowsOverlap lets a probe start while an earlier one hangs.
	allowsOverlap bool

	mutex        sync.Mutex
	successCount uint64
	// outage is nil while the store is up. It is down if it has answered no read during the first failure of an object.
	outage *failure
	// objects holds the failures by URL. During an outage these objects share the probes of repeatedOutage, so that an object that is
	// unreadable by itself never delays the probe of another.
	objects        map[string]*failure
	repeatedOutage failure
}

// failure refuses reads until a probe succeeds, or it expires.
type failure struct {
	cause      error
	expiryTime time.Time
	probeTime  time.Time     // The start of the last probe.
	probeDone  chan struct{} // Nil unless that probe is running.
	// followsOutage is set for an object that first failed during an outage. Its failure ends with that.
	followsOutage bool
	// isPolled is set if that probe has closely followed another, so that the failure is known to be recent.
	isPolled bool
}

func (f *failure) isActive() bool { return f != nil && time.Now().Before(f.expiryTime) }

// admit returns an error, or the successCount that the caller passes to finish. runProbe returns nil if the store has answered for url.
func (b *breaker) admit(ctx context.Context, url string, runProbe func() error) (successCount uint64, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	refusing := b.objects[url]
	if !refusing.isActive() {
		if refusing = b.outage; !refusing.isActive() {
			return b.successCount, nil
		}
	}
	// A waiting read holds its query's buffers, so only one waits for a failure that is known to be recent.
	if probed, isNewProbe := b.startProbeLocked(refusing, url, runProbe); probed.probeDone != nil && (isNewProbe || !probed.isPolled) {
		done, timeout := probed.probeDone, time.After(time.Until(probed.probeTime.Add(probeInterval)))
		b.mutex.Unlock()
		select {
		case <-done:
		case <-timeout:
		case <-ctx.Done():
		}
		b.mutex.Lock()
	}
	return b.successCount, b.checkLocked(url)
}

func (b *breaker) checkLocked(url string) error {
	if b.outage.isActive() {
		return fmt.Errorf("the object store is not answering: %s", b.outage.cause.Error())
	}
	if object := b.objects[url]; object.isActive() {
		return fmt.Errorf("the object store is not answering for this object: %s", object.cause.Error())
	}
	return nil
}

// startProbeLocked starts a probe if one is due, and returns the failure that it belongs to.
func (b *breaker) startProbeLocked(probed *failure, url string, runProbe func() error) (_ *failure, isNewProbe bool) {
	now := time.Now()
	probed.expiryTime = now.Add(failureLifetime)
	if probed != b.outage && b.outage.isActive() {
		probed = &b.repeatedOutage
	}
	if now.Sub(probed.probeTime) < probeInterval || probed.probeDone != nil && !b.allowsOverlap {
		return probed, false
	}
	done, successCount := make(chan struct{}), b.successCount
	probed.isPolled = now.Sub(probed.probeTime) < 2*probeInterval
	probed.probeTime, probed.probeDone = now, done
	go func() {
		defer close(done)
		err := runProbe()
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if probed.probeDone == done {
			probed.probeDone = nil
		}
		if err == nil || b.successCount == successCount { // The failure of a probe that a success has overtaken is out of date.
			b.recordLocked(url, successCount, err)
		}
	}()
	return probed, true
}

// finish records the result of an admitted read that was not canceled. It takes nil if the store has answered.
func (b *breaker) finish(url string, successCount uint64, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.recordLocked(url, successCount, err)
}

func (b *breaker) recordLocked(url string, successCount uint64, err error) {
	if err == nil {
		if b.outage != nil {
			maps.DeleteFunc(b.objects, func(_ string, object *failure) bool { return object.followsOutage })
		}
		delete(b.objects, url)
		b.successCount, b.outage = b.successCount+1, nil
		return
	}
	maps.DeleteFunc(b.objects, func(_ string, object *failure) bool { return !object.isActive() })
	if b.objects[url] != nil {
		return
	}
	expiryTime := time.Now().Add(failureLifetime)
	if b.objects == nil {
		b.objects = map[string]*failure{}
	}
	b.objects[url] = &failure{cause: err, expiryTime: expiryTime, followsOutage: b.outage.isActive()}
	if b.successCount == successCount && !b.outage.isActive() {
		b.outage = &failure{cause: err, expiryTime: expiryTime}
	}
}
