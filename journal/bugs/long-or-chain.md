# A chain of eight `or` operands changed metric names

**Found by** an independent model's comparison of PromQL answers with the engine's.

**Cause.** A long chain was rebuilt as a balanced tree, for speed. With delayed name removal `or` is not associative: which series keeps its name depends on the order. The differential test of that rewrite used only operands without a name.

**Fix.** The rewrite is gone.

**Cost.** The engine copies all samples at each level again. 67 operands of 365 steps took 0.23 to 0.91 s, against 0.17 to 0.24 s (three runs each, on a machine under other load). One selector for all series does not have that cost.

**Test.** `TestLongUnionKeepsTheParsersOrder`.
