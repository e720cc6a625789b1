# Failures of the object store spread, lasted or stayed hidden

**Found by** an independent model's tests of tiering, on real processes with a mock S3 server.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Queries failed for over 20 s after the store's return | A query's refused read canceled its other read, the breaker's probe | The probe is a separate read that outlives its caller | `TestProbeOutlivesItsCanceledRead` |
| A query got its 503 after 81 s | Each retry became the probe, took 6 s, and renewed the retry timeout | A read waits at most 0.5 s for a probe. The 503 comes after 27 s: one slow attempt on each replica | `TestBreakerRefusesReadsDuringAnOutage` |
| One object with status 500 failed the queries of others | The breaker knew only the whole store | It also records failures by object, with [separate probes](unreadable-object-overloads-long-queries.md) | `TestUnreadableObjectRefusesOnlyItsOwnReads` |
| `status` was healthy during an outage | It reported only jobs | A failed read makes the scrub probe that object, and the status reports that job's failure | `TestFailedReadShowsInTheStatusUntilTheStoreReturns` |
| A store that answers after 2.5 s was unreadable | Three attempts of 2 s | Attempts of 2 s and 4 s. A slow probe raises the timeout, up to 15 s, and fast reads lower it | `TestBucketReadOutlastsASlowStore`, `TestReadTimeoutFollowsTheLatencyOfProbes` |
| No upload ended at 70 kB/s | The stall timer saw the producer, and a whole part is buffered after it | The connection's progress resets it, and `TCP_NOTSENT_LOWAT` keeps the kernel from buffering the part again | `TestUploadReportsProgressWithinAPart` |
| A hung `credential_process` blocked every request | The refresh ran under the credentials' lock, without a timeout | It runs in the background for at most a minute, while valid keys are used | `TestValidKeysAreUsedWhileTheirRefreshHangs` |
| A `credential_process` with no argument, or a quoted one, was refused | The S3 library splits it at spaces | Its quotes are parsed, as in the AWS CLI | `TestCredentialProcessIsACommandLine` |

**Wrong guess.** The first upload fix did nothing, because `BindContext` dropped the context's callback. Its test showed that.

**Cost.** A read that stalls twice now fails, where it had a third attempt in the same 6 s. During an outage a node starts up to four probes a second.
Healthy reads gain two clock readings, which were not timed. A store slower than 4 s fails the first queries, until a probe has measured it.
