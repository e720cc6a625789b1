# Remote read

**Problem.** Rules need a Prometheus server that sees the readings. The protocol has two responses: one snappy block of samples, which is all that Prometheus 2.42 accepts, and frames of XOR chunks, whose series must be sorted by their labels.

| Option | Outcome |
|---|---|
| `remote.NewReadHandler` over a `storage.Queryable` | Its package brings the SDKs of AWS, Azure and Google, gRPC and the OpenTelemetry collector into the server: 779 packages. It answers most errors with 500, and compiles regular expressions without a limit. Not built |
| `prompb` and `chunkenc` alone | Chosen. The framing is three lines |

**Order.** Labels sort by the sensor's name first, and shards store by source, so no merge of the shards' streams gives that order.

| Option | Outcome |
|---|---|
| List the series, then read them in sorted batches | One fan-out per batch, and each sees another snapshot of its shard. A failure comes after bytes were sent. Not built |
| Encode in the order of arrival into a temporary file, and sort the extents | Chosen. Memory is the labels and 2 MiB. Every failure of a shard precedes the status line. The first byte waits for the last shard |

**Frames.** Prometheus's server splits a series at 1 MiB, but its client makes a separate series of each frame. The first version built a frame in memory, so a node with 1 GiB split 30 days of a 2 Hz sensor in three. Now the checksum comes from a second read of the file, and a frame holds up to 48 MB on any node, below the client's limit of 50 MB.

**Failed reads.** Prometheus turns an error of remote read into a warning. No status code avoids that, so the sample rules have an alert on absent readings, and `keep_firing_for`.

**A wrong guess.** The first test restarted Prometheus with an empty data directory, and expected it to restore its alerts from the `ALERTS_FOR_STATE` that it had written back. It does not: its rule manager evaluates through remote read, but restores from local storage alone.

**Measurements.** Three shared cores, 1 GiB per node, three runs, in milliseconds. Prometheus 3.16's client library decoded the chunks in a manual check; the tests run Prometheus 2.42, which accepts only samples.

| Read | Samples | Chunks |
|---|---|---|
| One 2 Hz series, 15 minutes | 1.2 to 1.6 | 0.8 to 2.6 |
| The same, a day | 15 to 29 | 13 to 18 |
| The same, 30 days (36 MB) | 422 | 401 to 446 |
| 20,000 series of 2 samples, three nodes | 89 to 105 | 101 to 149 |
| 20,000 series of 200 samples (32 MB) | Not measured | 563 to 646 |

With a peer killed 50 ms into the last read, the response had the same bytes. With the coordinator killed, the client reported an incomplete body.
