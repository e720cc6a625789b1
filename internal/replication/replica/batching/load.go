package batching

import "time"

const (
	// Holding saves a node one sync and its frames for each write of a period after the first. It is worth its delay
	// from minSharedWrites of them in a sample of loadPeriods periods, or 200 writes a second: journal/batching.md.
	loadPeriods     = 10
	minSharedWrites = 40
	// The writes of a spike overlap, and share commits without being held. So a period counts for at most maxPeriodSharedWrites.
	maxPeriodSharedWrites = 14
	// recentIDCount is far above the writes of a period at that rate. A collision counts a write twice.
	recentIDCount = 256
)

// loadMeter counts the writes that pass a node, from its own clients or from peers. Unlike the number of syncs or
// frames, that does not depend on whether any node holds its writes, so the holding ends with the load that caused it.
type loadMeter struct {
	period time.Duration
	// recentIDs recognizes the further parts and copies of a write.
	recentIDs [recentIDCount]uint64
	// newCount is the number of writes since the last update.
	newCount int

	periodEnd, sampleEnd               time.Duration
	periodWriteCount, sharedWriteCount int
	// isBusy is the result of the previous sample.
	isBusy bool
}

func (m *loadMeter) recordWrite(id uint64) {
	if recent := &m.recentIDs[id%recentIDCount]; *recent != id {
		*recent = id
		m.newCount++
	}
}

// update assigns the new writes to the period of now, and reports whether a sample has ended.
func (m *loadMeter) update(now time.Duration) (isNewSample bool) {
	if m.period == 0 {
		return false
	}
	if now >= m.periodEnd {
		m.sharedWriteCount += min(max(m.periodWriteCount-1, 0), maxPeriodSharedWrites)
		m.periodEnd = findNextMultiple(now, m.period)
		m.periodWriteCount = 0
	}
	m.periodWriteCount += m.newCount
	m.newCount = 0
	if now < m.sampleEnd {
		return false
	}
	sampleLength := loadPeriods * m.period
	m.isBusy = m.sharedWriteCount >= minSharedWrites && now < m.sampleEnd+sampleLength // Otherwise a whole sample had no event.
	m.sampleEnd = findNextMultiple(now, sampleLength)
	m.sharedWriteCount = 0
	return true
}
