# A forced recovery silently restored earlier tokens and retention periods

**Found by** an independent model's test of the operator's tools on real processes.

**How it showed.** One node was stopped while the first token was created, or a token was revoked, and while retention went from `30d` to `forever`. The other two lost their disks.
After the forced recovery the cluster was open, or accepted the revoked token, and would have resumed the expiry at the next midnight. Nothing said so.

**Cause.** These settings are records of the cluster map, which continues from the survivor's. The listing treated the metadata group like a data shard.

**Fix.** The survivor cannot know what it missed, so each setting takes the safe side where there is one.

- The retention record holds the epoch in which its periods were confirmed. In a later epoch no floor rises until `retention set --confirm`. This needs no write during the recovery, so an interrupted command cannot skip it.
- A token in the confirming request is evidence that the cluster required tokens. If the kept map has none, the confirmation is refused.
- The listing says that changes of tokens and retention can be lost.

| Option | Why not |
|---|---|
| Adopt the request's token as the first admin token | A token for another cluster in the environment would lock out the collectors of an open one, and most discard batches on 401 |
| Revoke all tokens, as `restore` does | Collectors keep running during a forced recovery, and would discard batches |

The first version also ended the pause at `retention set --readings` without `--confirm`. Another independent model showed that this resumed a reverted period of the rollups (`TestUnconfirmedReadingsPeriodDoesNotConfirmTheRollupsPeriod`).

**Still open.** A revocation that only the lost disks held is lost like any other write that only they held: `TestForcedRecoveryRestoresOnlyARevocationThatWasReportedAsIncomplete`. The same holds for the first token, if the operator passes none.

**Tests.** `TestForcedRecoveryPausesRetentionUntilThePeriodIsConfirmed`, `TestForcedRecoveryWithATokenDoesNotOpenTheCluster`.

**Cost.** Retention needs one confirmation after a recovery of the metadata group, also after one by an earlier release.
