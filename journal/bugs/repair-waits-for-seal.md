# A damaged segment waited for a seal that nobody requested

**Found by** an independent model's reproduction on real processes, with less memory on one node.

**Cause.** That replica had cut a segment by itself. Its peers had those entries only in their memtables, and a repair asks only for segments.

**Fix.** A replica that is asked for an applied, unsealed index seals its memtable. The repair's next attempt gets the segment.

**Test.** `TestRequestForUnsealedEntriesSealsThem`.
