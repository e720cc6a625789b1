# PromQL below the readings floor

**Problem.** Below the floor only 10-minute rollups remain, and the shards refuse a window whose edge lies within one. Grafana sends an instant query at the end of the range as it is, and
picks steps such as 1m and 15m. All three kinds of panel of the shipped dashboard got 400 once the range reached expired days.

| Option | Outcome |
|---|---|
| Align in the dashboard, with subqueries whose step is 10m | Exact, but the dashboard does not know the floor, so live panels would lose their resolution. Users' own dashboards would still fail |
| Move both edges back, as the native API does for `now-365d` | Exact for 10-minute data. A maximum misses a peak in the range's last minutes, and nine of ten 1m windows are empty |
| Move the edges outward (chosen) | Every value is exact for the rollups that its window touches, and no peak is missed. It would inflate sums and counts, so those stay refused. `last_over_time` moves back instead, or it would show a later reading |

The coordinator rounds, so the shards' protocol and caches are unchanged. Rounded windows have at most two lengths, and each length is one aligned read. A window that contains the floor keeps its exact end, and needs a read of its own.
None of the options was measured for speed.

The first version began such a window, and every window of a direction, with the first millisecond of its rollup, because the shards accepted no other range. Its test had no reading on an edge, where all 10-minute data lies.
A comparison with a model on a real cluster found a minimum from outside the window, and directions that lagged by one reading, so that the dashboard fell back to `avg` after an outage.
The shards now accept the edges `(start, end]` in both cases. A shard of 0.5.0 refuses them.

## Can a rounded value be silent?

Another model read every branch of `planRoundedReads`: each one that moves an edge adds the warning, and a node with an outdated floor leaves the refusal to the shards.
The warning could still be lost. An answer lists 10 warnings, chosen at random, so those of `histogram_quantile` displaced it. It is now always listed.

A subquery can still add up rounded windows, as `sum_over_time(present_over_time(x[1m])[1h:1m])` does. That answer has the warning too.

## Directions

`avg_over_time` gave 180° for 359° and 1°. Sines and cosines of a subquery see only sampled readings, and no rollups. So `direction_over_time` calls the native aggregation.
It selects the directions itself, because a dashboard cannot know the declared ones. The rule of 0.5.0's rollups was too wide for that: it includes `yaw_motor_current`.
Copies of the console's rule then drifted: rollups missed `nacelle_position`, and PromQL missed `WindDir`. `store.DirectionNames` now serves all three, and rollups keep the wider set too, which 0.5.0 promised.

## Grafana's "All"

Prometheus keeps `a|b|c` as a set, but compiles `(a|b|c)`, at an estimated 576 bytes per character: 170 MB for 30,000 names of 9 characters. Raising the limit would have let one panel take that.
The parentheses are removed before parsing. A list with escapes cannot be a set, so it is factored by common prefixes, which suffices for numbered names but not for random ones.
