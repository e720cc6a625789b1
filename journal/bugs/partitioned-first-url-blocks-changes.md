# A partitioned node at the first URL blocked changes

**Found by** an independent model's test of the [fix that stops a change after an unknown outcome](abandoned-change-applies-later.md). Both symptoms were regressions of that fix.

**How it showed.** If the first node of `--url` was partitioned from its peers and no node was ready, `node vouch NAME --confirm`, `token create`, `token rotate` and `node activate` always failed with "the outcome is unknown", although another URL would have worked.
Two definite failures also reported an unknown outcome: the first token beside a paused node, and a vouch for a dead node.

**Cause.** The probes `/health` and `/ready` gave the same result at every node, so the order of the URLs stayed. The node's 503 did not say that nothing had been submitted.

**Fix.**

- A second read-only probe follows the first. Changes of the cluster map, including `retention set`, list the tokens, which needs the metadata group. So does `delete --confirm` if no node is ready. A vouch by name requires that node to be reachable in the status. Neither probe needs a change on the nodes.
- The two failures start with "nothing was changed:", which the command already treated as a rejection. Both precede any submission. A failure after the first token's announcement was submitted remains unknown.
- After a rejection, the next URL must pass `/health`. Otherwise the rejected first token would be sent to the paused node, where its outcome is unknown.

**Tests.** `TestChangeIsNotSentToAPartitionedNode`, `TestRejectedChangeIsNotRepeatedAtAnUnhealthyURL`, `TestVouchForAStoppedNodeFailsDefinitely`, `TestFirstTokenFailsDefinitelyOnlyBeforeItsAnnouncement`.

**Cost.** With several URLs, at least one more request before a change, and a few seconds for each partitioned node. The two definite failures are repeated at each healthy URL: 18 s for a first token with one of three nodes paused.

**Wrong guess.** The probe after a rejection first inherited the change's flags, so its own timeout was reported as an unknown outcome.

**Limits.** A partition that starts after the probe still gives one unknown outcome. `vouch --all` and `force-recovery` act on the nodes that the first healthy URL reaches, as they always did.
