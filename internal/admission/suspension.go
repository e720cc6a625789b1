package admission

import "slices"

// Suspend frees slot, if it holds one of r, while its request waits for something that no limit on r would speed up.
// That wait counts neither as the holder's latency nor toward its lease. Any goroutine may call it.
//
// Unless resume is nil, it makes the slot held again, or does nothing after a Release. It never
// waits, so the holders may then exceed the limit, which delays the next grant.
func (r *Resource) Suspend(slot *Slot) (resume func()) {
	q := r.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if slot.state != stateHeld || slot.lane.resource != r {
		return nil
	}
	l, now := slot.lane, q.readClock()
	elapsed := now - slot.since
	l.removeHolder(slot)
	slot.state = stateSuspended
	q.dispatch(now)
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if slot.state != stateSuspended {
			return
		}
		slot.state, slot.since = stateHeld, q.readClock()-elapsed
		index := len(l.holders)
		for index > 0 && l.holders[index-1].since > slot.since {
			index--
		}
		l.holders = slices.Insert(l.holders, index, slot)
		l.heldCount.Add(1)
		l.heldBytes.Add(slot.SizeBytes)
	}
}
