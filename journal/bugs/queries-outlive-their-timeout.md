# Queries outlived their timeout

**Found by** an independent model's tests of the limits on real processes; the panic by a model's reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A range function over a subquery ran for minutes past `timeout` | The engine checks for cancellation once per series | Range functions check at each step with 64 samples or more | `TestRangeFunctionOfOneSeriesStopsAtTheTimeout` |
| A large evaluation waited behind another without the promised 503 | Its wait had no deadline | It ends after 30 s | `TestQueuedEvaluationIsRefusedAfterThirtySeconds` |
| A selector of 80,000 matchers ignored `timeout`, and blocked other queries | The search of a catalog was charged only afterward | It is charged every 4,096 tests of a matcher, where the query yields or ends | `TestSelectorWithManyMatchersStopsAtTheTimeout` |
| A panic while several selectors loaded would end the process | Those goroutines had no `recover`. No input is known to cause one | It fails the query | `TestPanicOfAConcurrentLoadFailsOnlyItsQuery` |

**Cost.** One map lookup for each step of a range function over 64 samples or more.
