# InfluxQL refused the last row of a kept series

**Found by** an independent model's test of the fix in expired-readings-changed-answers.md, which caused it.

**How it showed.** `SELECT power FROM wtg WHERE mode = 'run' ORDER BY time DESC LIMIT 1` was refused if `power` was kept and `mode` was not, although the row was retained.

**Cause.** The check of the condition's fields covered the whole range, whatever the order and the limit.

**Fix.** A descending statement with `LIMIT` reads the rows above the floor. It fails only if a group with kept readings below the floor has not reached its limit by then.

**Cost.** That error now follows the scan.

**Test.** `TestInfluxQLRefusesKeptReadingsWhoseConditionHasExpired`.
