# One large entry caused elections in every group

**Found by** an independent model's reproductions on real processes, one of them with peer links of 100 Mbit/s.

**Symptom.** A legal batch of 14 MB never committed, and each attempt ended the terms of all groups. After a deletion, one batch became an entry of 115 MB. A binary part could have 64 MiB.

**Cause.** All groups of two nodes share one connection, so an entry that takes 1.1 s to send holds up their heartbeats for longer than the election timeout. And two paths built entries beyond the limit of 16 MiB.

| Option | Why not, or why |
|---|---|
| Interleave heartbeats with chunks of the entry | They still wait behind the socket buffers of both kernels, and of any proxy: several MB |
| A second connection for heartbeats | Doubles the frames and connections of a large cluster. Used only at need, it requires that the sender knows what is still on its way |
| Smaller entries | Gives up the atomicity of a batch |
| **Arriving bytes count as heartbeats** | Chosen. No new message, and it is independent of buffer sizes |

**Fix.** The transport reports that bytes are arriving. If that node's heartbeats are overdue, its followers here postpone their elections and tell it so, and leaders here keep counting it as active.
Only timeouts move: no read is confirmed and no entry acknowledged, so the safety argument and the models are unchanged. It ends after 15 s, and does not apply while any group's heartbeats arrive, so a leader that has silently stepped down is still replaced.

That passed at 100 Mbit/s. At 40 Mbit/s the terms of one node's groups still rose, because a commit of 2.8 s counted as a slow leader. After an entry of 4 MiB or more, slow commits now do not count for as long as it would take at 10 Mbit/s.

Rows of dropped series are given names only up to 16 MiB. Beyond that the answer is 503, and the retry is parsed without the cache and written in pieces. With a batch ID it [cannot happen](limits-depend-on-cache.md).
A binary part above 16 MiB gets 413, unless the client marks it as coming from a spool of a release before 0.4.0. Dividing such a batch under new IDs would store it twice if an earlier attempt had committed.

**What remains.** Writes and reads between two nodes still wait while a large entry occupies their link. One line is never divided, so a line with hundreds of long strings is a larger entry, as is a batch of such a spool.

**Costs.** A slow leader that keeps getting entries of 4 MiB or more does not hand over. A busy connection takes the replicas' mutex up to 40 more times a second. A program built with a client before this release gets 413 for a part above 16 MiB.

**Tests.** `TestCongestedLinksCauseNoElection`, `TestCongestionConfirmsNoRead`, `TestBytesFromANodeDoNotPreventElectionsForGood`, `TestOneLargeEntryIsNotTakenForASlowLeader`, `TestLargeFrameIsReportedWhileItArrives`, `TestRowsOfDroppedSeriesStayWithinTheEntryLimit`, `TestOnlyAnEarlierSpoolMayExceedTheEntryLimit`.
