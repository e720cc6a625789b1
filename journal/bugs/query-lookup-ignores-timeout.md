# A query's timeout did not cover its directory lookup

**Found by** an independent model's reproduction on real processes. With two of three nodes paused, a query outlived `timeout=200ms` by seconds.

**Cause.** The timer started after the lookup, and again for each plan.

**Fix.** One timer covers all. A query with a timeout under 10 s runs its lookup in a goroutine that it can abandon; the lookup has its own shorter limit.

**Test.** `TestTimeoutCoversTheDirectoryLookup`.
