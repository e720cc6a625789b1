# A full directory refused a stored turbine

**Found by** an independent model's test of an upgrade. A model's reading of the code found the last two paths.

**Symptom.** With a full directory, the lines of a turbine without a farm were stored before the upgrade, and got 400 `directory_limit` after it.

**Cause.** The table refuses a turbine without a weight, which it takes for deleted or refused. Four paths stored such a turbine and left its weight at 0:

| Path | Fix | Test |
|---|---|---|
| Before format version 5, a write used the cached route of a read | The leader's [comparison with the catalogs](directory-rollback.md) gives stored turbines a weight, and is repeated when the format rises | `TestFullDirectoryAcceptsAStoredTurbineAfterAnUpgrade` |
| Before that version, a full table [answers such a write](full-directory-hides-turbine.md) | It records the weight, beyond the limit | `TestWriteThatAFullTableAdmitsTakesAnEntry` |
| Before the end of the comparison, a write got the route that a read gets | It gets 503, like that of a new turbine | `TestIncompleteAuditGivesNoWriteRouteToARefusedTurbine` |
| A scan during an outage cached write routes for turbines without series | It caches only their read routes | `TestScanGivesNoWriteRouteToARefusedTurbine` |

The last two also let a refused turbine pass the limit.

**Rejected.** Admitting every assigned turbine: a refused one has a reservation, so its second batch would pass.

**Cost.** A deleted turbine without a farm gets 503 while the directory is down, as one with a farm does.
By reading only: a node that learns of the new format after the repeated comparison can still take the first path. The next election or rebuild repairs that.
