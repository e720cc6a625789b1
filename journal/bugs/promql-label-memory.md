# PromQL built labels past the memory limit

**Found by** an independent model's tests of the limits on real processes.

**Symptom.** One query took three times a node's memory limit: with 500 built labels that `group_left` copied to each series, or with a `label_join` of a stored tag of 8,000 bytes.

**Cause.** Each series was charged for the longest value that the expression builds, not for all of them. And a stored value was assumed to have 32 bytes.

**Fix.** The estimate adds up the built and copied values along each path of the expression. It is computed again whenever a longer value of a label that the expression reads is loaded, for the earlier series too.

**A first version** used one length for all labels, and charged both sides of a join. An independent model's test showed that one note of 1,000 bytes then refused an ordinary join of 20,000 turbines. Lengths are now kept by label name, and charges by selector.

**Cost.** It is an upper estimate: the longest value of a label counts for every series that could receive it. So one very long value can still give a large join 422.

**Test.** `TestBuiltAndCopiedLabelsAreCharged`.
