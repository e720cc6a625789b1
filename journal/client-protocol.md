# The Go client's protocol

## Where names become IDs

The client holds each batch as named rows. That form is hashed for the batch's fingerprint, spooled, and converted to numbered rows for each attempt.
So a retry is recognized whatever the client has cached, and a spool outlives a cluster's IDs. The cost is about ten times the size in memory and in the spool.

Epochs start at 0 in every cluster, so they cannot tell a recreated cluster at the same address from the old one, and cached IDs would file readings under
other series. Each request therefore carries a hash of the cluster ID.

The receiving node validates every value. `BenchmarkWriteBinary`, in ns per reading on a loaded machine: `tidy` 6.4, 7.6, 7.6 and `fleet` 7.2, 8.5, 10.1, against
17 to 22 and 29 to 45 for line protocol.

**Wrong guess:** that this would show on a cluster. At 2 million `tidy` readings/s on three nodes, one run each gave 1.30 million readings per server CPU second
against 1.21 for line protocol. At that version and rate, frames and syncs cost far more than parsing.

## Order and pipelining

| Option | Consequence |
|---|---|
| One batch in flight per shard or source | Consecutive batches of a gateway have the same sources, so nothing would be pipelined |
| Sequence numbers checked by the leader | Replicated state per client, which must expire |
| Wait only for earlier batches with a common source and an overlapping time range (chosen) | The stored values equal those of call order. Different timestamps may become visible out of order |

## Routing

A farm's batch is about 20 KB and touches every node. Splitting it by leader saves forwarding, but triples the HTTP requests. Three nodes, `tidy` at 3 M/s,
8 s runs, alternating, on a loaded machine; million readings per server CPU second:

| | Runs | p99, ms |
|---|---|---|
| Every leader gets its own request (`minDirectBytes = 1`) | 1.05, 1.26, 1.32 | 16, 21, 24 |
| Only leaders of 64 KiB or more (chosen) | 1.29, 1.24, 1.43 | 28, 14, 20 |

The gain of about 9% is near the noise, and the threshold itself is an estimate. With hundreds of nodes the first option would make about 70 requests per batch; that was not measured.

## Failover

A short timeout would leave a paused node quickly, but would abort every request on a slow uplink. After 500 ms without an answer the client instead pings
the node and another one, and gives up only if the other answers a second earlier.

`fleet` at 1 M/s on three nodes, one run each, with the stored data checked: the worst acknowledgment was 90 ms when a node was killed, and 1,553 ms when one was paused for 6 s.
