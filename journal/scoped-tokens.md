# Tokens scoped by selector

One farm's gateway token could overwrite the whole fleet, and a contractor saw every farm. The goal: one enforcement point for reads and one for writes,
50,000 tokens, and at most 3% of the main number.

## Reads: the scope joins the selectors

`query.RestrictRequest` replaces each selector with its conjunction with each selector of the scope. The selection cache, the result cache, the window cache
and the executions that peers share are keyed by selectors, so none of them changed, and a farm's token visits only its farm's shards.
Filtering the results instead would have been wrong for grouped aggregates.

Three things are not keyed by selectors, and get the scope itself: the key of a shared HTTP answer, InfluxQL's tag cache, and the sensors of `where`, `bin_by` and `end_field`.
The test records 29 answers on a cluster with only the permitted series, adds others, and requires the same answers with the token while an admin sends the same requests.

## Writes

| Problem | Options | Chosen |
|---|---|---|
| A cached line has no names left to check | Keep keys in the cache and match each line; or give each scope its own entries | Own entries: the scope is mixed into the hash, so a cached line costs nothing. A source that two scopes write is cached twice |
| The Go client sends IDs | The node remembers which IDs it gave to which scope; or the leader checks | The leader, which has the catalog. A node's memory would be wrong once a shard reassigns an ID, and empty after each failover |
| An ID outside the scope | 403; or "unknown ID" | Unknown. With 403 only for a matching name checksum, a client could confirm guessed names. With 403 for any foreign ID, an honest client with a reassigned ID would lose its batch |
| Another farm's turbine | Store the farm in the directory; or ask the turbine's shard | The shard. The directory keeps no farm per turbine, and a rebuild would have to recover it. The question precedes any change of the directory, and costs one round trip for requests with uncached sources |
| Batch IDs | Per token; or per scope | Per scope, so that a retry survives a rotation. The hash is SHA-256, since XXH3 is not built to resist a chosen preimage |

Wrong guess: the first version checked a line before it had been parsed whole. The fault test's malformed line, `cell batch=one 1`, then got 403 for its whole batch,
which Telegraf would have retried for ever. A malformed line now gets 400, and the other lines are stored.

## Where 50,000 tokens live

The cluster map was ruled out by arithmetic, without building it: the tokens take 2.7 MB compressed, against a map of 1 KB and a limit of 1 MiB on its records.
Every creation and every replica move would compress, log, push and save all of it, about 70 GB per copy for 50,000 creations. Signed tokens need no storage, but cannot be listed.

They are a log in the metadata group, which each node follows into a table and a file. A token's state only advances (defined, earlier expiry, revoked), so merging is always safe.
That gives forced recovery for free: a node whose cursor is gone appends what the log lacks. A node of 0.5.0 never sees these tokens. Not built: compacting the log.

## Measurements

Three nodes with `GOMAXPROCS=2` and the client shared four cores of a machine with a load average of 90 to 130. Each token had its own farm.

| Creation over HTTP | |
|---|---|
| One client, the first 200 | 6 ms each |
| One client, after 50,000 | 20 ms each, beside a fault test and the nodes' background saves |
| 50,000 by 128 clients | 34, 32 and 20 s |
| 49,800 by 64 clients, beside a fault test | 51 s, and 43 CPU seconds in all nodes |
| Afterwards | The map has 1,026 bytes, each node's file 2.7 MB. `token list` takes 2.2 s, `token revoke` 1.3 s. A node with an empty disk accepts a token 2.6 s after its start |

`fleet` with 7,500 turbines at 1 M/s and 250 dashboards, 30 s after a warm-up of 20 s, in alternating runs. A local patch of `bench` sent each farm's writes with that farm's token,
and all queries with one token of the scope `{farm!="f99999"}`.

| | One token without a scope | 50,000 scoped tokens |
|---|---|---|
| M readings per server CPU second | 1.39, 1.79, 1.11 | 1.52, 1.49, 1.39 |
| CPU samples in authentication and scope code, third run | 0.70% | 0.77% |
| In the garbage collector's workers | 0.26% | 0.88% |

The runs vary far more than 3%, so only the profile bounds the cost, at about 0.7%. Dashboards with different scopes share no executions; that was not measured.

## Faults that an independent test found

- Two farms that first wrote one turbine at once both got it, in 5 of 20 tries, because the leader checked only its catalog. A batch now waits for an uncommitted one that gives the turbine another farm: 0 of 20.
- If only the append found the other farm, as for a cached ID of a deleted and resold turbine, the answer was 400. The client then discarded valid lines that were not stored. It is now 503, since other shards may have stored theirs, and the retry gets 403.
- The change feed's `floor` event listed every `--keep` selector, and so other farms' names. It now uses the filter of `/api/v1/retention`.
