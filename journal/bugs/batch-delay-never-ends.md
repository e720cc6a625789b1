# The batch delay stayed on at a low load

- **Found by** runs on 48 machines with and without `--batch-delay 0`.
- **How it showed.** The median write took 15 to 30 ms instead of 9 to 11, for the same CPU time.
- **Cause.** A spike of 80 syncs a second started the holding, and only fewer than 24 ended it. A set of three nodes had 50 writes a second.
- **Fix.** The policy counts writes, which holding does not change, against one threshold: [batching.md](../batching.md#when-holding-pays).
- **Test.** `TestWritesAreHeldOnlyWhileThatSavesEnoughCommits`.
