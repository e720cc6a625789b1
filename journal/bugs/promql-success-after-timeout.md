# A PromQL query could succeed after its timeout

**Found by** the project's own `TestLimitsNameThemselves`, which failed once in a full run on a busy machine, and then in 1 of 450 repetitions.

**Cause.** Only a timer ended the query. On busy cores, a short evaluation could finish before that timer's goroutine ran. The values were right.

**Fix.** The evaluation also reads the clock when it ends. The unchanged test then passed 450 repetitions.

**Cost.** A complete result that is late is discarded.
