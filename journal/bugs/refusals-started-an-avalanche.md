# Quick refusals halved the goodput after a burst

- **Found by** a load test of nine nodes on one core, with a burst of 10 s and retries on the next node.
- **How it showed.** Refusals outnumbered acknowledgments, and the cluster acknowledged about half of its capacity for 10 s or more.
- **Cause.** The first refusal cut the queue from 1.7 s to 30 ms. The refused batches went to nodes that had to look their sources up, which caused more refusals.
- **Fix.** While clients retry, the queue stays long and refusals wait: [retry-avalanche.md](../retry-avalanche.md#third-round-refuse-as-rarely-as-the-timeout-allows).
- **Tests.** `TestRetryingClientsAreRefusedAsRarelyAsTheTimeoutAllows`, `TestRefusalsAreHeldWhileRetriesAreExpected`, `TestSmallWritesOvertakeALongQueue`.
