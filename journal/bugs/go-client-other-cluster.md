# The Go client used another cluster

**Found by** an independent model's test of the Go client on real processes. A node died, a node of another cluster took its address, and the other two restarted. 60 of 100 confirmed batches were only in the other cluster.
Two related finds: a web server at an advertised address failed batches for good with its 404, and a request for routes got 400 instead of 412 from a cluster without a directory.

**Cause.** After a 412 the client asked any known address for its cluster, and adopted the answer. Any answer to `/ping` made an address usable. Reads checked nothing.

**Fix.** Every response names the cluster in a header, so reads and refusals are checked too. Only `URLs` select the cluster (`client/identity.go`, docs/client.md), and a spool remembers it.

| Option | Why not, or why |
|---|---|
| Never change the cluster | A restore has a new ID, and gateways must follow it |
| Ask only `URLs`, and take any answer | One of three URLs may be the reused address |
| Follow any cluster that is restored from the client's | A trial restore at one dead node's address would take the writes |
| Follow only such a cluster | A re-created cluster at the same addresses was followed before |
| **A majority of `URLs`, and either a restore of the client's cluster or no sign of that cluster** | Chosen |

**Holes in the first version,** found by another independent model. A client that had started without a majority of its URLs followed any single URL; it now keeps its choice until a majority decides, and keeps asking.
After a restore by 0.4.0, version 2 of the request got 400, which failed every batch; that answer now counts as another cluster's.

**Limits.** If a majority of `URLs` is reused while the whole cluster is unreachable, that cannot be told from a replacement. A new client without a spool takes the only URL that answers.
Nodes before 0.5.0 send no header: their writes are still checked by the cluster hash, their reads only when an address comes back up.

**Cost.** 37 bytes per response. The first request of a client asks every URL, and waits about 1 s for a silent one if the others are no majority. A restore onto half of `URLs` or fewer needs new `URLs`.

**Tests.** `client/identity_test.go`, `TestRoutesRequestOfAnotherClusterIsNotInvalid`, `TestRestoredClusterNamesItsOrigin`. The three reproductions pass.
