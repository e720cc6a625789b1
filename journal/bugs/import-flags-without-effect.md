# Flags without effect were accepted

**Found by** an independent model's reproduction on real processes. `--time-zone` on Unix time and `--missing` on an export changed nothing.

**Cause.** The list of such cases was incomplete.

**Fix.** Those are refused, as are `--ambiguous-time`, `--decimal`, `--rename`, `--measurement`, `--bucket` and `--add-tag` where they cannot apply. A zone that agrees with the file's offsets passes.

**Cost.** Commands that gave such a flag must omit it.

**Test.** `TestFlagsWithoutEffectAreRefused`.
