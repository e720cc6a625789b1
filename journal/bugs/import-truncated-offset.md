# A time that was truncated in its offset was imported hours off

**Found by** an independent model's test on real processes, which truncated a last row at each byte.

**Symptom.** A file that a logger was still writing ended in `22:10:15.125+05`, of `+05:30`. The import stored the row 30 minutes late and exited with 0. The complete file then added it a second time.

**Cause.** A last time was suspect only if it was the shortest, or alone lacked a final letter. A fraction made it longer. In annotated CSV, only numeric times were checked.

**Fix.** An unterminated last row is also rejected if the spelling of its offset occurs in no earlier row, and is a prefix of an earlier one with another meaning. A missing offset is such a prefix.

**Rejected.** Suspecting the shortest offset, which valid files have after a change of daylight saving: `Z` after `+01:00`, or `+11` after `+10:30`.

**Cost.** One map lookup for each time in the survey. A complete file needs a final line break if its last row alone has no offset, or alone has `+05` beside `+05:30`. The message says so.

**Test.** `TestTimeWithATruncatedOffsetIsRejected` failed before.

**Still open.** A time that is truncated in or before its fraction looks valid if an earlier one is as short, since many programs omit trailing zeros (`TestKnownIssueTruncatedFractionLeavesAReading`).
So does a truncated offset that no earlier row has. Rejecting them would reject valid files, like the [attempt for names](import-truncated-name.md).

## Local times in annotated CSV

**Found by** a later independent model's test on real processes.

**Symptom.** An annotated CSV ended in `2024-07-1`, in `10:00` of `10:00:20`, or in `2:00` of `2:00 PM`. That row overwrote the reading at the shorter time, with exit status 0.

**Cause.** That format compared only the lengths of numeric times, and the offsets of dates.

**Fix.** It also applies the rule of plain CSV to the dates without an offset in the last column. Dates with an offset keep only the rule above, so a final `10:00:01Z` after `10:00:00.5Z` still imports.

**Cost.** A complete file needs a final line break if its last local time is the shortest, or alone lacks AM or PM.

**Test.** `TestTruncatedLocalTimeOfAnnotatedCSVIsRejected` truncates the time at each byte, and failed before.

**Still open,** in plain CSV too: `10/15/2024 10:10` without its seconds is as long as an earlier `1/1/2024 0:00:00`, and is stored (`TestKnownIssueTruncatedUnpaddedTimeIsStored`).
The same test found it. No fix was tried; comparing the number of components would be the next attempt.

The rules for zones, comments and last rows were replaced, and the known issues named here resolved: see [import-layout-rules.md](../import-layout-rules.md).
