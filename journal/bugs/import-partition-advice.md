# Advice for a partition dropped a tag

**Found by** an independent model's review, as an unconfirmed lead. Following the advice for a directory `line=1` lost the detected `turbine`.

**Cause.** The message preceded the detection of tags.

**Fix.** It gives the complete flag. A message about columns lists all that are unclear, since `--tags` settles all.

**Test.** `TestPartitionAdviceKeepsDetectedTags`.
