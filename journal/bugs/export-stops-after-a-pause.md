# An export did not start again after a pause or a reset

**Found by** an independent model's fault test on real processes.

**How it showed.** If its node paused, or the connection was reset, `export -o FILE` exited with 1 and left no file, although `--url` named other nodes.

**Cause.** Only `io.ErrUnexpectedEOF` counted as an aborted answer.

**Fix.** Every failure to read the body does, unless the command was interrupted. The next attempt begins at the next URL, so it does not wait for the paused node again.
With a paused node, 6 million readings now took 26 s, of which 25 s are the detection.

**Test.** `TestExportStartsAgainAtAnotherNodeAfterAReset`.
