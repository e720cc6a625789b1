package series

// Subtract returns the series of s that other lacks. It modifies neither.
func (s Set) Subtract(other Set) (difference Set) {
	for _, remaining := range s {
		for other = other.skipBelow(remaining.First); len(other) > 0 && other[0].First <= remaining.Last; other = other[1:] {
			if other[0].First > remaining.First {
				difference = append(difference, Range{remaining.First, other[0].First - 1})
			}
			remaining.First = other[0].Last + 1
			if remaining.First > remaining.Last {
				break
			}
		}
		if remaining.First <= remaining.Last {
			difference = append(difference, remaining)
		}
	}
	return difference
}
