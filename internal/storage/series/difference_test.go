package series

import (
	"slices"
	"testing"
)

func TestSubtractMatchesBitMasks(t *testing.T) {
	const width = 7
	convertMask := func(mask int) (set Set) {
		for id := range ID(width) {
			if mask>>id&1 == 1 {
				set = set.Add(Range{id, id})
			}
		}
		return set
	}
	for left := range 1 << width {
		for right := range 1 << width {
			if actual, expected := convertMask(left).Subtract(convertMask(right)), convertMask(left&^right); !slices.Equal(actual, expected) {
				t.Fatalf("%b without %b = %v, expected %v", left, right, actual, expected)
			}
		}
	}
}
