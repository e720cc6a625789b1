# Three bugs in the confirmation of tokens

**Found by** an independent model's test, on real processes, of the fixes in [tokens-judged-from-an-incomplete-state.md](tokens-judged-from-an-incomplete-state.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a forced recovery and a successful `token revoke`, an emptied node accepted the scoped token | A revocation from a peer changed the table but not the cursor, so the node never noticed that the log lacked it. `token revoke` then skipped its commit | Such a change gives the cursor a random nonce, so the next read of the log restores what is missing. `token revoke` always commits | `TestRevocationFromAPeerReachesTheLogAndOtherPeers` |
| A lone survivor with a wildcard listener answered `status` and `node force-recovery` from its own machine with 503 | The client's address was compared with the listener's | It is compared with the connection's local address, which package `http1` now provides as `net/http` does | `TestClientAtTheConnectionsLocalAddressIsLocal`, `TestRequestHasTheLocalAddressOfItsConnection` |
| After a forced recovery, a valid token got 401 while the drained node that had it was down | `Node.IsLost` is a rule for replicas, and includes drained nodes | Only dead and removed nodes need not restore the log | `TestOnlyDeadAndRemovedNodesNeedNotRestoreTheLog` |

The first cause had two more effects, found by reading the code. A node told a peer with an equal cursor of no revocation, although it had learned one from a third node.
And a revocation that `token revoke` had sent to a node stayed unlogged if that node could not read the log then. The random nonce ends both.

A separate set of unlogged states was considered. It would avoid a full read of the log, but needs its own field on disk, whereas release 0.6.0 already handles a lost cursor.

**Cost.** A node that learns a revocation from a peer reads the whole log once. A repeated `token revoke`, or a rotation without overlap, adds one record. Each connection has one more allocation.
