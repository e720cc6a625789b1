# PromQL built labels past the memory limit

**Found by** an independent model's tests of the limits on real processes.

**Symptom.** One query took three times a node's memory limit: with 500 built labels that `group_left` copied to each series, or with a `label_join` of a stored tag of 8,000 bytes.

**Cause.** Each series was charged for the longest value that the expression builds, not for all of them. And a stored value was assumed to have 32 bytes.

**Fix.** The estimate adds up the built and copied values along each path of the expression. It is computed again whenever a longer value of a label that the expression reads is loaded, for the earlier series too.

**Cost.** It is an upper estimate, so a query that reads one long label and joins many short ones can get 422.

**Test.** `TestBuiltAndCopiedLabelsAreCharged`.
