# A panic left the controller hanging

**Found by** an independent model's reproduction on real processes; the second part by a model's reading of the code.

**Symptom.** After `node remove` of a new node that hung, no node could join or leave, `status` stayed healthy, and SIGTERM printed a panic.

**Cause.** The planner counted a worker's move to a node that had left the map, and dereferenced nil. The deferred wait for the workers held the panic back.
The `Host` and the map's updates also ran on HTTP goroutines, which recover panics, so a node could have continued with half-updated state.

**Fix.** The planner skips such a move. `fatal.ExitOnPanic` ends the process after a panic in the `Host`, the controller or an update of the map.

**Cost.** One more deferred call per input of the `Host`; not measured.

**Tests.** `TestPlannerIgnoresAMoveToARemovedNode`, `TestPanicInTheHostEndsTheProcess`, `TestPanicInAnUpdateEndsTheProcess`.
