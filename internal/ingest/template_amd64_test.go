//go:build !purego

package ingest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// checkTemplate passes fields to the kernel, and compares what it accepts with the scalar parser.
func checkTemplate(t *testing.T, names []string, fields string) (isAccepted bool) {
	var namesText []byte
	var ends []uint32
	for _, name := range names {
		namesText = appendEscapedName(namesText, []byte(name))
		ends = append(ends, uint32(len(namesText)))
	}
	known := newDictionary(namesText, ends)
	text := padText(slices.Grow([]byte(strings.Repeat("=", minVectorPosition)+fields), paddingBytes))
	scan := fieldScan{text: text, position: minVectorPosition, output: make([]byte, row.HeaderBytes, 4096)}
	// parseLineEnd refuses a line whose fields end at another control character.
	if !new(templateScan).convertLine(&scan, known) || !isTerminator(text.byteAt(scan.position)) {
		return false
	}
	cursor, position := row.Row(scan.output).Values(), minVectorPosition
	for ordinal := range scan.fieldCount {
		if !cursor.Next() {
			t.Fatalf("%q gave %d values, expected %d", fields, ordinal, scan.fieldCount)
		}
		name := known.name(int(cursor.Field))
		if !strings.HasPrefix(string(text[position:]), string(name)) {
			t.Fatalf("%q was accepted without the name %q", fields, name)
		}
		kind, payload, end, err := text.parseScalar(position + len(name))
		expected := row.Row(row.AppendNumber(make([]byte, row.HeaderBytes), kind, payload)).Values()
		if err != nil || !expected.Next() || !cursor.Value.Equal(expected.Value) || (text.byteAt(end) == ',') != (ordinal < scan.fieldCount-1) {
			t.Fatalf("%q: field %d = %v, expected %v (%v)", fields, ordinal, cursor.Value, expected.Value, err)
		}
		position = end + 1
	}
	if cursor.Next() || scan.position != position-1 {
		t.Fatalf("%q: the scan ended at %d after %d fields, expected %d", fields, scan.position, scan.fieldCount, position-1)
	}
	return true
}

func requireTemplateKernel(t testing.TB) {
	if !hasTemplateKernel {
		t.Skip("the processor lacks AVX-512 VBMI2")
	}
}

func TestTemplateKernelAgreesWithScalarParser(t *testing.T) {
	requireTemplateKernel(t)
	const damage, caseCount = " ,,==\"\\\n\t..--+eiiu0/:\x00\xff", 100000
	random, acceptedCount := rand.New(rand.NewPCG(5, 0)), 0
	for range caseCount {
		names := make([]string, 1+random.IntN(24))
		var fields []byte
		for index := range names {
			names[index] = strings.Repeat(pick(random, "a", "é", "1", "i.-"), random.IntN(1<<random.IntN(7))) + string(rune('A'+index))
			if random.IntN(200) == 0 {
				names[index] += pick(random, "=", ",", " ") + "x"
			}
			value := pick(random, "", "", "-") + drawDigits(random, 4) + pick(random, "1", "7i", "2.", ".3"+drawDigits(random, 3))
			if random.IntN(20) == 0 {
				value = pick(random, drawValueText(random), pick(random, "", "-")+drawDigits(random, 16)+pick(random, "", "i", ".5", ".25"))
			}
			if index == len(names)/2 || random.IntN(30) > 0 {
				fields = fmt.Appendf(appendEscapedName(fields, []byte(names[index])), "%s,", value)
			}
		}
		fields = append(fields[:len(fields)-1], pick(random, "", " 1", "\r\n", " 1\nm a=1,b=2")...)
		switch position := random.IntN(len(fields)); random.IntN(6) {
		case 0:
			fields[position] = damage[random.IntN(len(damage))]
		case 1:
			fields = slices.Insert(fields, position, damage[random.IntN(len(damage))])
		case 2:
			fields = slices.Delete(fields, position, position+1)
		}
		if checkTemplate(t, names, string(fields)) {
			acceptedCount++
		}
	}
	if acceptedCount < caseCount/5 || acceptedCount > caseCount*3/4 {
		t.Fatalf("%d of %d lines were accepted, expected a mix", acceptedCount, caseCount)
	}
}

func FuzzTemplateKernel(f *testing.F) {
	requireTemplateKernel(f)
	f.Add("a=1,b=-2.5,c=3i,d=.4,e=123456789012.25,f=0,g=-7i,h=8. 1")
	f.Add("c=1,d=2")
	f.Add("a=,b=,c=,d=,e=,f=,g=,h=,=,=,=,=,=,=,=,=,=,=,=,=,=")
	f.Fuzz(func(t *testing.T, fields string) { checkTemplate(t, strings.Split("abcdefgh", ""), fields) })
}
