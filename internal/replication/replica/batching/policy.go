package batching

import "time"

const (
	// Clients that wait for each answer send nothing more while their writes are held, so hardly any write
	// arrives in the last quarter of a period. Such a late arrival adds lateCredit, and any other takes one.
	lateCredit    = 8
	initialCredit = 4
	// provenCredit ends a trial. While the load lasts, credit grows to maxCredit, which outlasts 400 ms of delayed polls.
	provenCredit = 48
	maxCredit    = 4 * provenCredit
	// One stall of the clients or of a commit affects all writes of a period, so a period takes at most maxPeriodCredit.
	// It adds up to maxPeriodGain, or independent clients whose bursts miss every other last quarter would fail their trials.
	maxPeriodCredit = 12
	maxPeriodGain   = 2 * maxPeriodCredit
	// Arrivals may be evenly spaced, and then miss the last quarter of one or two periods.
	minTrialPeriods = 3
	// A trial ends after one period if that has cut the arrivals by throttlingFactor, from at least minThrottledArrivals.
	// With a mean of four, that would happen to one in eleven periods of independent arrivals.
	throttlingFactor     = 3
	minThrottledArrivals = 8
	// Without credit, holding is suspended. Each trial afterwards stalls such clients, so the suspension doubles.
	minSuspensionPeriods = 20
	maxSuspensionPeriods = 160
)

// holdPolicy decides whether writes are held for the whole batch delay. That gains only on a busy node under open-loop load.
type holdPolicy struct {
	period time.Duration
	load   loadMeter
	// arrivalCount is the number of this node's own writes in the load sample, and lastArrivalCount that of the previous one.
	arrivalCount, lastArrivalCount int

	// periodCredit is the change since the last aligned release.
	credit, periodCredit int
	// heldPeriodCount counts the aligned releases since the start of the trial.
	heldPeriodCount int
	// lastRelease is the phase from which an arrival's lateness is measured.
	lastRelease                time.Duration
	suspension, suspendedUntil time.Duration
}

func newHoldPolicy(period time.Duration) holdPolicy {
	return holdPolicy{period: period, load: loadMeter{period: period}, credit: initialCredit}
}

func (p *holdPolicy) updateLoad(now time.Duration) {
	isNewSample := p.load.update(now)
	if isNewSample {
		p.lastArrivalCount = p.arrivalCount
		p.arrivalCount = 0
	}
	if !p.load.isBusy {
		p.credit = min(p.credit, provenCredit)
	}
}

func (p *holdPolicy) startTrial() {
	p.credit = initialCredit
	p.periodCredit = 0
	p.heldPeriodCount = 0
	p.lastRelease = 0
}

func (p *holdPolicy) isActive(now time.Duration) bool {
	return p.load.isBusy && now >= p.suspendedUntil
}

// recordArrival reports whether a write that arrives now is held.
func (p *holdPolicy) recordArrival(now time.Duration) bool {
	p.updateLoad(now)
	p.arrivalCount++
	if !p.isActive(now) {
		return false
	}
	if (now-p.lastRelease)%p.period >= p.period*3/4 {
		p.periodCredit += lateCredit
	} else {
		p.periodCredit--
	}
	return true
}

// recordAlignedRelease ends a period in which writeCount writes were held.
func (p *holdPolicy) recordAlignedRelease(now time.Duration, writeCount int) {
	expectedCount := p.lastArrivalCount / loadPeriods
	isThrottling := p.heldPeriodCount == 0 && p.periodCredit < 0 && expectedCount >= max(minThrottledArrivals, throttlingFactor*writeCount)
	p.lastRelease = now
	p.heldPeriodCount++
	p.credit += min(max(p.periodCredit, -maxPeriodCredit), maxPeriodGain)
	p.periodCredit = 0
	switch {
	case isThrottling:
		p.suspend(now, maxSuspensionPeriods*p.period)
	case p.credit >= provenCredit:
		p.credit = min(p.credit, maxCredit)
		p.suspension = 0
	case p.credit <= 0 && p.heldPeriodCount >= minTrialPeriods:
		p.suspend(now, min(max(2*p.suspension, minSuspensionPeriods*p.period), maxSuspensionPeriods*p.period))
	}
}

func (p *holdPolicy) suspend(now, suspension time.Duration) {
	p.suspension = suspension
	// The trials of all nodes coincide, and each starts with a whole period.
	// The additional period keeps them from meeting the same phase of a periodic load each time.
	p.suspendedUntil = findNextMultiple(now+suspension/2, suspension+p.period)
	p.startTrial()
}
