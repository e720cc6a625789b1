# Tokens and TLS

## An unknown token: 401 or 503

Most collectors discard their batch on 401. Tokens reach a node asynchronously, with the cluster map, so "not in my map" does not mean "invalid".

| Option | Verdict |
|---|---|
| 401 from the cached map | Loses the first batches of a new gateway, and all of them on a node with an old disk |
| A sequence number in the token; 503 if it is above the node's last | Needs no call, but a token of another or a restored cluster gets 503 forever |
| The existing empty map update as a read barrier | Each unauthenticated request would commit a map version and push it to every node |
| **A read-only call to the controller, after a linearizable read** | Chosen. 401 is then certain, and 503 means only that the metadata group is unreachable |

The call must start after the request arrives. Joining a running one, as `singleflight` does, can miss a token that was created meanwhile;
`TestUnseenTokenIsNeverInvalid` has that order. Requests therefore join the *next* call, of which a node starts at most four per second.
A secret without the prefix `slt_`, such as a collector's placeholder password, gets 401 without a call.

A known token costs one SHA-256 block and a map lookup: 156 to 186 ns, or 316 to 361 ns with the header parsing and the origin check, without allocation
(`BenchmarkAuthenticate`, `BenchmarkCheckRequest`, three runs each). A cache of verified secrets was not worth building.

## The first admin token

| Option | Verdict |
|---|---|
| The first caller of a set-up endpoint gets it | A race with anyone who reaches the port |
| Print it in the log, or write it to the data directory | A secret in logs and disk images |
| A token file from the certificate command | A second secret to distribute, which cannot be rotated |
| **A node's certificate has the admin role** | Chosen. That key already controls the cluster through the peer port. It also works when the metadata group, and with it every token, is lost |

Asking every client for a certificate would make browsers prompt, so the HTTP listener asks only clients whose server name indication is the members' fixed name.

## Turning tokens on without TLS

Release 0.5.0 let one node miss the announcement of the first token if its port refused connections, and covered paused nodes with a pause detector and a lease of one second
([the bug](bugs/node-without-token-record.md)). A firewall that rejects connections defeated the first guess.

| Option | Verdict |
|---|---|
| Enforcement only by a flag such as `--require-tokens` | A script that creates a token and expects a closed cluster would silently get an open one. Beside the chosen rule the flag adds nothing, and a new cluster with it has no way to its first token |
| Commit the token, and then wait for every node | A failure would leave a cluster that is closed on some nodes, and an HTTP client without the secret |
| **Every node saves the announcement before the token is committed** | Chosen. No kind of network error is an exception, and a node with the announcement asks the metadata group for each request, so no clock is involved |

The pause detector, the lease, and the confirmation before each admin request are gone. The cost is that a stopped node must be started or removed first.
The confirmation after a start stays: a first plan deleted it too, but a disk copy from before the announcement is within the fault model, and such a node would be open.

## Secrets and revocations

The command generates the secret and sends its hash, so a repetition is idempotent and no response holds a secret. Sending the secret itself would let the node check its form, but proxies log URLs.
A node therefore accepts a known secret of any form. After a lost response the repetition may get 401, because the change has ended the caller's access; the command then lists the tokens with the new secret.
A request without the hash still gets a generated secret that a lost response loses. Deriving it from the caller's token would let a leaked token predict its replacement.

A cut-off node cannot tell a revocation from none, and a lease would stop all writes while the metadata group is down. So `token revoke` reports the nodes that have not saved it.
HTTP keeps status 200, since the revocation is committed. The record keeps the last 256 revoked IDs, so that a repetition is not refused like a misspelled ID.

## DNS rebinding

The peer port looked safe from web pages, because its custom headers need a preflight. After rebinding a page is same-origin, and needs none.
The peer port now refuses any request with `Origin`. The standard library's cross-origin check exempts `GET`, which starts profiles here, so it is applied as if each request were a `POST`.

## What TLS costs

`TLS=1 bench/run.sh sensorlog --profile tidy --rate 4e6 --warm-up 6s --duration 20s` (`fleet`: 2e6), three nodes, TLS on both listeners, with a token.
Figures are millions of readings per server CPU second, in alternating runs, each with 0 mismatches in its check. The 32-vCPU machine was shared, with a load
average of 13 to 76, and equal runs differ by up to 30%. The runs are too short to include merges, which would make TLS's share smaller.

**`crypto/tls` directly on the socket** (commit 69f981c) cost about 20% on `tidy` and 14% on `fleet`:

| | Plain | TLS | TLS over plain |
|---|---|---|---|
| `tidy` | 3.49, 3.82, 3.26, 2.96 | 2.85, 3.01, 2.59, 2.89 | 0.82, 0.79, 0.79, 0.98 |
| `fleet` | 2.04, 2.01, 1.74, 1.76 | 1.72, 1.55, 1.53, 1.62 | 0.85, 0.77, 0.88, 0.92 |

The cipher was the wrong suspect. In one node's profile AES-GCM had 4.7% of the samples, and the socket reads and writes below TLS had 15%: `crypto/tls` makes a
system call for about every record of 16 KiB.

**`recordSocket`** reads ahead and coalesces writes below TLS, up to 256 KiB per raw system call. It gains 19 to 31%. Its read and write halves were not measured apart.

| `tidy` | Runs |
|---|---|
| TLS, direct | 2.77, 2.94, 2.95, 2.75, 2.40 |
| TLS, `recordSocket` | 3.40, 3.67, 3.57, 3.60, 2.85 |
| Plain | 3.42, 3.65, 3.22, 3.23, 2.75 |

A later series of 16 s runs agrees that the remaining cost is below the noise:

| | Plain | TLS | TLS over plain |
|---|---|---|---|
| `tidy` | 2.92, 3.33, 3.18 | 3.21, 3.17, 3.47 | 1.10, 0.95, 1.09 |
| `fleet` | 1.89, 1.74, 1.70 | 1.79, 1.90, 1.70 | 0.95, 1.09, 1.00 |

TLS is not free: the cipher still takes 7% of a node's profile. Something else in its path offsets that. Two candidates are the raw reads on the HTTP listener, which
plain connections lack, and the send queue, since a TLS frame is never written from the sender's goroutine. Plain `tidy` with direct writes turned off gave
3.05, 3.62 and 3.23 in the same series: 2 to 9% above plain in each pair, which three noisy pairs do not prove. It was left as it is, because direct writes were
chosen for small nodes with many peers, which these runs do not cover.

Handshakes were not measured: the benchmark keeps its connections open.
