# An old disk of a former single node formed a second cluster

**Found by** an independent model's reproduction on real processes.

**Symptom.** The node elected itself before the controller's next poll reached it, answered a stale leader read, and acknowledged a write that the cluster never got.

**Cause.** A rebooted metadata group asks the nodes of its map for a newer one. That map listed no other node.

**Fix.** Nodes that joined later keep greeting the seeds and the founders. The group waits until 3 s after its start, and fetches any newer map that a greeting announces.

**Limit.** The disk holds no trace of the later nodes, so only a wait can help. If none reaches it in that time, it still forms a second cluster, which stops when they meet.

**Cost.** After a reboot of a single node, or of a majority of the metadata group, service resumes up to 3 s later.

**Test.** `TestOldDiskOfASingleNodeFormsNoSecondCluster`, which fails with 0.4.0.
