# Joint memberships for moves

## Problem

A move promoted its new replica D and removed the old one, C, in two changes. Between them, two of four voters shared a zone, and the other two were no majority.
With 600 shards and two drains, the failure of that zone stopped 6 or 7 shards.

## Options

| Option | Result |
|---|---|
| Remove C before D is promoted | Rejected by reasoning. {A, B} stops if either of their zones fails |
| Exchange C for D in one plain entry | Unsafe. {B, C} and {A, D} are disjoint majorities |
| Move to another zone first | Needs a fourth zone |
| Shorten the window | It stays open for as long as a voter is down or behind |
| General joint consensus: two lists of voters, and a leader that leaves the joint state by itself | Not built. Every user of the voter list would change, and the removal would bypass its confirmations and the map's fence |
| **One list of voters, with a marked pair** | Chosen |

For an odd number of old voters, the joint quorums are the plain majorities of all voters, and in addition each half that has neither C nor D.
So the promotion only gains a mark, and the sequence of a move, its resumption, the poll's list of members and the map stay as they were.
[docs/consensus.md](../docs/consensus.md#joint-memberships) has the rules. The leader takes the outgoing voter from the map version that fences the request, so requests are unchanged.

## What the new quorum broke

- **Removing a third voter.** The controller removes a lost A instead of C. {C, D} of {B, C, D} misses the joint quorum {A, B}. The leader therefore appends the four plain voters first.
  Without that step, the model finds a violation within 5,875 states.
- **Healing.** A group can now lead without C and D. The removal of either awaited the other's confirmation, and a fifth voter needs the plain four first. The group would have kept two copies for good.
  So the removal of D needs no confirmations, and the planner chooses it if D is lost.
- **Lost disks.** Two lost disks of four voters were no lost majority. A and B now are one. [So are most other pairs](bugs/two-lost-disks-of-four-voters.md), which the first version missed.
- **A recovering incoming voter.** Its poll awaits a lost C, so [it counts as lost too](bugs/incoming-voter-awaits-the-lost-outgoing-one.md).

## Checks

| Check | Result |
|---|---|
| [Spin](../spec/README.md#membership-change), membership and tokens | No violation. The search of two complete joint moves ran out of 8 GB after 64 million states |
| Simulation, 8,000 seeds | No failure. 3,521 joint memberships, of which 808 were reverted and 383 made plain, and 1,277 partitions as one began or ended |
| Planted bugs: only the new majority, only the old one, no plain step | Spin finds each within 15,000 states, and the simulation at seeds 121, 164 and 1,121 |
| 30 processes, 600 shards, a zone killed during two drains, three times | Every shard had a leader |
| 18 processes, 300 shards, a zone killed for good while 34 shards had four voters | Every shard had a leader and took writes. All ended with three replicas, and `verify` passed |

**Cost.** No message, entry or sync is added to a move. A joint entry has three more IDs. With three voters, finding the commit index takes 21 to 27 ns instead of 14 to 21 ns, and testing whether a follower confirms a read 25 to 35 ns instead of 13 to 15 ns (four alternating runs).

## What remains

- The metadata group grows from three to five voters, and shrinks, through four plain ones. With three zones, two of them share one. Closing that window needs an entry that adds or removes two voters.
- Moves are plain until a rolling upgrade has raised the format to 7.
- While a third voter is being removed, the group has four plain voters for two commits.
