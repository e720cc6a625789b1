# The Go client and `import` never finished over a slow link

**Found by** an independent model's test of real processes behind a rate-limiting proxy.

**Symptom.** At 2 Mbit/s a client with 16 spooled batches uploaded 37 MB in 150 s and stored nothing. `import` did the same at 256 kbit/s.

**Cause.** All batches in flight shared the link, and `RequestTimeout` ended each after a minute although bytes flowed.

**Fix.** A window limits the bytes in flight, and `RequestTimeout` measures silence ([slow-links.md](../slow-links.md)). It only delays attempts, so batch IDs and the order of overlapping batches are unchanged.

**Tests.** `TestBacklogDrainsOverASlowLink`, `TestUploadWindowOpensOnAFastLink`, `TestSilentNodeTimesOutAfterRequestTimeout`, `TestUploadDeadlineOutlastsALargeBodyOnASlowLink`, `TestComparisonDividesASlowQuery`.
