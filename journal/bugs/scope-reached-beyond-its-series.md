# A scope took a turbine, and showed dates and URLs outside itself

**Found by** an independent model's test of access control on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The scope `{farm="a"}` plus `gateway_heartbeat` attached any turbine to farm a | A selector of only a field overlaps every source | A move needs all series that the turbine has in one farm, through selectors with a tag | `TestOnlyAScopeThatCoversItsFarmMovesATurbine` |
| A deletion listed 901 changed days, from another farm's oldest reading. Each cursor had those bounds | The feed took the time bounds of the whole shard | A scoped round carries its scope, and takes the bounds of its sources | `TestScopedFeedListsOnlyTheDaysOfItsOwnSources` |
| A query's 503 had the object store's URL | Errors were passed on whole | A scoped query's error ends after the shard's number. That hides the paths of damaged files too | `TestScopedErrorOmitsTheObjectStore` |

Two first ideas were wrong. Requiring one existing series of the turbine within the scope fails, because the writer may add that series first.
Bounding the times by the subscription's selectors fails, because a cursor may continue with other selectors.

The bounds are those of sources, since files record none per field. So a scope of some fields learns the first and last day of their sources.

**Cost.** A token limited to a bucket or a measurement no longer moves a turbine that has other series in its farm.
A scoped round sends its scope. While the new entries of a shard exceed the cursor's bounds, it passes over their rows a second time; a first round reads the directories of the files. That was not timed. Other subscribers do no further work.
