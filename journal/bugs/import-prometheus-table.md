# A table of Prometheus series was taken for an export

**Found by** an independent model's reproduction on real processes. In `timestamp,__name__,turbine,value` the turbine became a field.

**Cause.** Two column names were enough to recognize an export.

**Fix.** An export has only its own value columns after the timestamp. Any other table takes the ordinary detection.

**Test.** `TestColumnRolesNeedEvidence`.
