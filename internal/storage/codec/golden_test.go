package codec

import (
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
)

var rewriteGolden = flag.Bool("rewrite", false, "rewrite testdata/blocks.txt after a change of the format or of the signals")

// Stored blocks must remain readable whatever the encoder chooses today.
func TestGoldenBlocksDecode(t *testing.T) {
	const path, count = "testdata/blocks.txt", 300
	if *rewriteGolden {
		var content []byte
		for _, source := range signals {
			for effort := range effortNames {
				block := (&Encoder{Effort: Effort(effort)}).AppendValues(nil, source.generateColumn(0, count))
				content = fmt.Appendf(content, "%s %x\n", source.name, block)
			}
		}
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for index, line := range strings.Split(strings.TrimSpace(string(content)), "\n") {
		name, text, _ := strings.Cut(line, " ")
		t.Run(name, func(t *testing.T) {
			block, err := hex.DecodeString(text)
			if err != nil {
				t.Fatal(err)
			}
			var actual Column
			if err := new(Decoder).DecodeValues(&actual, block, count); err != nil {
				t.Fatal(err)
			}
			requireEqualColumns(t, &actual, signals[index/len(effortNames)].generateColumn(0, count))
		})
	}
}
