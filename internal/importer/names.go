package importer

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// The vocabularies of column names, in lower case.
var (
	timeWords = strings.Fields("time timestamp date datetime stamp ts epoch unixtime day hour zeit zeitstempel zeitpunkt uhrzeit datum heure horodatage fecha hora tid tijd")
	// timeQualifiers may accompany a time word. Any other word makes a name like "run time".
	timeQualifiers = strings.Fields("and of utc gmt local unix iso s ms us ns sec seconds millis start begin end from to pc tm t")
	startWords     = strings.Fields("start begin from")
	sourceWords    = strings.Fields("turbine wtg wec farm park site plant device sensor station asset host location machine logger mast inverter gateway")
	// sharedSourceWords name a group of devices or a part of one, so the files of two devices may have the same value.
	sharedSourceWords = strings.Fields("farm park site plant location gateway sensor")
	// quantityWords name a measured value, its statistic or its unit.
	quantityWords = strings.Fields("power energy speed rpm temp temperature pressure humidity voltage current frequency torque pitch yaw angle direction dir " +
		"level vibration count counter total hours seconds duration avg mean min max std sum kw kwh mw mwh kvar hz hpa deg pct percent " +
		"rh hum baro volt volts amps watts ppm lux rain uv irradiance flow nacelle availability samples ws wd " +
		"leistung drehzahl temperatur spannung puissance vitesse potencia velocidad")
	instrumentWords = strings.Fields("unit probe meter sensor channel point index")
	identityWords   = strings.Fields("id name number no nr serial")
	stateWords      = strings.Fields("status state quality flag flags mode comment comments note notes remark remarks message alarm error fault")
	// switchWords name a signal of 0 and 1.
	switchWords = strings.Fields("on open running available enabled")
	// detailWords name a field of an event, but may name the sensor in a long table.
	detailWords = strings.Fields("description category code")
	unitWords   = strings.Fields("unit units")
	// periodNames name partitions by time, besides those that isTimeName accepts.
	periodNames = strings.Fields("year quarter month week dt ds yearmonth")
	fieldNames  = strings.Fields("field fieldname signal signalname metric metricname variable parameter channel tag tagname measurand quantity sensor sensorname name measurement")
	valueNames  = strings.Fields("value val reading wert valeur valor")
)

var (
	wordPattern = regexp.MustCompile(`[kM]Wh?\b|\p{Lu}?\p{Ll}+|\p{Lu}+|\p{Lo}+`)
	// acronymPattern matches the end of an acronym and the word after it, as in "OPCQuality".
	acronymPattern = regexp.MustCompile(`(\p{Lu}{2})(\p{Lu}\p{Ll}{2})`)
	digitsPattern  = regexp.MustCompile(`\d+`)
)

func maskDigits(name string) string { return digitsPattern.ReplaceAllString(name, "0") }

// splitWords returns the lower-case words of a name such as "LoggerID" or "Date_time (UTC)".
func splitWords(name string) []string {
	words := wordPattern.FindAllString(acronymPattern.ReplaceAllString(name, "$1 $2"), -1)
	for index := range words {
		words[index] = strings.ToLower(words[index])
	}
	return words
}

func joinWords(name string) string { return strings.Join(splitWords(name), "") }

func hasWord(name string, vocabulary []string) bool {
	return slices.ContainsFunc(splitWords(name), func(word string) bool { return slices.Contains(vocabulary, word) })
}

func isTimeName(name string) bool {
	return slices.Contains(timeWords, joinWords(name)) || hasWord(name, timeWords) && !slices.ContainsFunc(splitWords(name), func(word string) bool {
		return !slices.Contains(timeWords, word) && !slices.Contains(timeQualifiers, word)
	})
}

// isSourceName reports whether name is like "site", "LoggerID" or "Wind_turbine_name".
func isSourceName(name string) bool {
	joined := joinWords(name)
	for _, suffix := range identityWords {
		if trimmed, found := strings.CutSuffix(joined, suffix); found {
			return slices.ContainsFunc(sourceWords, func(word string) bool { return strings.HasSuffix(trimmed, word) })
		}
	}
	// "sensor1" and "power_turbine" name values.
	return slices.Contains(sourceWords, strings.TrimPrefix(joined, "wind")) && !strings.ContainsAny(name, "0123456789")
}

// isSharedSourceName reports whether name is like "farm", "site_id" or "Sensor", and unlike "farm_turbine".
func isSharedSourceName(name string) bool {
	joined := joinWords(name)
	for _, suffix := range identityWords {
		joined = strings.TrimSuffix(joined, suffix)
	}
	return slices.ContainsFunc(sharedSourceWords, func(word string) bool { return strings.HasSuffix(joined, word) })
}

// isQuantityName reports whether name is like "rotor_rpm" or "Power (kW)", and unlike "power_unit" or "temp probe".
func isQuantityName(name string) bool {
	words := splitWords(name)
	return hasWord(name, quantityWords) && !slices.Contains(instrumentWords, words[len(words)-1])
}

// isIdentifierName reports whether name is like "id", "Serial no" or "channel".
func isIdentifierName(name string) bool {
	words := splitWords(name)
	return len(words) > 0 && slices.Contains(identityWords, words[len(words)-1]) ||
		slices.Contains(fieldNames, joinWords(name)) && !strings.ContainsAny(name, "0123456789")
}

func isValueName(name string) bool {
	return slices.Contains(valueNames, strings.ToLower(strings.TrimLeft(name, "_")))
}

// simplifyName removes the differences that do not matter when a flag names a column.
func simplifyName(name string) string {
	return strings.NewReplacer(" ", "", "_", "").Replace(strings.ToLower(norm.NFC.String(name)))
}
