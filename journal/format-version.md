# One format version for the cluster

## Problem

Release 0.2.0 had three ways to work beside an older node: a level in the frame number, a flag that chose the segment version by whether such a frame had been seen in the last moments,
and a PromQL fallback that took any invalid request for an old peer. Each guessed from local evidence. A node that had not yet heard from an old peer could write a segment that the peer
later had to download. The next release changes log entries, segments, manifests and the query protocol at once.

## Options

| Design | Decision |
|---|---|
| Capabilities per connection | No: a log entry or segment outlives the connection, and reaches nodes that its writer has never met |
| A version in the cluster map, raised by the operator | Allows a rollback after a trial, but a forgotten command leaves fixes for lost writes switched off |
| **A version in the cluster map, raised once every node reports support** | Chosen. To try a release with a way back, leave one node on the old one |

Readers accept every format at all times, and only writers look at the version. So it does not matter that nodes learn of a raise at different times.

## Refusing the old release

Its code cannot change, so the refusal uses checks that it already makes:

- The version is the first byte of the encoded map, not a JSON key. An old controller would drop an unknown key at its next update. It can never see a map of version 2.
- Both identity files are rewritten at the raise. Otherwise the old binary would start from the older copy, and open replicas that it cannot read. Its message unfortunately advises emptying the directory;
  the manual says to ignore that. This release names the version instead, and does not fall back to the other copy.
- A request states the cluster's version and the sender's newest. The old release refuses the first, and a raised node refuses a missing second. Open connections to such a node are closed at the raise,
  because a node may have been downgraded just after its report.

A node that is down prevents the raise, since nothing is known about the binary that it will return with.

## Checked

With the binary of 0.2.0: a cluster founded by one new and two old nodes had version 1 and took writes at each step of the upgrade, and had version 2 within seconds of the last one. The old binary then refused its
data directory, and an old node that tried to join logged the reason. `TestUpgradeFromPreviousRelease` runs the rolling upgrade under load.
