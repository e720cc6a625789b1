# The availability recipe miscounted an event log

**Found by** an independent model's use of the command. Kelmarsh's events gave 124 days of forced outage, against at most 16 hours in time order.

**Cause.** The script assumed one series per turbine, and `--tags Code` gives many.

**A wrong fix.** It sorted the readings by time, and was tested only on an invented log. In Kelmarsh's, informational rows follow or share the second of a stop, and ended it:
1.8 hours of forced outage and none of maintenance, where the `Stop` rows' end times give 41.3 and 30.4.

**Fix.** Events and states are different data, with a recipe each. The one for events joins the intervals from each start to its end. The one for states refuses two states at one time.
It also lacked the state at the start of the range, counted an outage as the last state, and split a quoted name at its comma. So the scripts now use Python's CSV reader instead of awk.

**Tests.** `TestRecipes`, and `TestRecipesOnRealFiles`, which runs the page's own scripts on the real files.
