# `status` was healthy with two voters and a learner

**Found by** an independent model's test of the documented rolling restart, on real processes.

**Symptom.** While a shard's third replica was being copied, `status --wait` passed. The next restart then stopped the shard.

**Cause.** The warning about fewer than three replicas counted learners.

**Fix.** It counts the others. A move of a shard with three voters is still only a notice.

**Test.** `TestLearnerDoesNotCountAsTheThirdReplica`.
