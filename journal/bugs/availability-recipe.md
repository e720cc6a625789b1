# The availability recipe miscounted an event log

**Found by** an independent model's use of the command. Kelmarsh's events gave 124 days of forced outage, against at most 16 hours in time order.

**Cause.** The script assumed one series per turbine, and `--tags Code` gives many.

**Fix.** It sorts the readings by time.

**Test.** `TestRecipes`, whose example now has such a log.
