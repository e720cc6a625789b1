# Tombstones in memory

**Problem.** Each fleet-wide deletion kept 8 bytes per series on every node until retention passed its range, and every read searched every tombstone for every source.
220 deletions, even of empty ranges, exhausted 3 GiB, and slowed `latest` from 52 ms to 3 s.

| Option | Why not, or why |
|---|---|
| Drop a tombstone once no local segment needs it | A follower that was away gets only later segments, and would keep the deleted readings. A repair can also insert an older segment |
| Keep the selectors, and evaluate them on each read | Read cost still grows, and at a rate that the client controls |
| ID ranges alone | A fleet-wide deletion is one range, but one sensor on irregular turbines is a range per source, so the cost still grows |
| **ID ranges, kept in the file for good and in memory only while a segment that they overlap is not cleaned** | Chosen |

Whenever a segment enters the list, the tombstones of the segments after it are read again. That has one bad case: the repair of an old segment while the later
one with the tombstone is damaged too. Failing the repair would deadlock, since the later segment may be replaced in parts. So the repair succeeds, and reads and merges of that
replica fail until the tombstones can be read (`TestRepairWithUnreadableTombstonesGivesNoWrongAnswer`).

Three nodes with 2 million series and 220 deletions of empty ranges, on a busy machine, one run each:

| | Before | After |
|---|---|---|
| Peak resident memory, at a limit of 3 GiB | 4.2 GiB | 0.45 GiB |
| `latest` of one sensor, before and after the deletions | 60 to 143 ms; 1.0 to 1.8 s | 28 to 80 ms; 63 to 110 ms |
| p99 of writes meanwhile | 3.5 s | 56 ms |

The second figure for `latest` includes 3,000 further writes and a flush, whose share was not separated.
