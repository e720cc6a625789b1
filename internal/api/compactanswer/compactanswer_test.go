package compactanswer

import (
	"fmt"
	"strings"
	"testing"
)

const example = `{"sources":[{"labels":{"turbine":"t1"},"new_names":["power","state"],"names":[[0,2]],"timestamps":[5,7],"timestamp_indexes":[0,1],"types":"fi","values":[2,4]},
{"labels":{"turbine":"t2"},"names":[[1,1]],"timestamps":[9],"types":"s","values":["NaN"]}]}`

func listReadings(answer string) (listed []string, err error) {
	for reading, err := range Read(strings.NewReader(answer)) {
		if err != nil {
			return listed, err
		}
		listed = append(listed, fmt.Sprintf("%v %T", reading, reading.Value))
	}
	return listed, nil
}

func TestExampleIsRead(t *testing.T) {
	const expected = "[{map[__name__:power turbine:t1] 5 2} float64 {map[__name__:state turbine:t1] 7 4} int64 {map[__name__:state turbine:t2] 9 NaN} string]"
	if actual, err := listReadings(example); err != nil || fmt.Sprint(actual) != expected {
		t.Errorf("read %v with the error %v, expected %s", actual, err, expected)
	}
}

func TestDamagedAnswerIsAnError(t *testing.T) {
	var answers []string
	for length := range len(example) {
		answers = append(answers, example[:length])
	}
	for original, replacement := range map[string]string{
		"[[1,1]]": "[[2,1]]", "[[0,2]]": "[[0,1]]", "[0,1]": "[0,2]", `"fi"`: `"f"`, `"s"`: `"i"`, "[9]": "[]", "sources": "series",
	} {
		answers = append(answers, strings.Replace(example, original, replacement, 1))
	}
	for _, answer := range answers {
		if _, err := listReadings(answer); err == nil {
			t.Errorf("%s gave no error", answer)
		}
	}
}
