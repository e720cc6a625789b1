# `status` did not say that new turbines wait for the directory

**Found by** a model's test on real processes.

**How it showed.** After a reboot of all nodes, new turbines got 503 until every shard had listed its turbines. `status` named no such problem.

**Cause.** The metadata leader reported only whether the directory was full.

**Fix.** It also reports why lookups fail, once the comparison has taken 0.5 s, or a rebuild has failed. `status` is then `degraded`, and names the shard.

**Tests.** `TestWaitForAnUnreachableShardIsDescribed`, `TestStatusSaysThatNewTurbinesWaitForTheDirectory`.

**Cost.** The status has the new field `directory_wait`.
