# The end of an interval was read as an offset

**Found by** an independent model's reproduction on real processes. `10:00 - 10:15` was stored at 20:15.

**Cause.** The parser of offsets accepted it.

**Fix.** A negative offset that is spelled like the clock before it, or has a space after its sign, is no time.

**Cost.** `2024-01-31 10:00-05:00`, without seconds or a `T`, needs `--time-layout`.

**Test.** `TestTimesNeedEvidence`.

**Annotated CSV** lacked the check, as an independent model's review found: `T10:00-11:00` was stored at 21:00. It now shares it: `TestIntervalInAnnotatedCSVIsNotTakenForAnOffset`.
