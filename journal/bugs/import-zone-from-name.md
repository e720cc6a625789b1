# A part of a column name was taken for the zone

**Found by** an independent model's reproduction on real processes. `time_utc_plus_1` gave UTC, and `UTC+1/UTC+2` the second offset.

**Cause.** The pattern ignored what surrounded its match.

**Fix.** A name states a zone only if it has one, and nothing qualifies it.

**Test.** `TestTimesNeedEvidence`.
