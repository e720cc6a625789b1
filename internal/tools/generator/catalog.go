package generator

// PrimarySensor names a sensor that every turbine model has.
const PrimarySensor = "wind_speed"

// QualityField names the string field on each line of the narrow profile.
const QualityField = "Quality"

func defineAnalog(name string, scale uint8, offset, gain float64, source driver, stepBits uint8, noise float64) Sensor {
	return Sensor{Name: name, scale: scale, offset: offset, gain: gain, driver: source, stepBits: stepBits, noise: noise}
}

func defineTemperature(name string, offset, gain float64) Sensor {
	return defineAnalog(name, 1, offset, gain, driverTemperature, 0, 0.45)
}

func defineCounter(name string, scale uint8, ratePerSecond float64) Sensor {
	sensor := Sensor{Name: name, process: processCounter, scale: scale, gain: ratePerSecond}
	if scale == 0 {
		sensor.format = formatInteger
	}
	return sensor
}

func defineState(name string, usualCode, otherCodeCount float64) Sensor {
	return Sensor{Name: name, process: processState, format: formatInteger, offset: usualCode, gain: otherCodeCount}
}

// standardSensors are the 67 sensors of the tidy profile, from which the other
// profiles derive their models. They are ordered from fast to slow signals.
var standardSensors = []Sensor{
	defineAnalog(PrimarySensor, 2, 0, 1, driverWind, 4, 6),
	defineAnalog("power", 1, 0, 3000, driverLoad, 5, 12),
	defineAnalog("wind_speed_backup", 2, 0, 1, driverWind, 4, 6),
	defineAnalog("wind_direction", 1, 0, 1, driverDirection, 3, 6),
	defineAnalog("vane_angle", 1, 0, 0, driverNone, 3, 6),
	defineAnalog("reactive_power", 1, -20, 200, driverLoad, 3, 5),
	defineAnalog("apparent_power", 1, 25, 3020, driverLoad, 5, 12),
	defineAnalog("rotor_speed", 2, 0, 14, driverRotation, 2, 1),
	defineAnalog("generator_speed", 1, 0, 1600, driverRotation, 4, 4),
	defineAnalog("generator_torque", 2, 0.5, 18, driverLoad, 3, 2),
	defineAnalog("grid_current_l1", 1, 15, 2500, driverLoad, 4, 8),
	defineAnalog("grid_current_l2", 1, 15, 2500, driverLoad, 4, 8),
	defineAnalog("grid_current_l3", 1, 15, 2500, driverLoad, 4, 8),
	defineAnalog("grid_voltage_l1", 1, 688, 6, driverLoad, 2, 2),
	defineAnalog("grid_voltage_l2", 1, 689, 6, driverLoad, 2, 2),
	defineAnalog("grid_voltage_l3", 1, 688, 6, driverLoad, 2, 2),
	defineAnalog("grid_frequency", 2, 50, 0, driverNone, 1, 0.4),
	defineAnalog("power_factor", 3, 0.95, 0.02, driverLoad, 1, 1),
	defineAnalog("dc_link_voltage", 1, 1100, 5, driverLoad, 0, 4),
	defineAnalog("tower_accel_x", 3, 0, 0, driverNone, 3, 10),
	defineAnalog("tower_accel_y", 3, 0, 0, driverNone, 3, 10),
	defineAnalog("drivetrain_accel", 3, 0.2, 0.2, driverRotation, 0, 8),
	defineAnalog("blade_load_a", 0, 900, 3000, driverLoad, 4, 8),
	defineAnalog("blade_load_b", 0, 900, 3000, driverLoad, 4, 8),
	defineAnalog("blade_load_c", 0, 900, 3000, driverLoad, 4, 8),
	defineAnalog("pitch_angle_a", 2, -1, 1, driverPitch, 0, 0.2),
	defineAnalog("pitch_angle_b", 2, -1, 1, driverPitch, 0, 0.2),
	defineAnalog("pitch_angle_c", 2, -1, 1, driverPitch, 0, 0.2),
	defineAnalog("pitch_current_a", 1, 6, 4, driverLoad, 1, 2),
	defineAnalog("pitch_current_b", 1, 6, 4, driverLoad, 1, 2),
	defineAnalog("pitch_current_c", 1, 6, 4, driverLoad, 1, 2),
	defineAnalog("hydraulic_press", 1, 180, 8, driverLoad, 2, 1),
	defineAnalog("gear_oil_press", 2, 1.5, 2, driverRotation, 1, 1),
	defineAnalog("coolant_press", 2, 2.1, 0.01, driverTemperature, 0, 1),
	defineAnalog("coolant_flow", 1, 90, 30, driverLoad, 1, 1.5),
	defineAnalog("yaw_position", 1, 0, 1, driverYaw, 0, 0),
	defineAnalog("cable_twist", 1, -180, 1, driverYaw, 0, 0),
	defineAnalog("power_setpoint", 0, 3000, 0, driverNone, 0, 0),
	defineCounter("energy_produced", 1, 0.3),
	defineState("operating_state", 4, 5),
	defineState("alarm_code", 0, 900),
	defineState("yaw_state", 0, 2),
	defineState("brake_engaged", 0, 1),
	defineState("grid_connected", 1, 1),
	defineState("curtailed", 0, 1),
	defineTemperature("gear_oil_temp", 35, 1),
	defineTemperature("gear_bearing_temp", 40, 1.2),
	defineTemperature("main_bearing_temp", 15, 0.8),
	defineTemperature("gen_bearing_temp_1", 25, 1.1),
	defineTemperature("gen_bearing_temp_2", 22, 1.1),
	defineTemperature("stator_temp_u", 30, 2),
	defineTemperature("stator_temp_v", 30, 2),
	defineTemperature("stator_temp_w", 30, 2),
	defineTemperature("converter_temp", 20, 0.9),
	defineTemperature("transformer_temp", 28, 1.5),
	defineTemperature("coolant_temp", 18, 0.7),
	defineTemperature("nacelle_temp", 8, 0.7),
	defineTemperature("hub_temp", 7, 0.5),
	defineTemperature("cabinet_temp", 16, 0.5),
	defineAnalog("ambient_temp", 1, 0, 1, driverAmbient, 0, 0.45),
	defineAnalog("humidity", 1, 85, -1.5, driverAmbient, 1, 0.5),
	defineAnalog("air_pressure", 1, 1020, -0.8, driverAmbient, 0, 0.5),
	defineAnalog("battery_voltage", 2, 24.2, 0, driverNone, 0, 1),
	defineCounter("energy_consumed", 1, 0.002),
	defineCounter("operating_seconds", 0, 0.6),
	defineCounter("rotor_revolutions", 0, 0.17),
	defineCounter("yaw_starts", 0, 0.002),
}
