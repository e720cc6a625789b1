# A minimum cluster format

**Problem.** Release 0.5.0 could run beside 0.2.0, 0.3.0 and 0.4.0. That took 25 format gates in 20 files, two faulty parsers in the write path, and a lookup before some batches.
Five known issues remained, each about a batch or a node that crossed such an upgrade. None has an exact repair, because the old batch records lack the information.

**Decision.** Rolling upgrades start from format version 5. Older clusters stop all nodes, or pass through 0.5.0. Every disk reader stays: a cluster at version 5 can still hold
files, WAL entries and batch records of any release. A leader also still answers the batch lookup of a 0.5.0 peer; that can go with the next minimum.

## A node whose map is below the minimum

Without gates, such a node writes version 5 at once. Options, of which only the last was built:

| Option | Result of reasoning |
|---|---|
| Refuse only peers that support less than 5 | Unsafe. A 0.5.0 peer in a cluster at version 3 passes the check, and as a leader replicates the entries to a node of 0.4.0 |
| Let the controller raise the map | Data shards commit before the metadata group does. An operator who then returns to the earlier binary opens a WAL that it cannot read |
| Refuse the directory until 0.5.0 has raised it | Safe, but every old directory would need a second binary |
| Ask the members, then raise the node's own copy to the newest version | Chosen |

The node sends a hello to every member. If one runs an earlier release, it exits before it opens a replica, so the usual mistake, a rolling upgrade, costs one restart.
Otherwise it saves its map with the newest version. The existing checks then do the rest: no earlier release opens the directory, and both sides refuse each other's connections and calls.
A member that was down at the hello is thus only cut off, which consensus tolerates. A node never lowers its version, so an older map from the log does not undo the raise.

**The raise is provisional.** A node that has missed the raise to 5, and reaches no peer at its start, cannot tell that case from an upgrade of all nodes. In 0.6.0 it [stayed cut off](bugs/node-upgraded-alone-is-cut-off.md) from peers of 0.5.0.

| Option | Result of reasoning |
|---|---|
| Wait until a member answers | The last surviving directory of an old cluster could not start, so neither be exported nor recovered by force |
| Raise only to 5 | The first unsafe option above. The answer to a dial does not state a 0.5.0 peer's present version, so the node cannot refuse only those below 5 |
| Exclude earlier releases, write version 5, and take the version of the next map that has a supported one | Chosen. The first controller of an upgraded cluster commits such a map, with the newest version |

**Limit.** An emptied node that gets its first map from a node with a provisional version takes that version as final.

## The parser

The cause of two of the five issues can recur: a batch's record is filed under the greatest timestamp that parses. `TestLineProtocolDecisionsAreUnchanged` compares 945 bodies with what 9e1f934 decided,
once with an empty source cache and once with a filled one. Putting back the string rule of format 4 changes 5 of them.

## Checks

Three nodes of each of f3f39da, f3bd1e0, e4fd0fe, ef75215, 403ef11 and 9e1f934 were killed with 600 readings only in their WALs, and returned the same readings under the new binary.
The retry of a corrected batch changed nothing. Beside the first five, and beside 0.5.0 at version 3, one new node exited with the remedy.
`TestUpgradeFromPreviousRelease` covers the same under load.

Two transport tests had relied on the zero value of the format to keep their frames uncompressed, and failed once the gate was gone. They now turn compression off themselves.
