package rollups

import "fmt"

// NameRule selects field names with regular expressions that are valid in both Go and JavaScript. Each matches anywhere in a name.
type NameRule struct {
	// A name must match AnyCase in any letter case, or ExactCase. It must not match Except in any letter case.
	AnyCase   string `json:"any_case"`
	ExactCase string `json:"exact_case"`
	Except    string `json:"except"`
}

// DirectionNames is the rule by which rollups, PromQL and the console take a series for a direction without a declaration.
var DirectionNames = NameRule{
	AnyCase:   `direction|azimuth|heading|(yaw|nacelle).?(angle|pos)|(^|[^a-z])(dir([^a-z]|$)|yaw$)`,
	ExactCase: `[a-z](Dir([^a-z]|$)|DIR([^A-Za-z]|$)|Yaw$|YAW$)|(^|[^A-Za-z])[Dd]ir[A-Z]`, // A capital letter starts a word, as in WindDir.
	Except:    `directional|(yaw|nacelle).?pos(s|itive)`,
}

// DefaultDirections is DirectionNames as a selector.
var DefaultDirections = fmt.Sprintf(`{__name__=~".*((?i:%s)|%s).*",__name__!~"(?i).*(%s).*"}`,
	DirectionNames.AnyCase, DirectionNames.ExactCase, DirectionNames.Except)

// releasedDirections selects the series for which release 0.5.0 promises a circular_mean of expired readings. Their rollups
// keep those sums, although some, such as yaw_motor_current, are no directions.
const releasedDirections = `{__name__=~"(?i).*(dir|yaw|heading|azimuth).*"}`
