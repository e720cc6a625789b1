# Checking cached IDs without a pass over the values

## Problem

The [name checksum](../docs/formats/row.md#name-checksum) has one term per value. The parser walked each finished row again to sum them (8 ns per `fleet` reading), and so did the leader,
with cache misses on the source's key and field list (10 ns). On `narrow` the two took 71 ns, much of it for hashing the key of every row.

## Options

| Option | Result |
|---|---|
| Skip the check while the IDs come from the present leader's term and process | Not built. After any election every cached source needs a new proof, and a retry that meets another leader needs the sum after all |
| Prefix sums over runs of fields | Not built. The term is not linear in the source, so 0.5.0 and its clients would need the old sum too, and finding the runs is the same walk |
| A vector walk on the leader | Not built. An estimated 4 ns would remain, in cache misses |
| **Sum the terms in the parser's field loop** | 8 to about 1 ns. The seven instructions depend on no value |
| **A second checksum, of all known fields of each row's source** | The leader's 10 to 0.7 ns |

The [schema checksum](../docs/formats/row.md#schema-checksum) keeps no state about terms or processes. If sender and leader know the same names for the same IDs, any row that the sender has built is right.
If not, the name checksum decides as before, in the same proposal. The catalog keeps 8 bytes per source for it. The sender's factor is in the immutable layout, so a concurrent update of the cache cannot pair it with other indexes.

It is stated only for a part's first attempt, and only if the line parser has numbered all its numbered rows. A client's rows could use a field outside the stated ones, so binary writes keep the walk.

## Gain

Nanoseconds per reading over three nodes, from kernel profiles.

| | Before | After |
|---|---|---|
| `fleet`, second 50 to 70 of an empty cluster: both checksums; the parser | 18.4; 23.4 | 0.7; 24.4 |
| `narrow` | 71 | 12 to 14 |
| `tidy` through the Go client | Not timed | 5, of 60 in all |

## Wrong guess

That nodes would often lack a field that another node has just defined, so that many parts would need the walk. In that profile, while rare sensors still appeared, the walk took under 0.2 ns.

## Left

Joined parts, and so remote write, keep the walk, once per joined row: 7 ns. So do sources whose fields come through different nodes, and those with dropped fields until the catalog's compaction.
