# A failed save of the cluster map waited for the next one

**Found by** a model's review of the code.

**Cause.** The content stayed queued, but only another save or a flush started a round. A crash long after the disk had recovered could bring back an old map, with its tokens.

**Fix.** The agent repeats failed saves every 3 s.

**Test.** `TestFailedSaveIsRepeatedWithoutANewMap`.
