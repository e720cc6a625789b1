# An idle subscription waited twice for the directory

**Found by** an independent model's fault test on nine real processes. It was a regression of the idle wait, and never released.

**Symptom.** The metadata group and a shard lost their majority. A subscription that named an unwritten turbine was silent for 11.1 s before its abort, against 8.6 s with rounds alone.

**Cause.** Between rounds, the subscription checks that its plan has no new shard. That lookup blocked for 2.5 s, during which the subscription also ignored its watch. The next round then repeated the lookup.

**Fix.** The check runs in a goroutine. A change of a log, or 400 ms without an answer, starts the round. The abort now follows after 9.0 s. A shorter timeout would make every subscription of a distant node run rounds.

**Test.** `TestIdleSubscriptionRunsARoundBesideABlockedLookup`.
