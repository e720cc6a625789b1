# The directory's audit never finished on busy nodes

**Found by** a model's test of the operator's tools: a reboot of three nodes on one core, with 1,990,000 turbines in two shards.

**How it showed.** New turbines got 503 for good, the core stayed full, and the memory passed `--memory-limit`.

**Cause.** The leader abandoned each call for a shard's inventory after 2 s, and repeated it 0.2 s later. The abandoned listings went on, so each made the next one slower. Rebuilds and scans used the same call.

**Fix.** A node sends a keep-alive byte every 250 ms while it lists a shard, and the 2 s apply to silence. A keep-alive that cannot be sent cancels the listing. A node lists each shard for one caller at a time,
and a pass of the audit waits for its calls. Before format 7, whose callers may not know that byte, a listing is canceled after 2 s. The case above now accepts a new turbine after 13 s.

**Not chosen.** Keeping a finished inventory for the next call: a rebuild needs one that began after it raised the shard's epoch.

**Left.** The audit asks a further replica every 200 ms, so a slow shard is listed once on each. `status` does not report an unfinished audit.

**Tests.** `TestAuditListsASlowShardOnce`, `TestInventoryOfASilentNodeTimesOut`, `TestAbandonedInventoriesAreCanceled`.
