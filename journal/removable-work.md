# A search for removable work in the main job

This continues [packets-and-pins.md](packets-and-pins.md). The aim was 1.2 times the main number of 0.6.0, from the rows that it left untouched.
**That aim is missed: one change saves 0.2% of the CPU time.** No other candidate reached 1%.

## Method

Three nodes shared four vCPUs of a busy AMD EPYC virtual machine, and the generator had two more. Profiles are `perf record -e cpu-clock -g -C`, one run each:
`fleet` with 1,000 dashboards and about 7 segments per replica, and for the merges `--speedup 4` with 30 shards and 7 to 11 minutes of data.

## The candidates

A share is all the time of that work, and so bounds the gain. Only the last two rows were built.

| Candidate | Share of the CPU time | Verdict |
|---|---|---|
| A merge pass | 3.6% in all | Within the run, a reading is encoded at most twice. A later first merge leaves more segments, and each segment per replica costs a sensor's hour 0.35% |
| Starting a codec's choice from the previous block | 0.4%: the float model 0.3, the predictor 0.1 | It needs state per series, which would miss the processor's cache |
| The `pread` of each segment for a sensor's hour | 0.6 to 0.8% | A flushed block already takes one |
| Following a source's chain in the memtable for that hour | 0.8% | A second link could halve it, for more memory per row or source |
| Allocations of all requests but the write handler's | 1.7% | No call site has over 0.1% |
| Parsing parameters; planning; searching the catalog | 0.5%; 0.4%; 0.8% | A cache would replace them with misses of its own |
| A chunk's end in the system call of the next chunk's size | Under half of 1.1% | Most of that time sends the last packet, which remains |
| The fleet mean's search of each row for its field | 1.1% | Only the leader's window applies a row, so no replica repeats it |
| The shard count in each status report | 0.2% | It would need a rule of validity |
| Starting the search of a source directory near the ID | 66 samples against 77 and 63 | **No gain,** and removed |
| **No search for damaged segments until the node has seen damage** | 1 sample against 45 and 56, of about 23,000 per node | Kept |

Each replica looked at all of its segments five times per second, under the replicas' lock. That cost grows with the stored history, and was measured with under five segments per replica.
After the first damaged file it returns until the node restarts.

**Wrong guess:** that flushes repeat an expensive search for a codec. They spend their time on moving and packing values.

## Against 0.6.0, with merges

`--shards 15 --memory-limit 4GiB`, and `--speedup 8 --preload 6m --warm-up 4s --duration 75s --dashboards 1000`, which covers the main number's minutes of each shard's life. The runs alternated, and the last passed the data check.

| | 2551e67a | 8396e51a, with the change above |
|---|---|---|
| Million readings per server CPU second | 2.65, 2.21, 2.40 | **2.52**, 2.68, 2.51 |
| MiB that merges wrote | 324, 293, 421 | 248, 213, 327 |
| Write p99, ms | 57, 85, 56 | **82**, 49, 53 |

The ratios are 0.95, 1.22 and 1.04, and that of the means 1.06. Other jobs on the machine changed the results by more than that, and the newer program's runs had fewer merges.
Both programs at once on six vCPUs gave 2.31 and 2.37, but that overloaded them, with a write p50 of several seconds. An eighth of the fleet is [not the main number](steady-state.md).

## What stands in the way

The kernel's socket calls are about a quarter of the time, and the assembly kernels for parsing, transposing and printing about a sixth. In the request path outside the workers, 10%, the time is spread over more than a hundred functions.
A gain of another tenth needs fewer bytes per farm panel or fewer frames per request, which changes the answers or the latency.
