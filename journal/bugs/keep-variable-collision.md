# `SENSORLOG_KEEP=7` broke `retention set`

**Found by** an independent model's test of an upgrade from 0.5.0.

**Cause.** The new flag `retention set --keep` got the default variable, which `backup --keep` already had, so the count was sent as a selector.

**Fix.** The new flag has `SENSORLOG_RETENTION_KEEP`. Whoever set selectors through the old name must rename the variable.

**Test.** `TestKeepVariableOfBackupIsNoSelector`.
