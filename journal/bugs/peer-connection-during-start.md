# A peer's connection during a node's start caused a panic

**Found by** an independent model's test, once in about 270 restarts, and every time with a delayed file open. **Fixed.**

**Cause.** `NewAgent` installs `checkPeer` before it sets `pushProcedure`, which `checkPeer` reads. That was a data race and a nil dereference. net/http recovered, so the node only logged it.

**Fix.** `checkPeer` refuses peers until the agent is complete, as the transport does just before, while the node has no identity. Installing the check later would admit peers unchecked.

**Test.** `TestCallDuringNewAgentIsRefused`.
