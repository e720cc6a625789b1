# A removed shard directory was never repaired

**Found by** an independent model's reproduction on real processes.

**Cause.** Only a start created the directory, so every flush and download failed.

**Fix.** A flush, merge or download that finds it missing creates it for its next attempt. The lost files are then repaired like damaged ones.

**Test.** `TestRemovedDirectoryIsCreatedAgain`.
