# A field key with a quote was stored under another name

**Found by** an independent model's comparison of the parser with influxd, and a write with the official Go client of InfluxDB 1.

**Symptom.** That client's field `pressure 2" pipe` was stored as `pressure 2\" pipe`.

**Cause.** It escapes a quote in a field key, and InfluxDB 1 removes the backslash. The parser followed InfluxData's newer decoder, which keeps it.

**Fix.** The parser and the importer remove it. The cache and the export escape a quote only after a backslash of the name, so that each of their spellings parses to its own name.

**Not changed:** measurements. influxd also unescapes `\"` and `\=` there, but its client does not write them, and another source key could move a retry to another shard.

**Cost.** A line with an escaped quote in a field key is parsed without the cache. Series that were stored with the backslash keep that name.

**Tests.** `TestBackslashEscapesAQuoteInAFieldKey`, `TestLineExportImportsExactlyOrIsRefused`.
