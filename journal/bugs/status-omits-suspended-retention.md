# `status` said healthy while retention waited for a confirmation

**Found by** an independent model's test of the operator's tools.

**Symptom.** After a forced recovery or a long shutdown, nothing expired until `retention set --confirm`. Only `retention` and a log said so, and the disks could fill.

**Cause.** The nodes' reports did not cover retention.

**Fix.** The leader of the metadata group checks every 2 s, and reports the result from memory. Suspended retention, clocks that disagree, and a single node's delay of over 25 hours are warnings.
A shorter delay is a notice with the remedy: data still expires, and an upgrade alone causes up to a day. `status --wait` without `--check` passes, since an upgrade asks for the confirmation only after its last restart.

**Rejected.** Reading the clocks for each status request. Writers use that request, and a paused node would delay it by 2 s.

**Cost.** With a retention period, 3 or 5 clock requests every 2 s. The `status --wait` of an earlier release does not pass until the confirmation. A leader of an earlier release reports nothing.

**Tests.** `TestStatusReportsSuspendedRetention` failed before. `TestProblemLastsUntilTheClocksAreConfirmed` covers the clocks.
