# The console showed false figures

**Found by** an independent model that used the console in a browser; the jumping point is from journal/console.md. Each row has a check in `test/console/values.js`, and each check fails on the old sources.

| How it showed | Cause | Fix |
|---|---|---|
| `direct_current` had a mean of 130° | `dir` matched the start of any word | It must be a whole word, also in `WindDir`. The server's wider rule only adds sums, so it stays |
| Power was an angle after `vane_angle` | "Angles" stayed in the URL | A link to another sensor drops it |
| Show did nothing on a fixed range | An unchanged URL fires no event | It loads the view again |
| The line crossed a deleted range | A gap needed over 3 times the median interval | 1.5 times the 90th percentile suffices |
| A turbine that sent "sensor fault" counted as reporting | Only silence was subtracted | Beside numbers, a text or NaN is not reporting |
| "Silent for 1m: 0" beside silent sensors | The figure is of the chosen sensor | Its title names the sensor |
| The newest point of a fleet chart jumped | It held only the first farms | Trailing buckets with fewer readings than the median are left out, until their senders count as silent. An unfinished step says "so far" |
| 2^53 + 1 appeared as 2^53 | JavaScript numbers | Such numbers get `≈`, and integers are summed exactly |
| A chart below the readings floor failed | The step was under 10 minutes | After that 400 it asks for 10 minutes |
| On a phone, values were cut and ages hidden | The table scrolled sideways | Rows wrap |
| "50 (50 to 50)"; no word on a wrong token; a cut list of turbines | 4 digits; no message; no notice | 7 digits or more, with `≈` if rounded; a message; a notice |
| A farm's total added a remote write series to the line protocol series of the same name, found by a later test | A list of label values omits the empty one, so one measurement seemed to be the only one | A second request finds series without a measurement, which are a choice of their own |

The first version hid an unfinished step for its whole length, up to a day. Another independent model found that.

**Cost.** A chart of combined series ends a few seconds earlier. Irregular readings get more breaks in their line. On a phone the columns of readings are not aligned.

## A later review

| Symptom | Cause | Fix |
|---|---|---|
| After one of 12 turbines stopped, the combined chart hid the fall of the others | Every later bucket had fewer readings than usual, so the fix above left all of them out | Only the last 5 s are left out. Later such points are shaded, and say "so far" |
| A later reading under the cursor's time | uPlot takes each series' nearest point | The legend adds that point's time. Showing no value would make a slow series hard to hit |
| "5,535,205," for 5,535,205,103 on a phone | Cards of equal width | A card is at least as wide as its number |
| A year of all of a turbine's sensors took 5.8 s | By reading: `circular_mean` of sensors without such rollups | It is requested only for the directions. The time was not measured again |
