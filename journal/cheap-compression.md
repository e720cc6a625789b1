# A compressed answer for the cost of a plain one

gzip at level 1 took 1.8 ms per MB, several times the cost of sending the plain bytes. So a busy node turned it off, just when its network needed it.
Sending one series of a JSON panel, 175 bytes, costs about 35 ns more than sending it compressed. That is the budget.

## The design

The printer knows where its text repeats. It gives the compressor two hints per series: the name, from an earlier source, and the labels with the timestamp, from an earlier series of the same source.
The compressor compares the bytes before it uses a hint, so a wrong hint costs bytes and never a wrong answer. The rest is mostly digits.
One fixed Huffman code gives those 4 bits each, so two vector lookups encode 28 at a time, and no table is built.

A piece that has no hints, or that shrinks by less than a quarter, gets the general compressor. Its 1 MB is held only during one piece, so it needs no reservation that could fail.

| Option | Verdict |
|---|---|
| Precompressed bits for each source's labels | Not built. Their distances depend on the neighbors, and the checksum needs the plain text anyway |
| A faster general compressor | Rejected by arithmetic: about 14 hash probes per series, against two hints |
| **Hints, and a fixed code** | 13.6 bytes per series, a ratio of 13. Level 1 had 15.4 on another farm |

## Each change by itself

A microbenchmark on three real farms, ns per series beyond printing, on a busy AMD EPYC virtual machine. Equal runs differed by about 15%.

| | |
|---|---|
| First version | 47 |
| No branch on a number's length; equal lengths for all distance codes; timestamps as their own keys | 35 |
| Hints in three short loops; prefetching the text; CRC-32 with four accumulators (3 of this: the standard library's AVX-512 loop has one) | 24 |
| Two more hints for a source's first series. On `narrow` they take 43 bytes per series to 18 | 24 to 29 |

Wrong guess: 20 from the instruction count. The first version's time went to mispredicted branches, and to comparing text that had left the first-level cache.

In [whole runs](latest-panels.md#whole-runs), latest-value queries cost 154 ns per reading compressed and 157 plain, on loopback without TLS, where plain bytes are cheapest.

## What still costs more

| Answer | Ratio | Cost |
|---|---|---|
| `compact` | 2.3 | 4.5 ns per series to compress, for about 2.4 less in sending |
| Numeric readings as JSON, with a hint per timestamp | Over 3 | Not timed by itself |
| CSV, line protocol, strings, and PromQL other than a bare selector at an instant | As before | The general compressor's 1.8 ms per MB, now also on a busy node |

A client on loopback still gets plain text unless it refuses that, because Go's client asks for gzip by default and would decompress on the node's own cores.
