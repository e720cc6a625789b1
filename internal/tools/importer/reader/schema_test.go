package reader

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
)

func printSchema(t *testing.T, content string, options Options) (*Schema, string) {
	t.Helper()
	detected, err := openContent(t, content, options)
	if err != nil {
		return nil, ""
	}
	encoded, err := json.Marshal(detected.schema)
	if err != nil {
		t.Fatal(err)
	}
	schema, err := ReadSchema(bytes.NewReader(encoded))
	if err != nil {
		t.Fatalf("%s: %v", encoded, err)
	}
	return schema, string(encoded)
}

// checkSchemaRoundTrip requires that the printed schema of an accepted file replaces its flags.
func checkSchemaRoundTrip(t *testing.T, content string, options Options) {
	t.Helper()
	schema, encoded := printSchema(t, content, options)
	if schema == nil {
		return
	}
	if actual, expected := parseContent(t, content, Options{Schema: schema}), parseContent(t, content, options); actual != expected {
		t.Errorf("%.200q with the schema %s: actual\n%.600s\nexpected\n%.600s", content, encoded, actual, expected)
	}
}

const januaryTable = "Time zone: UTC+1\nZeit;Anlage;Leistung;status;x\n13.01.2024 10:00;A;1,5;on;1\n13.01.2024 10:00;B;2,5;0;2\n13.01.2024 10:00;C;2,5;off;2\n"

func TestSchemaSettlesALaterFile(t *testing.T) {
	schema, encoded := printSchema(t, januaryTable, Options{Ignore: []string{"X"}, Rename: map[string]string{"anlage": "turbine"}})
	const expected = `{"format":"csv","separator":";","decimal":"comma","time_zone":"UTC+1","date_order":"dmy","columns":[` +
		`{"name":"Zeit","role":"time"},{"name":"Anlage","role":"tag","is_required":true,"rename":"turbine"},` +
		`{"name":"Leistung","role":"field","type":"number"},{"name":"status","role":"field","type":"mixed"},{"name":"x","role":"ignored"}]}`
	if encoded != expected {
		t.Fatalf("the schema is\n%s\nexpected\n%s", encoded, expected)
	}
	// Without the schema, its zone, date order, decimal separator and tag are all unclear.
	const later = "Export\nZeit;Anlage;Leistung;status;x\n01.02.2024 10:00;A;1.234;1;1\n"
	requireRows(t, later, Options{Schema: schema}, "{turbine=A} Leistung=1234,status=1 2024-02-01T09:00:00Z")
	otherZone := strings.Replace(later, "Export", "Time zone: UTC", 1)
	checkLayoutCases(t, []layoutCase{
		{name: "a zone flag", content: later, options: Options{Schema: schema, TimeZone: "UTC"}, expected: "2024-02-01T10:00:00Z"},
		{name: "a type flag", content: later, options: Options{Schema: schema, Strings: []string{"x"}}, expected: `x="1"`},
		{name: "a tag flag", content: later, options: Options{Schema: schema, Tags: []string{"status"}}, expected: `{status=1} Leistung=1234,turbine="A"`},
		{name: "a name flag", content: later, options: Options{Schema: schema, Rename: map[string]string{"anlage": "wec"}}, expected: "{wec=A}"},
		{name: "a new column", content: strings.Replace(later, "status", "blade", 1), options: Options{Schema: schema}, expected: `--schema lacks the column "blade"`},
		{name: "an absent tag", content: strings.Replace(later, "Anlage", "WEA", 1), options: Options{Schema: schema}, expected: `names the column "Anlage"`},
		{name: "an empty tag", content: strings.Replace(later, ";A;", ";;", 1), options: Options{Schema: schema}, expected: "rejected 3"},
		{name: "another zone", content: otherZone, options: Options{Schema: schema}, expected: "other than UTC+1"},
		{name: "its override", content: otherZone, options: Options{Schema: schema, TimeColumns: []string{"Zeit"}}, expected: "2024-02-01T09:00:00Z"},
	})
}

