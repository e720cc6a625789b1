package generator

import "math"

// driver names a physical quantity that several sensors of a turbine follow.
type driver uint8

const (
	driverNone        driver = iota
	driverWind               // Meters per second.
	driverLoad               // Share of the rated power, 0 to 1.
	driverRotation           // Share of the rated rotor speed, 0 to 1.
	driverPitch              // Degrees; 0 below the rated wind speed.
	driverAmbient            // Degrees Celsius.
	driverTemperature        // Degrees Celsius of a loaded component.
	driverDirection          // Degrees, 0 to 360.
	driverYaw                // driverDirection, updated every few minutes.
	driverCount
)

// conditions holds the value of each driver for one turbine and instant.
type conditions [driverCount]float64

// compute sets the drivers from weather that a farm shares and gusts that it does not.
func (c *conditions) compute(turbine *Turbine, milliseconds int64) {
	const ratedWind, cutInWind, yawShift = 12.0, 3.0, 18
	weather := 7.5 + 4*interpolateNoise(turbine.farmKey, milliseconds, 27) + 2*interpolateNoise(turbine.farmKey, milliseconds, 23)
	wind := weather * (1 + 0.12*interpolateNoise(turbine.key, milliseconds, 18) + 0.06*interpolateNoise(turbine.key, milliseconds, 15))
	season := math.Abs(float64(milliseconds%31557600000)/31557600000 - 0.5)
	ambient := 21 - 40*season + 5*interpolateNoise(turbine.farmKey, milliseconds, 25)
	c[driverWind] = wind
	c[driverLoad] = min(1, max(0, (wind*wind*wind-cutInWind*cutInWind*cutInWind)/(ratedWind*ratedWind*ratedWind)))
	c[driverRotation] = min(1, wind/(ratedWind-2))
	c[driverPitch] = 3 * max(0, wind-ratedWind)
	c[driverAmbient] = ambient
	c[driverTemperature] = 0.5*ambient + 2.5*weather + interpolateNoise(turbine.key, milliseconds, 20)
	c[driverDirection] = 180 + 160*interpolateNoise(turbine.farmKey, milliseconds, 26)
	c[driverYaw] = 180 + 160*interpolateNoise(turbine.farmKey, (milliseconds+int64(turbine.key>>46))>>yawShift<<yawShift, 26)
}

// process selects how a sensor's values evolve.
type process uint8

const (
	processAnalog      process = iota // offset + gain*driver + random walk + white noise.
	processCounter                    // Never decreases; grows by gain per second.
	processState                      // Usually offset; otherwise one of gain other codes.
	processOscillation                // Two sinusoids of amplitude gain, plus white noise.
	processQuality                    // An OPC UA status string.
)

// format selects how a gateway prints a number.
type format uint8

const (
	formatDecimal        format = iota // 6.47
	formatInteger                      // 647i
	formatBoolean                      // true
	formatFloat32                      // 6.46999979019165: the decimal, stored in a float32.
	formatFloat32Raw                   // 6.472318649291992: never rounded to the sensor's resolution.
	formatFloat32Rounded               // 6.4699998: formatFloat32, printed with 8 significant digits.
)

// Sensor describes one field of a turbine model.
type Sensor struct {
	Name  string // The field key.
	Index int    // The position in Turbine.Sensors.

	prefix       string // ",Name=", as in line protocol.
	nodeID       string // The value of the tag "id" in the narrow profile.
	escapedID    string
	offset, gain float64
	noise        float64 // Standard deviation of the white noise, in units of 10^-scale.
	process      process
	driver       driver
	format       format
	scale        uint8
	stepBits     uint8 // See computeWalk.
}

// computeValue returns the reading with index sample of the series that key identifies.
// A nonzero adjustment, in units of the last digit, makes it a correction.
func (s *Sensor) computeValue(key, sample uint64, milliseconds int64, drivers *conditions, adjustment float64) Value {
	var units float64
	switch s.process {
	case processAnalog:
		calibration := 0.98 + 0.04*toUniform(key)
		units = (s.offset+s.gain*calibration*drivers[s.driver])*powersOfTen[s.scale] + s.noise*toNormal(hashIndex(key, sample))
		if s.stepBits > 0 {
			units += computeWalk(key, sample, s.stepBits)
		}
	case processCounter:
		const installationMilliseconds = 1.5e12
		rate := s.gain * powersOfTen[s.scale] * (0.5 + toUniform(key))
		// The slope of the noise term is below 1, so the sum never decreases.
		units = rate * (float64(milliseconds) - installationMilliseconds + 7000*interpolateNoise(key, milliseconds, 14)) / 1000
	case processState:
		units = s.offset
		if hash := hashIndex(key, (uint64(milliseconds)+key>>40)>>17); hash&7 == 0 {
			units += 1 + math.Floor(toUniform(hash)*s.gain)
		}
	case processOscillation:
		phase := 2 * math.Pi * float64(sample&0xffffff) * (0.02 + 0.2*toUniform(key))
		amplitude := s.gain * (0.3 + drivers[driverRotation]) * powersOfTen[s.scale]
		sine := math.Sin(phase)
		units = amplitude*sine*(1.9-1.2*sine*sine) + s.noise*toNormal(hashIndex(key, sample))
	case processQuality:
		if hashIndex(key, sample>>6)&255 == 0 {
			return Value{Kind: KindString, Bits: 1}
		}
		return Value{Kind: KindString}
	}
	return s.formatValue(units + adjustment)
}

// formatValue converts a measurement in units of 10^-scale to the sensor's format.
func (s *Sensor) formatValue(units float64) Value {
	mantissa := int64(math.Floor(units + 0.5))
	switch s.format {
	case formatDecimal:
		return Value{Kind: KindDecimal, Scale: s.scale, Bits: uint64(mantissa)}
	case formatInteger:
		return Value{Kind: KindInteger, Bits: uint64(mantissa)}
	case formatBoolean:
		return Value{Kind: KindBoolean, Bits: uint64(mantissa) & 1}
	case formatFloat32Raw:
		return Value{Kind: KindFloat, Bits: math.Float64bits(float64(float32(units / powersOfTen[s.scale])))}
	}
	single := float64(float32(float64(mantissa) / powersOfTen[s.scale]))
	if s.format == formatFloat32 {
		return Value{Kind: KindFloat, Bits: math.Float64bits(single)}
	}
	scale := uint8(8)
	for scale > 0 && math.Abs(single) >= powersOfTen[8-scale] {
		scale--
	}
	return Value{Kind: KindDecimal, Scale: scale, Bits: uint64(int64(math.Floor(single*powersOfTen[scale] + 0.5)))}
}
