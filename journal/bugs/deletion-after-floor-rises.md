# A deletion succeeded without effect after the floor rose

**Found by** an independent model's test of retention against deletion.

**Symptom.** A deletion of part of a day, sent just after `retention set`, got 200 with a count and removed nothing.

**Cause.** Only the receiving node checked the range, against its cached floors. The store shrinks a range to whole days below its floor, silently.

**Fix.** The leader checks the range when it appends the entry, against the applied floor and the one that it has appended. That is after the selectors are resolved, during which a floor can pass. The shrinking stays for entries of earlier releases, which replicas must replay alike.

**Test.** `TestLeaderRefusesADeletionThatTheFloorWouldShrink`.
