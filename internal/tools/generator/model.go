package generator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// sampleGroup is a set of sensors that a turbine samples at the same instants.
type sampleGroup struct {
	period  time.Duration // A whole number of milliseconds.
	sensors []Sensor
}

// model describes what the turbines of one type measure and how they report it.
type model struct {
	name               string // The tag "model"; empty for none.
	sensors            []Sensor
	groups             []sampleGroup // They partition sensors.
	missingRate        uint64        // Probability, in 1/65536, that a reading is absent.
	jitterUnit         time.Duration // Resolution of the clock's jitter; 0 for an exact clock.
	oneFieldPerLine    bool
	hasPrometheusTypes bool
	quality            *Sensor // Not nil: each sensor is a source of its own, with this second field.
}

// newModel copies the sensors of groups into a model. It omits empty groups.
func newModel(groups ...sampleGroup) *model {
	m := &model{}
	for _, group := range groups {
		m.sensors = append(m.sensors, group.sensors...)
	}
	for index := range m.sensors {
		m.sensors[index].Index, m.sensors[index].prefix = index, ","+m.sensors[index].Name+"="
	}
	remaining := m.sensors
	for _, group := range groups {
		if count := len(group.sensors); count > 0 {
			m.groups = append(m.groups, sampleGroup{group.period, remaining[:count]})
			remaining = remaining[count:]
		}
	}
	return m
}

// computeRate returns the first-time readings per second of one turbine.
func (m *model) computeRate() float64 {
	var rate float64
	for _, group := range m.groups {
		rate += float64(len(group.sensors)) / group.period.Seconds()
	}
	present := 1 - float64(m.missingRate)/65536
	return rate * present * present // Single readings and outages; see isMissing.
}

const standardPeriod = 500 * time.Millisecond

func newStandardModel() *model {
	return newModel(sampleGroup{standardPeriod, standardSensors})
}

func newNarrowModel() *model {
	m := newStandardModel()
	m.jitterUnit = time.Millisecond
	m.quality = &Sensor{Name: QualityField, Index: -1, prefix: "," + QualityField + "=", process: processQuality}
	for index := range m.sensors {
		sensor := &m.sensors[index]
		sensor.nodeID, sensor.escapedID = fmt.Sprintf("ns=3;i=%d", 1001+index), fmt.Sprintf(`ns\=3;i\=%d`, 1001+index)
	}
	return m
}

// newIrregularModel returns model number index of the fleet profile.
func newIrregularModel(random *rand.Rand, index int) *model {
	sensors := drawSensors(random, 30+random.IntN(75), []string{"", "", "wtg_", "WTUR.", "Sys_"}[random.IntN(5)])
	if index%2 == 0 { // The controllers of these models hold most analog values in float32.
		floatFormat := []format{formatFloat32, formatFloat32Raw, formatFloat32, formatFloat32Raw, formatFloat32Rounded}[index/2%5]
		for i := range sensors {
			if sensors[i].process == processAnalog && random.IntN(100) < 70 {
				sensors[i].format = floatFormat
			}
		}
	}
	// Every layout averages about 2 readings per sensor and second.
	count := len(sensors)
	var groups []sampleGroup
	switch index % 3 {
	case 0:
		groups = []sampleGroup{{standardPeriod, sensors}}
	case 1:
		groups = []sampleGroup{
			{200 * time.Millisecond, sensors[:count*18/100]},
			{standardPeriod, sensors[count*18/100 : count*65/100]},
			{time.Second, sensors[count*65/100 : count*90/100]},
			{10 * time.Second, sensors[count*90/100:]},
		}
	default:
		groups = []sampleGroup{
			{250 * time.Millisecond, sensors[:count*42/100]},
			{time.Second, sensors[count*42/100 : count*80/100]},
			{5 * time.Second, sensors[count*80/100:]},
		}
	}
	for _, group := range groups {
		random.Shuffle(len(group.sensors), func(i, j int) { group.sensors[i], group.sensors[j] = group.sensors[j], group.sensors[i] })
	}
	m := newModel(groups...)
	m.name = fmt.Sprintf("m%02d", index)
	m.missingRate = []uint64{0, 200, 650, 2000}[random.IntN(4)]
	m.jitterUnit = []time.Duration{0, time.Millisecond, time.Millisecond, time.Microsecond}[random.IntN(4)]
	m.oneFieldPerLine = index == fleetModelCount-1
	return m
}

// drawSensors returns count variants of the standard sensors, in their order.
// All names but the first two get namePrefix.
func drawSensors(random *rand.Rand, count int, namePrefix string) []Sensor {
	const commonCount = 2
	optional := standardSensors[commonCount:]
	slots := random.Perm(2 * len(optional))[:count-commonCount]
	slices.Sort(slots)
	sensors := slices.Clone(standardSensors[:commonCount])
	for i, slot := range slots {
		sensor := optional[slot/2]
		sensor.Name = namePrefix + sensor.Name
		if i > 0 && slots[i-1]/2 == slot/2 {
			sensor.Name += "_aux"
		}
		switch {
		case sensor.process == processState && sensor.gain == 1:
			sensor.format = formatBoolean
		case sensor.process == processAnalog && random.IntN(4) == 0:
			sensor.scale++
			sensor.noise *= 5
		}
		sensors = append(sensors, sensor)
	}
	return sensors
}

// newVibrationModel returns a model with 300 to 3,000 channels at 20 to 50 Hz.
func newVibrationModel(random *rand.Rand, index int) *model {
	channels := make([]Sensor, 300+random.IntN(2701))
	for i := range channels {
		location := []string{"gearbox", "bearing", "blade", "tower", "generator"}[i*5/len(channels)]
		channels[i] = Sensor{
			Name: fmt.Sprintf("%s_accel_%04d", location, i), process: processOscillation,
			scale: uint8(3 + index%2), gain: 0.2 + 2*random.Float64(), noise: 30 + 300*random.Float64(),
		}
	}
	period := time.Duration([]int{20, 25, 40, 50}[random.IntN(4)]) * time.Millisecond
	m := newModel(sampleGroup{standardPeriod, standardSensors[:2]}, sampleGroup{period, channels})
	m.name = fmt.Sprintf("v%02d", index)
	return m
}
