# The wide layout put `WTG 1` before `WTG`

**Found by** an independent model's reading of the code, and confirmed with `export --wide`.

**Cause.** Sources were sorted by their CSV text, in which a space precedes the separator, and a quote most letters.

**Fix.** They are sorted by their label values.

**Cost.** A source holds those values once more, within the query's memory.

**Test.** `TestWideCSV`.
