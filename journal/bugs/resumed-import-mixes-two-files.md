# A resumed import mixed two files of equal size and time

**Found by** an independent model's test of resumed imports. Release 0.6.0 has the bug too.

**How it showed.** A file was replaced after an interruption, by one with the same size and modification time. The import exited with 0, and 65,535 readings kept the old file's values.

**Cause.** The checkpoint's name depended only on the path, the size and the time. Archives and build tools often give every file one time.

**Fix.** It also depends on a hash of the content. The time of the inode's last change was rejected: a `chmod` would start the import anew, and its corrections would then be conflicts.

**Cost.** One more sequential read of each file.

**Test.** `TestFileWithTheSameSizeAndTimeStartsANewImport`.
