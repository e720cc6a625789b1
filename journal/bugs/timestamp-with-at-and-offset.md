# `timestamp(x @ T offset -1m)` omitted series

**Found by** an independent model's comparison of PromQL with the unmodified engine.

**Cause.** For `timestamp`, the engine ignores an offset beside `@`, and looks at T. The push-down had loaded only the last reading up to T + 1m, which lies after T.

**Fix.** The engine loads such a selector itself. The first version did so for positive offsets too, and changed nothing: the engine then asks for readings up to T - 1m, and its answer depends on whether a storage returns more than that.

**Test.** `TestTimestampWithAtAndNegativeOffsetMatchesEngine`.
