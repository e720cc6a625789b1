# Files were not durable at a command's success

**Found by** an independent model's reproduction on real processes. A power loss removed an export, or left `ca-key.pem` empty.

**Cause.** The export did not sync its directory, and `certificates` synced nothing. Neither did `import --rejected` and `bench`.

**Fix.** All sync their content and their directory. An export to a redirected standard output syncs that file.

**Test.** `TestOutputFileNameIsSynced` and `TestIssuedFilesAreSynced` check the directories. Only the reproductions, which drop the unsynced writes of a loop device, check the content.
