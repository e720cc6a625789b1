package irregular

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

// formatRow returns what an answer in format must show of a reading.
func formatRow(format string, timestamp int64, value any) string {
	text := fmt.Sprint(value)
	switch value := value.(type) {
	case float64:
		text = normalizeNumber(strconv.FormatFloat(value, 'e', -1, 64))
	case int64, uint64:
		if format == "json" {
			text = normalizeNumber(text)
		}
	case string:
		text = strconv.Quote(value)
	}
	if format == "json" { // It does not show a number's type.
		return fmt.Sprintf("%d %s", timestamp, text)
	}
	return fmt.Sprintf("%d %s %s", timestamp, text, strings.TrimSuffix(fmt.Sprintf("%T", value), "64"))
}

// normalizeNumber gives equal decimal numbers one spelling, without rounding. So a float with needless digits differs from its shortest form.
func normalizeNumber(text string) string {
	unsigned := strings.TrimPrefix(text, "-")
	sign := text[:len(text)-len(unsigned)]
	mantissa, exponentText, _ := strings.Cut(unsigned, "e")
	exponent, err := strconv.Atoi(cmp.Or(exponentText, "0"))
	if err != nil {
		return "malformed " + text
	}
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimLeft(whole+fraction, "0")
	significant := strings.TrimRight(digits, "0")
	if significant == "" {
		return sign + "0"
	}
	return sign + significant + "e" + strconv.Itoa(exponent-len(fraction)+len(digits)-len(significant))
}

func decodeAnswer(format string, body []byte) (answer, error) {
	switch format {
	case "json":
		return decodeJSON(body)
	case "csv":
		return decodeCSV(body)
	}
	return decodeLines(body)
}

func decodeJSON(body []byte) (answer, error) {
	var response struct {
		Series []struct {
			Labels                map[string]string
			Timestamps            []int64
			Values                []any
			Count                 []int
			Min, Max, First, Last []float64
		}
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	err := decoder.Decode(&response)
	if err != nil {
		return nil, err
	}
	decoded := answer{}
	for _, s := range response.Series {
		name := s.Labels["turbine"] + "/" + s.Labels["__name__"]
		lengths := []int{len(s.Timestamps), len(s.Values)}
		if s.Values == nil {
			lengths = []int{len(s.Timestamps), len(s.Count), len(s.Min), len(s.Max), len(s.First), len(s.Last)}
		}
		if decoded[name] != nil || slices.Min(lengths) != slices.Max(lengths) || lengths[0] == 0 {
			return nil, fmt.Errorf("series %s is repeated, or its columns have the lengths %v", name, lengths)
		}
		for index, timestamp := range s.Timestamps {
			var row string
			if s.Values == nil {
				row = formatBucket(timestamp, s.Count[index], s.Min[index], s.Max[index], s.First[index], s.Last[index])
			} else if number, isNumber := s.Values[index].(json.Number); isNumber {
				row = fmt.Sprintf("%d %s", timestamp, normalizeNumber(number.String()))
			} else {
				row = formatRow("json", timestamp, s.Values[index])
			}
			decoded[name] = append(decoded[name], row)
		}
	}
	return decoded, nil
}

func decodeCSV(body []byte) (answer, error) {
	records, err := csv.NewReader(bytes.NewReader(body)).ReadAll()
	if err != nil || len(records) < 2 {
		return nil, err
	}
	var columns []int
	for _, name := range []string{"turbine", "__name__", "timestamp", "value", "type"} {
		columns = append(columns, slices.Index(records[0], name))
	}
	if slices.Contains(columns, -1) {
		return nil, fmt.Errorf("the header %q lacks a column", records[0])
	}
	decoded := answer{}
	for _, record := range records[1:] {
		name := record[columns[0]] + "/" + record[columns[1]]
		text := record[columns[3]]
		typeName := record[columns[4]]
		switch typeName {
		case "string":
			text = strconv.Quote(strings.TrimPrefix(text, "'"))
		case "float":
			text = normalizeNumber(text)
		}
		decoded[name] = append(decoded[name], record[columns[2]]+" "+text+" "+typeName)
	}
	return decoded, nil
}

func decodeLines(body []byte) (answer, error) {
	readings, err := apiclient.DecodeLines(body)
	decoded := answer{}
	for _, r := range readings {
		name := r.Tags["turbine"] + "/" + r.Field
		decoded[name] = append(decoded[name], formatRow("line", r.Timestamp, r.Value))
	}
	return decoded, err
}
