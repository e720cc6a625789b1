# A sum that equals the greatest float64 was infinite

**Found by** an independent model's fuzzing of values through HTTP.

**Cause.** Five readings of 1.7976931348623157e308 and four of its negative are summed at a smaller scale. The rounding left the result one unit in the last place above the limit, and the division overflowed.

**Fix.** `rollup.Unscale` returns the greatest float for a result that exceeds it by at most 1e-10, the tolerance of sums. Integrals use it too.

**Test.** `TestSumIsInfiniteOnlyBeyondTheGreatestFloat`.
