# A selector that was added during an outage of the object store left intact series at their floor

**Found by** an independent model's test of retention with tiering. It is a regression from 0.6.0, caused by the examination's search for strings, which can read objects.

**How it showed.** After the store's return, lines below the floor got 400 for good, also after the command was repeated.

**Cause.** The examination committed every read error as "not intact".

**Fix.** If the store does not answer, the examination has no result and is repeated. A missing or damaged object still counts as a loss.

Another model's test then made one object answer 403 for good. Every batch with any line below the floor got 503, even of a series that is not kept, and so its current lines were never stored. Now only the lines of series under examination wait.

**Cost.** Meanwhile, batches with such lines get 503 instead of 400, for as long as the object is unreadable. `status` names the object, but not that wait. Each repetition reads the sources before the unreadable one again.

**Test.** `TestExaminationWaitsForTheObjectStore`.
