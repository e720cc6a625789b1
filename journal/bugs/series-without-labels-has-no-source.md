# The Go client could not write to a series that has only a name

**Found by** an independent model's test of the client.

**Cause.** The key of a source without labels was a nil slice, which `Batch.Add` takes for the zero `Source`.

**Fix.** It is an empty slice.

**Test.** `TestSeriesWithOnlyANameHasASource`.
