package ingest

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestLinesAfterUnclosedStringAreStored(t *testing.T) {
	const validLineCount = 20
	for _, content := range []string{"OK", "", " OK", ",OK", "\nOK", "\r\nOK", " ", ",", " 5", ",a=1", ",a=1 5", " 5\nOK", "\nQUI=", "\nQQ==", "\nx\nQUI=", "\nlast code="} {
		for _, remainder := range []string{" 99", `,other="x",last=1 99`} {
			engine := &ingesttest.Engine{}
			writer := newTestWriter(engine)
			body := "m s=\"runn\n"
			expected := readings{{Series: "s{_measurement=m}", Timestamp: 99}: strconv.Quote(content)}
			for timestamp := range int64(validLineCount) {
				body += fmt.Sprintf("m v=1 %d\n", timestamp)
				expected[ingesttest.Reading{Series: "v{_measurement=m}", Timestamp: timestamp}] = "1"
			}
			body += `m s="` + content + `"` + remainder
			if strings.Contains(remainder, "other") {
				expected[ingesttest.Reading{Series: "other{_measurement=m}", Timestamp: 99}] = `"x"`
				expected[ingesttest.Reading{Series: "last{_measurement=m}", Timestamp: 99}] = "1"
			}
			for range 2 { // With names, and then with cached IDs.
				engine.ClearReadings()
				if lines := listInvalidLines(t, writer.WriteLines(newRequest(body))); !slices.Equal(lines, []int{1}) {
					t.Fatalf("string %q before %q: invalid lines = %v, expected [1]", content, remainder, lines)
				}
				requireReadings(t, engine, expected)
			}
		}
	}
}

func TestQuoteInLaterTagClosesNoString(t *testing.T) {
	engine := &ingesttest.Engine{}
	err := newTestWriter(engine).WriteLines(newRequest("m s=\"runn\nm v=1 1\nm,size=5\" v=2 2\n"))
	if lines := listInvalidLines(t, err); !slices.Equal(lines, []int{1}) {
		t.Fatalf("invalid lines = %v, expected [1]", lines)
	}
	requireReadings(t, engine, readings{{Series: "v{_measurement=m}", Timestamp: 1}: "1", {Series: `v{_measurement=m,size=5"}`, Timestamp: 2}: "2"})
}

func TestMultilineStringMayEndInEqualsSign(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	for _, following := range []string{"", "m t=\" x\" 2", "m,size=5\" v=1 2", "m,a=5\",b=1 v=1 2", "m q\"=1 2", "# 5\"", "m v=1 2\n# \"a\" 5"} {
		for _, remainder := range []string{" 1", `,u="" 1`, `,u=",",w=1 1`} {
			if !requireAgreement(t, writer, engine, "m s=\"YWJj\nZA==\""+remainder+"\n"+following) {
				t.Errorf("the reference decoder refuses the case with %q and %q", remainder, following)
			}
		}
	}
}

func TestInvalidLineWithMultilineStringIsListedWhole(t *testing.T) {
	const content = "x\nm v=99 99\n"
	for _, line := range []string{
		`m s="` + content + `",v=NaN 1`,
		`m s="` + content + `=" yesterday`,
		`m v=NaN,s="` + content + `",t="x" 1`,
		`m s="` + strings.Repeat("x", row.MaxStringBytes) + content + `" 1`,
	} {
		engine := &ingesttest.Engine{}
		failure := requireClass(t, newTestWriter(engine).WriteLines(newRequest("m v=1 1\n"+line+"\nm v=2 2")), Invalid)
		if len(failure.Lines) != 1 || failure.Lines[0].Line != 2 || failure.Lines[0].LastLine != 4 {
			t.Errorf("%.40q: invalid lines = %.200v, expected one from line 2 to line 4", line, fmt.Sprint(failure.Lines))
		}
		requireReadings(t, engine, readings{{Series: "v{_measurement=m}", Timestamp: 1}: "1", {Series: "v{_measurement=m}", Timestamp: 2}: "2"})
	}
}

func TestFirstInvalidLinesAreListedWhateverTheirCause(t *testing.T) {
	writer := newTestWriter(&ingesttest.Engine{SeriesLimit: 1})
	requireWritten(t, writer, newRequest("m v=1 1"))
	// The shard refuses the odd lines after the parser has refused the even ones.
	body := strings.Repeat("m other=1 2\nm v=NaN 2\n", 2*MaxReportedLines)
	lines := listInvalidLines(t, writer.WriteLines(newRequest(body)))
	if len(lines) != MaxReportedLines || lines[0] != 1 || lines[MaxReportedLines-1] != MaxReportedLines {
		t.Fatalf("invalid lines = %v, expected 1 to %d", lines, MaxReportedLines)
	}
}

func TestLinesBeforeUnclosedStringAreStored(t *testing.T) {
	for _, content := range []string{"trace\nlast code=", "QUJD\nQUI="} {
		for _, cutContent := range []string{"", "\n", " ", " cut", "cut"} {
			engine := &ingesttest.Engine{}
			body := `m s="` + content + "\" 1\nm v=1 2\nm t=\"" + cutContent
			if lines := listInvalidLines(t, newTestWriter(engine).WriteLines(newRequest(body))); !slices.Equal(lines, []int{4}) {
				t.Fatalf("body %q: invalid lines = %v, expected [4]", body, lines)
			}
			requireReadings(t, engine, readings{{Series: "s{_measurement=m}", Timestamp: 1}: strconv.Quote(content), {Series: "v{_measurement=m}", Timestamp: 2}: "1"})
		}
	}
}
