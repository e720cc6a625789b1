# Three errors in the Go client's reads

**Found by** independent models' tests of the Go client on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One boolean series failed `Aggregate` | `min`, `max`, `first` and `last` are `true` or `false` in CSV | They are 1 and 0 | `TestReadsOfBooleansAndFutureReadings` |
| `Latest` with a zero `End` omitted a reading an hour ahead | The client sent no `end`, and the node's default is 10 minutes from now | It sends an open end, as `Query` promises | The same |
| Behind haproxy, a dead node ended a read at its first attempt | Only 503 was retried | 502 and a proxy's 504 are too | `TestReadIsRetriedAfterAGatewayFailure` |

**Cost.** A sensor whose clock once ran ahead pins `Latest` unless the program sets `End`.
