# The listed invalid lines were not the first 100

**Found by** an independent model's test of the write endpoints on real processes.

**Symptom.** Line 1 exceeded the series limit, and lines 2 to 101 were malformed. Line 1 was neither stored nor listed.

**Cause.** The list kept the first 100 in the order of discovery, and the directory and the shards refuse lines after the parser.

**Fix.** The list stays sorted, and an earlier line displaces the last one. The samples of one remote write series, which could fill the list alone, take one entry per cause.

**Cost.** A binary search per invalid line.

**Test.** `TestFirstInvalidLinesAreListedWhateverTheirCause`.
