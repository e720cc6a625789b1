// The chart of any selector.

import { RequestError } from "./api.js";
import { parseDuration, sortSeries } from "./format.js";
import { changeState, createElement, createLink, createNote, createSelectorForm, readState } from "./page.js";
import { MAX_LINES, Plot, chooseStep, fetchBuckets, formatRange } from "./plot.js";

const RANGES = ["10s", "1m", "15m", "1h", "6h", "1d", "7d", "30d", "1y"];

/** @returns {import("./page.js").View} */
export function createChartView() {
  const { match, start = "", end = "", range: duration = "15m" } = readState();
  const isLive = !(Date.parse(start) < Date.parse(end));
  const computeRange = () => isLive
    ? { start: Date.now() - (parseDuration(duration) || parseDuration("15m")), end: Date.now() }
    : { start: Date.parse(start), end: Date.parse(end) };
  const zoomOut = () => {
    const range = computeRange();
    const margin = 1.5 * (range.end - range.start);
    changeState(formatRange({ start: range.start - margin, end: Math.max(range.end, Math.min(range.end + margin, Date.now())) }));
  };
  const plot = new Plot(460, (range) => changeState(formatRange(range)));
  const note = createNote(match ? "Loading…" : "Enter a selector, or pick a sensor in the overview.");
  const element = createElement("div", {},
    createElement("div", { className: "toolbar" },
      createSelectorForm(),
      createElement("div", { className: "choices" },
        ...RANGES.map((range) => createLink(range, { range, start: "", end: "" }, isLive && range === duration))),
      createElement("button", { onclick: zoomOut }, "Zoom out")),
    createElement("section", { className: "card" }, note, plot.element));

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    if (!match) return Infinity;
    const range = computeRange();
    let description = `Mean, minimum and maximum per ${chooseStep(range)}. Drag to zoom.`;
    const series = await fetchBuckets({ "match[]": match, max_series: String(MAX_LINES) }, range, signal).catch((error) => {
      if (!(error instanceof RequestError && error.status === 422)) throw error;
      description += ` More than ${MAX_LINES} series match, so those of one sensor are combined.`;
      return fetchBuckets({ "match[]": match, group_by: "__name__" }, range, signal);
    });
    if (series.length > MAX_LINES) description += ` Showing ${MAX_LINES} of ${series.length} sensors.`;
    note.textContent = series.length > 0 ? description : "No numeric readings in this range.";
    plot.show(sortSeries(series).slice(0, MAX_LINES), range);
    return isLive ? Math.max(1000, Math.min(parseDuration(chooseStep(range)), 60_000)) : Infinity;
  }
  return { element, refresh };
}
