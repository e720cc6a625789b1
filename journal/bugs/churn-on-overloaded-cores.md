# Churn runs on overloaded cores

**Found by** the history checker with 0.4.0: reads got 503 for 90 s (seed 8140017), three voters took over 90 s (7330001, 8110005), and backups failed (8110009, 8140011). **Partly fixed.**

Each seed of `TestRandomFaultsWithChurn` ran once at 403ef11, on two cores that the full-size overload tests also used.

| Seed | Result |
|---|---|
| 8110009 | Passed in 471 s |
| 7330001, 8140011 | A backup did not finish in 90 s. The histories had no violation |
| 8140017, six nodes | The same backup failure. The run's limit of 10 minutes ended the check of its history |
| 8110005, six nodes | No failure before that limit; history not checked |

Neither the 503s nor the slow voters were reported. The cause of the slow backups is not proved. By reading, a backup starts a new round over all shards whenever
a rebuild of the directory falls within a round, and the workload rebuilds about as often as a round takes on such cores.

`TestFullDisksRefuseWritesServeReadsAndRecover`, which had once failed beside seven other tests, passed 8 of 8 runs, four at a time on three cores. All 11 `TestFullSize…` tests passed.

## After the fix of the backup

[backup-restarts-at-each-rebuild.md](backup-restarts-at-each-rebuild.md) proves and removes that cause. Each seed then ran once, on two cores that compilers and other tests also used.

| Seed | Backups | Result |
|---|---|---|
| 7330001 | 26 and 41 s | Passed |
| 8140011 | 7 and 15 s | Passed |
| 7340001 | 29 and 40 s; both restored and verified | **Failed:** an aggregate after the last write got 503, since one of six nodes sent nothing for its idle timeout. The history had no violation |
| 8140017, six nodes | Not reached by the test's check | **Failed:** after a forced recovery, the status still showed one of seven nodes as down after 90 s. Writes exceeded the latency limit, and one of a new turbine was never acknowledged |

In the last run the nodes and the test used both cores fully.
A single round of a backup can also still exceed 90 s on such cores.

Both seeds later failed again. [aborted-dials-starve-exchanges.md](aborted-dials-starve-exchanges.md) has one cause, its fix, and what remains.

## On a machine that loses half of its CPU time to its host

In two CI runs, at 774f9f9 and ae1c5a5, five runs of the random fault tests had 13 writes that took 5.0 to 6.0 s, and broke no other promise.
A write's deadline is 3.7 s from the start of its handler. In the histories, the same nodes answered other requests meanwhile, so no stall of the whole machine explains the excess. A wrong guess was that the deadline counts ticks, which a starved node drops; it counts real time.
In the history that was read closely, the late writes reached their handlers up to 1.5 s after the call, and several were concurrent copies. That suggested a delay of new connections, which was wrong too.
The causes were [the token check](token-check-extends-write-timeout.md) and [the recorder's compression](history-counted-its-own-compression.md).
