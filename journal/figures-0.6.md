# Measuring release 0.6.0

[docs/performance.md](../docs/performance.md) has the method and the targets. This has the single runs.

## Figures of earlier versions

`git show f94a75f2:docs/performance.md` prints the figures of 0.4.0 and earlier, to which older entries of this journal refer. They include failures, overload, year-long queries and peers, which were not timed again.

![Lag over time of a follower with a capped network or disk, with 0.2.0](../docs/images/catch-up.svg)
