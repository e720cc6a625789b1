package routing

// proposalTable assigns request IDs, and finds unfinished proposals by them. The low bits of an ID are its index in slots.
type proposalTable struct {
	slots  []*proposal // The length is a power of two, and at least twice count.
	count  int
	lastID uint64
}

func (t *proposalTable) locateSlot(requestID uint64) **proposal {
	return &t.slots[requestID&uint64(len(t.slots)-1)]
}

func (t *proposalTable) add(p *proposal) {
	t.count++
	if 2*t.count > len(t.slots) {
		previous := t.slots
		t.slots = make([]*proposal, max(2*len(previous), 2))
		for _, other := range previous {
			if other != nil {
				*t.locateSlot(other.attempt.RequestID) = other
			}
		}
	}
	t.lastID++
	for *t.locateSlot(t.lastID) != nil {
		t.lastID++
	}
	p.attempt.RequestID = t.lastID
	*t.locateSlot(t.lastID) = p
}

// find returns nil unless the proposal is unfinished.
func (t *proposalTable) find(requestID uint64) *proposal {
	if t.count > 0 {
		if p := *t.locateSlot(requestID); p != nil && p.attempt.RequestID == requestID {
			return p
		}
	}
	return nil
}

func (t *proposalTable) remove(p *proposal) {
	*t.locateSlot(p.attempt.RequestID) = nil
	t.count--
}
