# A leader with an outdated map logged the old directions again

**Found by** an independent model's reading of the retention code. Shown by a package test, not on real processes.

**Cause.** Every 2 s a leader logs its map's settings where the shard differs. Floors only rise, but directions have no order, so an outdated map undid a new declaration, possibly just before readings expired under it.

**Fix.** Before it logs other directions, the leader fetches the committed map.

**Cost.** Such a shard also gets its new floor only once the metadata group answers.

**Test.** `TestLeaderWithOutdatedMapKeepsNewerDirections`.
