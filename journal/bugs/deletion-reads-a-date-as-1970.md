# `delete --start 20140410` deleted the whole history

**Found by** an independent model's use of the manual.

**Cause.** A number means Unix seconds, so the range began in August 1970. Neither the preview nor the result showed the range. `--end 2014041012` meant 2033.

**Fix.** A number is refused if it reads as a date between 1990 and next year, and its Unix time does not lie in those years. The second condition keeps real timestamps valid when they reach 2,000,000,000.
`query`, `export` and `delete` apply that rule, and `delete` prints its range. The HTTP deletion applies it from eight digits on, since programs do use timestamps such as 2000.

**Tests.** `TestNumbersThatResembleDatesAreRefused`, `TestDeletionStatesItsRangeAndRefusesACompactDate`, `TestDeletionRefusesAnEdgeInAnotherUnit`.