func TestSchemaOverridesNoEvidenceOfALaterFile(t *testing.T) {
	const milliseconds, dayFirst = "# a\n# b\ntime,power\n1719835200000,1.5\n", "Time (UTC),power\n13/07/2024 10:00,1.5\n"
	const monthFirst = "Time (UTC),power\n07/12/2024 10:00,1.5\n07/13/2024 10:00,2.5\n"
	for _, test := range []struct{ name, first, later, dateOrder, expected string }{
		{"another unit", milliseconds, "# a\n# b\ntime,power\n1719835200,2.5\n", "", "power=2.5 2024-07-01T12:00:00Z"},
		{"rounded times", milliseconds, "# a\n# b\ntime,power\n1.71984E+12,2.5\n", "", "rounded"},
		{"a longer title", milliseconds, "# c\n" + milliseconds, "", "power=1.5"},
		{"no title", milliseconds, "time,power\n1719835200000,2.5\ntime,power\n1719835800000,3.5\n", "", "power=2.5"},
		{"another date order", dayFirst, monthFirst, "", `error: the date "07/13/2024 10:00" on line 3 contradicts`},
		{"a date order flag", dayFirst, monthFirst, "mdy", "power=1.5 2024-07-12"},
	} {
		schema, _ := printSchema(t, test.first, Options{})
		options := Options{Schema: schema, DateOrder: test.dateOrder}
		checkLayoutCases(t, []layoutCase{{name: test.name, content: test.later, options: options, expected: test.expected}})
	}
}

func TestInvalidSchemaNamesItsValue(t *testing.T) {
	for encoded, expected := range map[string]string{
		`{"zone":"UTC"}`:                            `unknown field "zone"`,
		`{"precision":"days"}`:                      `precision is "days"`,
		`{"columns":[{"name":"a","role":"label"}]}`: `the role of column "a" is "label"`,
		`{"columns":[{"name":"a","role":"time"},{"name":"b","role":"time"}]}`: `column "b" with the role "time" repeats`,
	} {
		if _, err := ReadSchema(strings.NewReader(encoded)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: the error is %v, expected %s", encoded, err, expected)
		}
	}
}

func TestDetectedStringTypeStopsAtOtherValues(t *testing.T) {
	const start = "time,power,wind\n1719835200,1.5,"
	schema, _ := printSchema(t, start+"Bad\n", Options{Tags: []string{""}})
	declared, _ := printSchema(t, start+"Bad\n", Options{Strings: []string{"wind"}})
	const codeStart = "time,power,code\n1719835200,1.5,"
	codes, _ := printSchema(t, codeStart+"\"0010\"\n", Options{Tags: []string{""}})
	const message = `error: column "wind" has numbers or booleans`
	checkLayoutCases(t, []layoutCase{
		{name: "a number", content: start + "7.5\n", options: Options{Schema: schema}, expected: message},
		{name: "one number", content: start + "Bad\n1719835800,1.5,Bad\n1719836400,1.5,7\n", options: Options{Schema: schema}, expected: message},
		{name: "a boolean", content: start + "true\n", options: Options{Schema: schema}, expected: message},
		{name: "text", content: start + "Good\n", options: Options{Schema: schema}, expected: `wind="Good"`},
		{name: "a type flag", content: start + "7.5\n", options: Options{Schema: schema, Numbers: []string{"wind"}}, expected: "wind=7.5"},
		{name: "a declared type", content: start + "7.5\n", options: Options{Schema: declared}, expected: `wind="7.5"`},
		{name: "quoted codes", content: codeStart + "\"1234\"\n", options: Options{Schema: codes}, expected: `code="1234"`},
	})
}

func TestColumnThatWasEmptyInTheSchemasFileMergesNoSources(t *testing.T) {
	schema, _ := printSchema(t, "time,unit,power\n1719835200,,1.5\n", Options{})
	const later = "time,unit,power\n1719835200,T1,1.5\n1719835800,T2,2.5\n"
	checkLayoutCases(t, []layoutCase{
		{name: "values", content: later, options: Options{Schema: schema}, expected: `--schema lacks the column "unit"`},
		{name: "still empty", content: "time,unit,power\n1719835200,,2.5\n", options: Options{Schema: schema}, expected: "power=2.5"},
	})
}
