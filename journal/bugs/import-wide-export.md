# A wide export imported as a second copy

**Found by** an independent model's reproduction on real processes. Guards and the prefix `label:` stayed, and a tag `height=80` became a field. Integers came back as floats.

**Cause.** The wide form went through the detection for foreign files, and had no types.

**Fix.** The importer recognizes it, if every cell shows its type, and otherwise by a last column `_types`, which the export adds only then. Types in the header were rejected: they rename columns, and one series can hold several types.

**Cost.** Some wide tables have one more column. A wide file of 0.4.0 still gives floats for small integers.

**Test.** `TestRandomSeriesSurviveEachExportFormat`.
