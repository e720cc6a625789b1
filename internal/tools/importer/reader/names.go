package reader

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
	// measuringWords are the sourceWords that also head the values of such a device.
	measuringWords = strings.Fields("mast sensor inverter")
	// quantityWords name a measured value, its statistic or its unit.
	quantityWords = strings.Fields("power energy speed spd wind rpm temp temperature pressure humidity voltage current frequency torque pitch yaw angle direction dir " +
		"level vibration count counter total tot hours seconds duration avg mean min max std stddev sum kw kwh mw mwh kvar hz hpa deg pct percent " +
		"rh hum baro volt volts amps watts ppm lux rain prcp precipitation uv irradiance flow availability samples ws wd batt " +
		"leistung drehzahl temperatur spannung puissance vitesse potencia velocidad")
	instrumentWords = strings.Fields("unit probe meter sensor channel point index code address")
	identityWords   = strings.Fields("id name number no nr serial")
	stateWords      = strings.Fields("status state quality flag flags mode comment comments note notes remark remarks message alarm error fault")
	// switchWords name a signal of 0 and 1.
	switchWords = strings.Fields("on open running available enabled")
	// detailWords name a field of an event, but may name the sensor in another table.
	detailWords = strings.Fields("description category code")
	// counterNames name a row number.
	counterNames = strings.Fields("row rownumber index seq sequence unnamed")
	endWords     = strings.Fields("end to until stop")
	zoneNames    = strings.Fields("timezone tz utcoffset gmtoffset tzoffset timeoffset timezoneoffset")
	// periodNames name partitions by time, besides those that isTimeName accepts.
	periodNames = strings.Fields("year quarter month week dt ds yearmonth")
	fieldNames  = strings.Fields("field fieldname signal signalname metric metricname variable parameter channel tag tagname measurand quantity sensor sensorname name measurement")
	valueNames  = strings.Fields("value val reading wert valeur valor")
)

// unitsByWord maps a word in the name of a time column to the unit that it states.
var unitsByWord = map[string]string{"s": "s", "sec": "s", "seconds": "s", "ms": "ms", "millis": "ms", "us": "us", "ns": "ns"}

var (
	wordPattern = regexp.MustCompile(`[kM]Wh?\b|\p{Lu}?\p{Ll}+|\p{Lu}+|\p{Lo}+`)
	// acronymPattern matches the end of an acronym and the word after it, as in "OPCQuality".
	acronymPattern = regexp.MustCompile(`(\p{Lu}{2})(\p{Lu}\p{Ll}{2})`)
	// quantityPattern matches a word of quantityWords, or several without a separator, as in "WINDSPEED".
	quantityPattern = regexp.MustCompile(`^(` + strings.Join(quantityWords, "|") + `)+$`)
	// sourcePattern matches a word of sourceWords or a compound like "windpark", but not "composite".
	sourcePattern = regexp.MustCompile(`^(wind|solar|power|weather|met|data|sub)*(` + strings.Join(sourceWords, "|") + `)+$`)
	// heightPattern matches a quantity at a height, with an optional boom and statistic, as in "T2m" or "Spd80mNMax".
	heightPattern = regexp.MustCompile(`(?i)^[a-z]{1,4}\d+m[nsew]{0,2}(avg|std|min|max)?$`)
	// unitPattern matches the bracketed end of a name.
	unitPattern = regexp.MustCompile(`\s*[(\[].*$`)
)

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
	return slices.Contains(timeWords, joinWords(name)) || hasWord(name, timeWords) && hasOnlyTimeWords(splitWords(name))
}

// hasOnlyTimeWords reports whether each of words is in timeWords or timeQualifiers.
func hasOnlyTimeWords(words []string) bool {
	return !slices.ContainsFunc(words, func(word string) bool {
		return !slices.Contains(timeWords, word) && !slices.Contains(timeQualifiers, word)
	})
}

// isSourceName reports whether name is like "site", "LoggerID" or "Wind_turbine_name".
func isSourceName(name string) bool {
	joined := joinWords(name)
	for _, suffix := range identityWords {
		if trimmed, found := strings.CutSuffix(joined, suffix); found {
			return slices.ContainsFunc(append(splitWords(name), joined), func(word string) bool {
				word = strings.TrimSuffix(word, suffix)
				return sourcePattern.MatchString(word) && strings.HasSuffix(trimmed, word)
			})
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

// findHeadWord returns the last word of name that has several letters. It says what the column holds: "power_station" is a station.
func findHeadWord(name string) string {
	for _, word := range slices.Backward(splitWords(name)) {
		if len(word) > 1 {
			return word
		}
	}
	return ""
}

// isQuantityName reports whether name is like "rotor_rpm", "P (kW)" or "Wind speed (m/s)", and unlike "power_unit" or "temp probe".
func isQuantityName(name string) bool {
	unit := unitPattern.FindString(name)
	return quantityPattern.MatchString(findHeadWord(strings.TrimSuffix(name, unit))) || quantityPattern.MatchString(findHeadWord(unit)) ||
		strings.ContainsAny(unit, "%°") || strings.Contains(unit, "m/s") || heightPattern.MatchString(simplifyName(name))
}

// isFieldName reports whether name states that its column holds values: a quantity, a state, a time or a logger's record number.
func isFieldName(name string) bool {
	head := findHeadWord(name)
	return isQuantityName(name) || isValueName(head) || isTimeName(name) || joinWords(name) == "record" ||
		slices.Contains(stateWords, head) || slices.Contains(switchWords, head) || head == "code" && hasWord(name, stateWords)
}

// isDetailName reports whether name is like "Code" or "IEC category", and unlike "turbine_code".
func isDetailName(name string) bool {
	return slices.Contains(detailWords, findHeadWord(name)) && !hasWord(name, sourceWords) && (findHeadWord(name) != "code" || joinWords(name) == "code")
}

func isCounterName(name string) bool { return slices.Contains(counterNames, joinWords(name)) }

// hasIdentitySuffix reports whether name is like "id", "Serial no" or "LOGGERID".
func hasIdentitySuffix(name string) bool {
	return slices.Contains(identityWords, findHeadWord(name)) || isSourceName(name) && !slices.Contains(sourceWords, strings.TrimPrefix(joinWords(name), "wind"))
}

// isIdentifierName reports whether name is like "id", "Serial no", "unit" or "channel". "channel1" names a value.
func isIdentifierName(name string) bool {
	head := findHeadWord(name)
	return slices.Contains(identityWords, head) || (slices.Contains(fieldNames, joinWords(name)) || slices.Contains(instrumentWords, joinWords(name))) && !strings.ContainsAny(name, digitCharacters)
}

func isValueName(name string) bool {
	return slices.Contains(valueNames, strings.ToLower(strings.TrimLeft(name, "_")))
}

// simplifyName removes the differences that do not matter when a flag names a column.
func simplifyName(name string) string {
	return strings.NewReplacer(" ", "", "_", "").Replace(strings.ToLower(norm.NFC.String(name)))
}
