# A date hid the timestamp

**Found by** an independent model's reproduction on real processes. With `date` and `event_time`, all readings moved to midnight.

**Cause.** Of several time columns, the one with the plainer name won.

**Fix.** Several candidates stop the import, except for a start and its end.

**Cost.** Such files need `--time-column`.

**Test.** `TestTimesNeedEvidence`.
