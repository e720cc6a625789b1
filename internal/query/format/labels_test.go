package format

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestLabelTextDoesNotDependOnThePreviousKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	texts := []string{"a", "b", "ab", "ac", "bc", `a"`, "é", "<", "abcdefghi", "abcdefghj", "abcd\nfghi", "a\x01b"}
	parts := [6]string{"a", "a", "b", "a", "c", "a"}
	var reused labelText
	for range 100_000 {
		for range 1 + random.IntN(2) {
			parts[random.IntN(len(parts))] = texts[random.IntN(len(texts))]
		}
		var key []byte
		for _, part := range parts {
			key = append(append(key, byte(len(part))), part...)
		}
		if actual, expected := reused.printKey(key), new(labelText).printKey(key); !bytes.Equal(actual, expected) {
			t.Fatalf("printKey(%q) = %s, expected %s", key, actual, expected)
		}
	}
}
