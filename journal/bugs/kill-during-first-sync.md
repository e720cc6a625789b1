# A kill during the first sync made a node distrust its disk

**Found by** an independent model's reproduction on real processes.

**Symptom.** Beside a dead peer, every shard stopped until `node vouch`.

**Cause.** The WAL's last frame had the new process's incarnation, and the witness still the former one's.

**Fix.** A disk is also current if its last frame directly follows the witnessed one. The start then stores that frame in the witness, so that the next kill is covered too.

**Why it is safe.** The disk holds the witnessed frame, as before, and nothing that depends on a frame is sent before the witness has it. A process on another machine had no witness, so its first frame says that the replicas are recovering.

**Test.** `TestKillDuringTheFirstSyncKeepsTheDiskTrusted`.
