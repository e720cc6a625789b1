# `verify` failed on intact data while a replica moved

**Found by** an independent model's test of the operator's commands, in about 1 of 45 runs around moves.

**Cause.** The leader asked every member of its configuration for a digest, also one that a move had yet to create, or had just removed.

**Fix.** Such a member is left out if its node answers that it has no replica. Every other error, and an absent replica that is not moving, still fail the command.

**Test.** `TestVerificationOmitsOnlyTheAbsentReplicasOfAMove`.
