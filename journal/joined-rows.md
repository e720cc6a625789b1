# Joining the lines of one source and timestamp

## Problem

A second load generator, written without looking at the first, sent 600,000 series in sixteen shapes to three nodes on an 8-vCPU machine. Lines of 60 fields cost 230 to 300 ns per reading.
The same readings with one field per line cost 1,300, and through remote write 1,600. Parsing was only 9% of that. The rest followed the number of rows: each has a header of 16 bytes
in two frames and three logs, is checked four times, takes a link of 24 bytes in three memtables, and is sorted in three flushes. A third of the CPU time went to the first touch of that memory.

## Options

| Option | Why not, or why |
|---|---|
| Append to the previous row while parsing | Misses remote write and gateways that send by sensor, whose rows of one source are far apart. A refusal could no longer name its lines |
| Join in the leader or in `Apply` | Under the replicas' mutex, and the frames and logs stay large |
| **Join each finished part, and keep the unjoined one** | Chosen. A hash table groups the rows by source and timestamp. After any refusal the part is sent again unjoined, so nothing else knows of it |

A part is joined only if half of the request's lines have at most 8 fields and at most half of their source's, none of its rows is named, and a quarter of the rows go away. So other traffic pays one comparison per line.

**The trap:** the [omissions](partial-batches.md) of a batch are fingerprints of rows. Once the refused series exist, the retry would be joined, match no fingerprint, and get 204.
A header flag now makes the leader refuse a joined retry of any batch with omissions. An earlier release ignores that flag, so batches with an ID are joined only from format version 3 on.

## Gain

Nanoseconds of server CPU per reading at 1 M/s, seconds 5 to 12, alternated, with a profiler attached. The commit also had the parser changes of that time, which are a few percent here.

| | Before | Without its first touches | After |
|---|---|---|---|
| One field per line, 600 lines per request | 1,800, 1,751, 1,640 | 1,280, 1,288, 1,210 | 841, 905, 810 |
| Remote write, by sensor, 1,800 samples per request | 1,758, 1,742, 1,667 | 1,221, 1,194, 1,188 | 766, 714, 709 |

The heap did not grow noticeably in the runs after the change.

## Left

`narrow`, and any layout with the sensor in a tag or a measurement, has one source per sensor and gains nothing. It needs a row format whose header is shared by many sources.
