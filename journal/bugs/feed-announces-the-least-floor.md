# A subscriber keeps readings that only some shards have expired

**Open.**

**Found by** a model's review of [shards with different floors](../retention-floors.md#shards-with-different-floors).

**How it shows.** A copy of the change feed has readings that queries no longer return. No reading is lost or changed, and the copy is right again once the other shards' floors have caught up. It takes one of these:

- The cursor is from before a floor that only some shards have logged, and outlasts the forced recovery that lost it. A restore ends every cursor, and a recovery those of the shards that it recovers.
- A selector of kept series is removed while the floors differ.

A subscription that starts with `cursor=snapshot` afterwards is right.

**Cause.** A `floor` event applies to every series, so it has the least floor of the shards.

| Option, none of them built | Why not |
|---|---|
| Announce the greatest floor | The copy loses readings that other shards still have, which is worse |
| A `floor` for each shard | Subscribers do not know the shard of a series, and those of 0.6.0 would apply it to all |
| An `expiry` for each series of the shards that are ahead | Keeps the meaning of the events, and is the best candidate. But a cursor has only the least floors, so it cannot tell which shards have sent them. It needs floors in each position, a flag in the round, and a delay, since the floors differ for a moment at every rise. Without those, each round repeats an event for every series |
| Status 410 while the floors differ | The new snapshot's cursor cannot be told from the old one either, so the subscriber would start again for ever |

**Test.** `TestKnownIssueSubscriberKeepsReadingsThatOnlySomeShardsHaveExpired`.
