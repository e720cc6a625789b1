# Collectors lost or held back valid lines

**Found by** an independent model's tests of Telegraf 1.38.4 with the supplied files, and of the official client of InfluxDB 1, on real processes.

## One line outside the scope

**Symptom.** After one line without the tag `farm`, a gateway with a scoped token delivered nothing more. By reading, Prometheus discarded each such batch.

**Cause.** The scope refused the whole batch with 403, which Telegraf repeats forever, and on which other collectors discard their batch.

**Fix.** For Telegraf and Prometheus, such a line is an invalid line with the cause `scope`, and the others are stored. A line that claims another farm's turbine is too: after a leader's refusal, the node
asks about each source separately, and parses the body again without the refused ones, so the directory never sees them.

Three answers stay 403. With a batch ID, a retry under a wider scope would be a duplicate, and report the omitted lines as stored. `accept_partial=false` asks for a refusal.
A request without any permitted line probably has the wrong token, and Telegraf keeps it.

**The first version** applied this to every client, and gave Telegraf 400 even without a permitted line. A model's review rejected both: it broke the documented "403, and no line is stored" for programs that can divide a batch, and a mistaken token made Telegraf discard everything.

**Cost.** A whole batch of foreign lines still blocks Telegraf, until its token or its tags are corrected. A request that claims another farm's turbine takes one more round trip and a second parse.

**Test.** `TestLinesOutsideTheScopeCostACollectorNoOtherLines`.

## A backlog of wide lines

**Symptom.** After an outage, Telegraf's output `influxdb` discarded 4,000 of 4,200 lines with 500 fields.

**Cause.** A full batch of 41 MB exceeded the write memory of a node of 512 MiB, and that output neither divides nor keeps a batch after 413.

**Fix.** The node keeps a collector's compressed body. If the request turns out too large, it verifies the checksum and the size, and then decompresses and writes one piece at a time.

| Rejected | Problem |
|---|---|
| A 413 in plain text | Telegraf would repeat the same batch forever |
| A smaller `metric_batch_size` | It only moves the limit, and lowers the rate while a node is paused |
| Pieces for every client | A program that divides its batch after 413 would lose its atomicity |

**Cost.** Such a body is decompressed up to three times. A collector's body above a 64th of the request limit stays in memory in compressed form until its answer.

**Limits.** A batch above 128 MB, or an uncompressed one above the memory, still gets 413.

**Found in the fix,** by an independent model's test:

| How it showed | Fix |
|---|---|
| The first piece alone decided between 403 and a partial write | The answer is 403 only if no piece has a permitted line (`TestScopeRefusesPiecesOnlyWithoutAnyPermittedLine`). Other clients than Telegraf get 413 again, since pieces cannot keep their "403, and nothing stored" |
| A piece ended inside a string of 1 MB, whose content was stored as lines | A piece grows while its last quote may open a string (`TestPieceDoesNotEndWithinAnOversizedString`) |
| Eight senders of 22 MB that compress only to 11 MB got 25 to 65% of another client's acknowledgments from a node of 512 MiB; 0.6.0 gave 93%. A batch that compresses to 47 MB got 413 | None. The kept body takes write memory. That is the price of not discarding a backlog |

**Tests.** `TestGzipBodyBeyondTheMemoryLimitIsWrittenInPieces`, `TestRefusedGzipBodyBeyondTheMemoryLimitWritesNothing`, `TestFailedPieceOfAGzipBodyHasUnknownOutcome`.

A further independent test found two faults in those corrections. The closing quote of `"YWJjZA=="` passed for an opening one, so a piece grew until the batch got 413 (`TestStringWithAFinalEqualsSignDoesNotExtendAPiece`).
And a permitted line that its shard refused did not count as permitted, so the batch got 403 (`TestPermittedLineThatAShardRefusesPreventsThe403OfPieces`).
