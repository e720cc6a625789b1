# One line at a full directory held a large batch

**Found by** an independent model's test of large retries, on real processes.

**Symptom.** A batch of 13 MB with an ID, on nodes of 512 MiB, got 503 in every attempt if the directory refused one of its lines. That included the retry of a stored batch.

**Cause.** Appending omissions copies a command. That copy was charged while the staged rows were still held, beside twice their size for the commands, although it is made after they are freed.

**Fix.** It is charged after they are freed, and only for the parts that have omissions. So a batch that fits without a refused line also fits with one. It costs nothing.

**Test.** `TestRefusedLineDoesNotHoldALargeBatch`.
