package importer

import (
	"math"
	"math/rand/v2"
	"strconv"
)

// maxContinuitySteps bounds the memory and the time of one continuity.
const maxContinuitySteps = 1 << 12

// continuity tests whether the integers of a column are a measured signal. Such a value is closer to
// its predecessor than to a random earlier one, whereas the distance of two identifiers means nothing.
type continuity struct {
	random       rand.PCG // Its zero state makes the result deterministic.
	numbers      []float64
	lastBySeries map[int]float64
	// The counts of the cells that differ from the previous one of their series.
	stepCount, riseCount, regularCount, closerCount, fartherCount int
}

func (c *continuity) addCell(text []byte, series *seriesProgress) {
	if c.stepCount == maxContinuitySteps || !isDigits(text[:min(len(text), 1)]) {
		return
	}
	number, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		return
	}
	previous, found := c.lastBySeries[series.index]
	c.lastBySeries[series.index] = number
	if !found || number == previous {
		return
	}
	c.stepCount++
	if number > previous {
		c.riseCount++
	}
	if series.isRegular {
		c.regularCount++
	}
	c.numbers = append(c.numbers, previous)
	step := math.Abs(number - previous)
	distance := math.Abs(number - c.numbers[c.random.Uint64()%uint64(len(c.numbers))])
	if step < distance {
		c.closerCount++
	} else if step > distance && distance > 0 {
		c.fartherCount++
	}
}

// isContinuous also requires a regular time axis and steps in both directions, because sources that report in the order of their numbers are close too.
func (c *continuity) isContinuous() bool {
	const minExcessCount = 16
	movesBothWays := 3*min(c.riseCount, c.stepCount-c.riseCount) >= c.stepCount
	return movesBothWays && 4*c.regularCount >= 3*c.stepCount && c.closerCount >= 2*c.fartherCount+minExcessCount
}
