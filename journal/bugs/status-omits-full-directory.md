# `status` said healthy while a full directory refused new turbines

**Found by** an independent model's test of the operator's tools.

**Cause.** The nodes' reports covered the series limit, but not the directory.

**Fix.** The leader of the metadata group reports whether its table is full, from memory. That is a warning, like the series limit.

**A regression of the first version,** found in a model's review: `status --wait` never passed, so the rolling restart that raises the limit could not finish. The series limit had the same fault.
`--wait` without `--check` now accepts those two warnings (`TestStatusWaitPassesAtALimitUnlessANodeIsDown`).

**Test.** `TestStatusReportsAFullDirectory` failed before.
