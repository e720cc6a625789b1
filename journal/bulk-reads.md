# Bulk reads: Arrow, the wide layout, Parquet and import

An export of 106 million readings as Parquet took 42 s on one core of one node. `--wide` held the whole table in the client's memory, up to 20 million values.
`import` was slower than the live fleet. [performance.md](../docs/performance.md#bulk-reads-and-imports) has the final figures and their method.
Every run here shared 4 cores between three nodes and the client, on a machine with a load average of 120 to 340. Figures without a range are single runs.

## One batch for Arrow and Parquet

A long row has nine or ten cells, of which two carry information. The old writer built a `parquet.Value` for each, and the library then hashed each label and counted each null.
A `batch` holds spans instead, so a label costs one entry per series and a null nothing. Both encoders read it.

parquet-go's writers take one value per cell, nulls included. So the encoder writes the runs of levels and dictionary indexes itself, and takes the value encodings,
the bounds, zstd and the Thrift structures from the library. The file has the old columns and size (208 MB for 117 million readings), and row group statistics, but no page index and no bounds for string or boolean values.
PyArrow, with checksum verification, and DuckDB read the same rows from Parquet and Arrow, long and wide, for readings, latest values, aggregates and empty results. The readings also equal the CSV.

| 117 million readings as Parquet | Seconds | CPU seconds, all nodes | Of those on the first node |
|---|---|---|---|
| One `parquet.Value` per cell | 51.7 | 53.4 | 51.2 |
| Batches, pages encoded in parallel | 8.0 | 14.2 | 13.5 |

The batches account for the CPU time, and the parallel pages for the step from 14 to 8 s. zstd is now about 55% of the profile.

## Where to encode

The plan was to encode on the nodes that hold the data. That needs a new kind of page, and a part that is retried after a node's failure could no longer be
compared with what was already sent (`fanout/prefix_filter.go`). The shards are read in parallel anyway, and compression is most of the rest.
So the first node encodes up to six batches at a time, each as one slice of the scheduler. A goroutine that needs a batch which has no core yet encodes it itself, so
nothing waits for a slot while it holds one. The limit is the serial part on the first node, about the cost of Arrow without its socket. Exports beyond that can be divided by farm among nodes.
Arrow is not parallel: it is copies and one socket.

## Arrow misses 30 million

Long Arrow has 53 bytes per reading, because the format stores nulls at full width. System calls are 45% of its profile, and reading the segments 20%.

| Option | Result |
|---|---|
| Send runs of zeros (nulls, and labels with one value) from a `zerocopy.Buffer` | Built: 14.8 to 16.4 million per CPU second, against 14.6 to 15.1, on 117 million readings. The guess was a third less CPU time, but it doubles the system calls. Removed |
| Dictionary indexes of 8 or 16 bits | Not built: a reader that unifies the dictionaries of all batches needs room for every turbine |
| Overlapping buffers for the columns of nulls | Not built: arrow-go cannot write them |
| Only the value columns that occur | Not built: the catalog has no types, so it needs a first pass. That is the wide layout, at 8.4 bytes per reading |

Readers accept a stream that ends between two messages. So each piece ends one byte before a message does, and the output of a failed query or a killed node is unreadable.

## The wide layout

It needs the fields and their types before its first row, all series of a source together, and the sorted order that `--wide` had promised. A result has none of these.

| Option | Why not |
|---|---|
| Workers read each source in time windows | A new protocol. The types still need a first pass, and a field or type that appears after it aborts the answer. Sources are not sorted |
| The first node asks source by source, in a session | A session is lost with any node, and evicted under writes. Without one, a shard is no longer read at one instant |
| **Spool the result on the first node, then merge** | Chosen. The first byte waits for the whole read (0.45 s for 27 million readings), and the result is limited to 3 GiB compressed |

With the spool, the columns are exactly those of the rows, so a new field needs no rule. A field with several types gets a column for each, because
converting integers to floats would round, and a union type is unreadable for Parquet and pandas. Readings, latest values, aggregates, states and gaps share the code, and the protocol between nodes is unchanged.

## Live writes beside an export

At 270,000 readings/s, the p99 was 34 and 12 ms alone, and 101 and 32 ms beside a loop of Parquet and wide Arrow exports. Three nodes each scheduled the same 4 cores, which other
processes used too, so this does not show whether the target holds. It needs a run with dedicated cores.

## Import

| Change | Evidence |
|---|---|
| Decode 256 rows of a column at a time, convert each dictionary once, survey the columns in parallel, and skip the columns that a pass does not need | Planning a wide file of 27 million readings took 15 s until its first question, and now 2.4 to 3.0 s. A dry run of a long export fell from 3,700 to 610 ns per reading |
| Send the first row of each new series ahead of its block; buffer page headers; learn a repeated row's IDs once | A file sorted by source had sent nearly all rows with names, because eight blocks were in flight before the first answer. Wide export: 12.0 to 4.8 s, server CPU 11.9 to 3.0 s. Long export of 4.4 million: 17.9 to 8.0 s, and 14.0 to 3.9 s. The three were measured together; in the profile before, headers were 18% and learning 17% of the importer |

The first rows are moved and not copied, so a subscriber of the change feed sees each reading once. The survey still reads the whole file, so no decision depends on the order of rows.

Not done: each page is decompressed twice, once for the checks against damage. A long file stays one row per reading, with its labels, up to the client; joining its series into rows
would change the lines of rejections and the batches. A second import, which compares with stored values through CSV, is as slow as before.
