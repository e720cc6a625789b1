# `delete --start 20140410` deleted the whole history

**Found by** an independent model's use of the manual.

**Cause.** A number means Unix seconds, so the range began in August 1970. Neither the preview nor the result showed the range. `--end 2014041012` meant 2033.

**Fix.** A number is refused if it reads as a date since 1970, and its Unix time does not lie between 1990 and next year. The second condition keeps real timestamps valid when they reach 2,000,000,000.
`query`, `export` and `delete` apply that rule, and `delete` prints its range. The HTTP deletion applies it from eight digits on, since programs do use timestamps such as 2000.

The first version took only dates up to next year. An independent model's test of the fix then deleted a history with `--start 20300101`, as one would type to remove the readings of a wrong clock. A third test showed that `20300230` and `99991231`, which are no valid dates in that range, still passed; eight digits that start like a year are now refused too.

**Tests.** `TestNumbersThatResembleDatesAreRefused`, `TestDeletionStatesItsRangeAndRefusesACompactDate`, `TestDeletionRefusesAnEdgeInAnotherUnit`.
