# A restart or a damaged page failed a query that had returned nothing

**Found by** an independent model's reproduction on real processes. PromQL queries got 503 when a node failed after sending 128 KiB.

**Cause.** The coordinator cannot take back what it has passed on, although PromQL and grouped aggregates only collect it.

**Fix.** Those discard what they have, and start again, at most twice, after 0.5 s and 2 s. Without that delay the reproduction with a damaged page still failed, presumably because the leader had not yet handed over. Holding whole answers in the coordinator was not built, since it would change the memory of every query. Queries that stream series to the client still fail.

**Test.** `TestExpressionOutlastsAFailureInMidStream` and `TestGroupedQueryOutlastsAFailureInMidStream`. `TestKnownIssueReadingsFailWhenANodeFailsInMidStream` shows the rest.
