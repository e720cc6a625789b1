# Late answers, and the limits of atomicity and of 422

**Found by** a model's reading of the journal.

## "A running node answers a write within 4 s"

Earlier runs had latencies of 7 and 11.7 s. `sensorlog bench` counts from a batch's due time and through all retries, so they need not be single answers.

Three runs started 48 empty nodes on four cores of a busy machine, and sent 4 million readings/s for 15 s. By the nodes' own histograms, all 27,000 requests were answered within 2.05 s, and none got 503. The client's worst latency was 2.2 to 3.2 s.
The runs on separate machines and the hour of faults were not repeated. So no late answer is known, and none is ruled out: a node that gets no processor time answers nothing.

## Atomicity ends at 16 MiB for one shard

A request is atomic because it is one log entry, and an entry must be bounded ([large-entry-causes-elections.md](large-entry-causes-elections.md)). Beyond the bound a node can refuse the request or divide it.
With a batch ID it refuses. Without one it divides, since stock collectors discard a batch on 413. After a failure the answer is 503 with the outcome `unknown`, and a retry completes it.
Staging the pieces and applying them at once would need a new format for segments; [admission.md](../admission.md) has that option. `TestPartlyStoredOversizedRequestHasAnUnknownOutcomeAndARetryCompletesIt` shows the limit.

Telegraf 1.39.3 confirmed that against a mock: its `influxdb` output discards the batch on a 413 with JSON. A refusal would also end the documented upload of files up to 128 MB.

## One line exceeded the entry limit

A piece holds whole rows, and a line could have 128 MB of strings. A line above 15 MiB of text is now invalid, on every node alike, and a piece ends before a row that would take it past 16 MiB. `TestNoLineExceedsTheEntryLimit` shows both.

## A reused batch ID gets 422 only while it is recent

On disk a batch is filed under its greatest timestamp, which other content does not share. So only the table in memory can find an ID alone, and ten minutes of 60,000 IDs per second would take 576 MB.
Nothing is lost after the window: other content is written as a new batch, and a true retry is still recognized from disk. The 422 only helps to find a client that reuses IDs.
