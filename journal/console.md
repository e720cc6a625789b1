# A console that cannot look healthy when it is not

With the serving node paused for 20 s, the page stayed green with frozen ages, and then refreshed again only after 60 s. Three causes:
no request had a timeout, an age was text that only a successful refresh rewrote, and the idle time after a refresh was four times its duration, the pause included.

| Problem | Options | Choice |
|---|---|---|
| Noticing a silent node | A timeout on each query; a separate probe | A probe of `/ready` each second, with 3 s. A year's query may rightly take longer than any timeout that would notice a pause within seconds. A failed probe aborts the view's requests, so their duration does not lengthen the idle time |
| Keeping focus and selection | A view library; updating in place | 15 lines that copy attributes and text into the present elements. A library would be a second vendored file for four views. Event handlers are not copied, so controls live outside the updated parts, and table headers use one delegated handler |
| Tiles | Five PromQL aggregations (total, count, age, sine, cosine); the latest readings, summed in the browser | The latest readings. The overview and the farm view then share one summary, and a sensor with a wrong clock appears through `silent_for`. The cost is size: about 4 MB per refresh for 30,000 turbines |
| What is current | A fixed 15 minutes; each sensor's own period; a choice | A choice, by default 1 minute. The period needs a second query per series. With 10-minute data the default shows most sensors as silent, which errs on the visible side |
| Directions | A list on the server; the name | The name, with an override in the URL. It changes only how a value is drawn |

On a loaded machine, one run each, the first overview took 0.7 s with 1,500 turbines and 2.3 s with 30,000; a farm of 13,000 sensors took 0.5 s.

Left: the newest bucket of a fleet chart holds only the farms that have already sent, so its mean can jump. The console does not yet read the server's declared directions. The first is fixed in bugs/console-defaults.md.
