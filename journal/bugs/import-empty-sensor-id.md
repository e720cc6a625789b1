# Empty cells in `sensor_id` merged sensors

**Found by** an independent model's reproduction on real processes. Rows without a `sensor_id`, `site` or `farm` shared one series.

**Cause.** Only a tag that names a device was required.

**Fix.** Every detected tag is required, and `N/A` or `-` is no value for it. Such rows are rejected.

**Cost.** `--tags` is needed to store them.

**Test.** `TestColumnRolesNeedEvidence`.
