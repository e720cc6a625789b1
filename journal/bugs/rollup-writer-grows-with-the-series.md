# The rollup job of a shard with many series exceeded the memory limit

**Found by** a model's test of real processes at their limits, which reads the peak resident memory.

**Symptom.** With 1.9 million series in one shard, a node with `--memory-limit 256MiB` took 510 MiB. Under a hard cap it was killed again at each restart.

**Cause.** `RollupWriter` kept a descriptor of 56 bytes for each chunk until `Finish`, in a slice that doubled.

**Fix.** It encodes the descriptors after each tile, and writes the chunk lists between the chunks whenever they reach 256 KiB. The directory already has an offset for each of its chunks, so readers are unchanged, and a file with fewer lists has the same bytes as before. The same run takes 135 MiB.

**What remains.** The writer holds about 10 bytes per source, and the list of one source at about 7 bytes per chunk.

**Tests.** `TestRollupWriterDoesNotGrowWithTheSeriesCount`, `TestChunkListsBetweenChunksLocateEverySeries`.
