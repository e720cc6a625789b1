# Under retention, a brand-new sensor was listed as silent

**Found by** an independent model's test of `silent_for` beside new turbines: 5 of 1,270 answers.

**Cause.** A snapshot shares its store's catalog, which keeps growing. A series that was defined after the snapshot has no data in it, exactly like one whose readings have all expired. `gaps` reported the whole range for it, and a deletion kept it.

**Fix.** The store links each extension of the catalog to a list, and a snapshot remembers its position there. Whoever draws a conclusion from a series without data leaves out the later ones. After a received segment, whose series are not listed, the query is retried.

**Rejected.** Looking at a newer snapshot: a retired sensor that has just received an old reading would be hidden.

**Test.** `TestSeriesThatAppearsDuringAQueryIsNeitherSilentNorAGap`.
