# The console's defaults gave misleading figures

**Found by** an independent model that used 0.6.0 in Chromium as a new user; the jumping mean is from journal/console.md.
**Test:** `TestConsoleDefaultsDoNotMislead` (`test/console/defaults.js`). Each of its 18 checks after the sign-in fails on the previous sources.

| How it showed | Cause | Fix |
|---|---|---|
| A status sent on change: 33% fault for 3.1%. A curve under such a condition had 50 of 803 steps | `max_gap` was 10 minutes for every sensor, and at most 30 days | The gap follows from a sample of the sensor's readings. Covered hours stand beside the total, with a warning below 99%. A curve counts the steps that its conditions keep |
| Show drew the previous farm | Leaving "Where" replaced the view, with the typed selector | No field applies on blur. Every control applies all text fields |
| Directions of 355° and 5° were in the bin of 180° | The server's mean of a step | Fixed in the server; the console has a check |
| 100% in state 0 after a curve; another farm's selector in a tab | The URL kept them | A condition and a gap end with their view, and a farm passes no selector on |
| A link's `start` and `end` were ignored | Only the chart read them | All three views share `range.js`, and the analyses state their range |
| 90d failed with 90 days of readings | The gap reached below the floor | After that 400, the query is repeated within the retained readings, and the view says so |
| Two farms' WTG01 were one curve, and one link | The group was the name alone | Groups and links include the farm |
| A single curve was called "power" | A title had only the labels that differ | It always has the label of "Per" |
| Compare added nothing | It kept `model` | It keeps only the labels that the other turbine has too, and reports an unknown name |
| "10" for 100.00% at 390 px | Only tables with ages wrapped | All rows wrap, and cells carry their column's title |
| A revoked token's values stayed | The view outlived the token | A refusal empties the page, and a new token builds the view again |
| A chart of a 1 s and a 10 s turbine was at 1,000 for 500. A late farm made the newest mean jump | The mean weighed readings, not series | The time-weighted mean, with "Silent after" as its gap |
| No way to give two conditions; an example that matched nothing; 2^53 and 2^53 + 1 unsorted; "1 sensors" | | `and`; `operating_state`; BigInt keys; the singular |

Holding every state until its next reading would have been simpler, but a periodic status whose turbine is cut off would then show as running.
An earlier fix shaded the points of a late farm, and left their values wrong.

**Cost.** The server does not cache the time-weighted mean. Five minutes of 3,000 turbines at 1 Hz, on one node with 4 cores, took 133 to 153 ms in five runs.
The plain mean took 97 ms at first, and 2 to 3 ms from the cache. So the chart of the overview and of a farm waits 1 s per 300,000 readings between refreshes, up to 30 s.
An analysis makes up to 6 more small requests per sensor. A curve with conditions also computes the curve without them, from rollups. The gap of 10 years reads the whole history of the states and of every condition's sensor.

**Left.** One query has one gap. If a selection mixes periodic series with those sent on change, the majority of the sample decides: the minority either gets the coverage warning, or holds its state through an outage.
A combined circular mean still weighs readings, since the server has no time-weighted one.

**Replaced checks** in `values.js`. Beside a stopped turbine, the mean now falls to 2000/12 and not to 0, which equals the figure above the chart until that turbine is silent.
The check that a silent farm leaves the mean uses 2 s for "Silent after", because its value now holds for that long.
