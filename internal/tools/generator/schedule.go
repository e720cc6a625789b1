package generator

import "container/heap"

// Slot identifies one batch.
type Slot struct {
	Gateway *Gateway
	Tick    int64
}

// DueTime returns the data time, in Unix nanoseconds, at which the batch of a
// live gateway is complete. For backfill gateways it only orders the batches.
func (s Slot) DueTime() int64 {
	return s.Gateway.Origin + (s.Tick+1)*int64(s.Gateway.Interval)
}

// Schedule enumerates the batches of some gateways by due time. It is not safe for concurrent use.
type Schedule struct{ slots slotHeap }

// NewSchedule returns a schedule that starts at tick 0 of each gateway.
func NewSchedule(gateways []*Gateway) *Schedule {
	schedule := &Schedule{}
	for _, gateway := range gateways {
		heap.Push(&schedule.slots, Slot{Gateway: gateway})
	}
	return schedule
}

// Next returns the next batch. It returns false after the last one, which exists only without live gateways.
func (s *Schedule) Next() (Slot, bool) {
	if len(s.slots) == 0 {
		return Slot{}, false
	}
	slot := s.slots[0]
	s.slots[0].Tick++
	if s.slots[0].Tick == slot.Gateway.TickCount {
		heap.Pop(&s.slots)
	} else {
		heap.Fix(&s.slots, 0)
	}
	return slot, true
}

type slotHeap []Slot

func (h slotHeap) Len() int           { return len(h) }
func (h slotHeap) Less(i, j int) bool { return h[i].DueTime() < h[j].DueTime() }
func (h slotHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *slotHeap) Push(slot any)     { *h = append(*h, slot.(Slot)) }

func (h *slotHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
