# An export replaced a file without `--force`

**Found by** an independent model's reproduction on real processes. The file had appeared while the export ran.

**Cause.** The check preceded the export, and the rename replaces.

**Fix.** The name is created with a link, which fails if it exists. The output then stays under its temporary name. `--force` and `--restart` no longer come from the environment.

**Cost.** A file system without links keeps a short window.

**Test.** `TestOutputFileReplacesOnlyOnRequest`.
