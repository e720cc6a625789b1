# Queries of an unreadable object overloaded all long queries

**Found by** an independent model's test of tiering: a mock S3 server answers 500 for one object, and a dashboard keeps asking for it.

**How it showed.** With one such query every 2 s, 2 of 6 queries of intact objects got 503 for overload. Each bad query lasted 6 to 23 s, and together they filled the memory for queries.

| Cause | Fix | Test |
|---|---|---|
| The breaker forgot the object after 10 s, while the queries waited for other replicas, and whenever another object's success ended an outage. The next read then waited for its whole timeout, and all others joined it | A failure lasts 10 minutes. An object's ends only by its own success, unless it began during an outage | `TestReadsOfAnUnreadableObjectDoNotAccumulate` |
| Every refused read waited 0.5 s for the probe, with its buffers | If probes follow each other, only the read that starts one waits | The same |
| A query was retried for 5 s or more, although each replica had retried its read already | Once all replicas have failed, the retries end after 1 s | `TestRetriesEndSoonAfterAnObjectHasFailedOnAllReplicas` |

**Wrong guess.** The two changes of the breaker passed the first case, but not ten times its rate: the coordinators' buffers alone filled the memory. With the third, a bad query takes 1.1 to 1.9 s at five a second, and no other query fails.

**A regression of this fix.** At first the end of an outage cleared no object. Another model's test used a store with 0.7 to 2.5 s of latency: each object then needed its own probe, and up to seven queries failed over 41 s.
The end of an outage now clears the objects that first failed during it, and keeps the one that started it. The first query then succeeded in four of four runs (`TestBreakerRefusesReadsDuringAnOutage`).

**What remains.** The first failure takes up to 6 s on each replica. At five queries a second, other long queries were refused in those first 15 s.

**Cost.** After an outage, the first read, and that of the object that failed first, wait for one probe. With a store that takes over 1 s to answer, the first query after an outage can fail.
