# `status` said healthy while a full directory refused new turbines

**Found by** an independent model's test of the operator's tools.

**Cause.** The nodes' reports covered the series limit, but not the directory.

**Fix.** The leader of the metadata group reports whether its table is full, from memory. That is a warning, like the series limit.

**Cost.** `status --wait` does not pass while the directory is full, also during the rolling restart that raises the limit, until a restarted node leads the metadata group.

**Test.** `TestStatusReportsAFullDirectory` failed before.
