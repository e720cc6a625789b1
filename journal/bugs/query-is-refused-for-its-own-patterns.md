# An idle node answered 503 to a query with large patterns

**Found by** a model's repetition of [an earlier reproduction](scoped-query-multiplies-its-selectors.md) on real nodes, at ten times its size.

**Symptom.** A selector of 220 KB, within the limit on regular expressions, got "running queries fill their memory limit" from each of four idle nodes of 512 MiB. No retry could succeed, and each first compiled the pattern, which took a node to 180 MiB.

**Cause.** A query may exceed the share if it alone fills it. Its patterns are charged to the request's account and its buffers to another, so the patterns counted as other queries. Nothing compared the patterns with the node's memory.

**Fix.** A request that needs more than seven quarters of the share gets 422 before anything is compiled, with both sizes. Each such query had got 503. Below that, the request's account counts as the query's own. The same nodes peak at 84 MiB.

**Cost.** One more value in a query's context, and its lookup.

**What remains.** A peer compiles the patterns before it charges them. It relies on the coordinator's check, and so on equal memory limits.

**Test.** `TestRequestOnAnIdleNodeIsAnsweredOrRefusedForItsSize`.
