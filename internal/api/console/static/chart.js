// The chart of any selector.

import { RequestError, fetchJSON } from "./api.js";
import { formatAlternatives, formatSelector, parseDuration, sortSeries, splitLabels } from "./format.js";
import { LOADING_TEXT, changeState, createElement, createLink, createNote, readState, updateChildren } from "./page.js";
import { createAnglePicker } from "./pickers.js";
import { INCOMPLETE_NOTE, MAX_LINES, Plot, SENSOR_LABELS, fetchBuckets, formatRange } from "./plot.js";
import { createSelectorForm, explainEmptyAnswer, formatSharedLabels } from "./selector.js";

const RANGES = ["10s", "1m", "15m", "1h", "6h", "1d", "7d", "30d", "1y"];

/** Each action moves the edges of the range by a multiple of its length. */
const ZOOM_ACTIONS = [
  { title: "Earlier", key: "PageUp", startShift: -0.5, endShift: -0.5 },
  { title: "Zoom in", key: "+", startShift: 0.375, endShift: -0.375 },
  { title: "Zoom out", key: "-", startShift: -1.5, endShift: 1.5 },
  { title: "Later", key: "PageDown", startShift: 0.5, endShift: 0.5 },
];

/** Returns the range of the URL. A live one has a duration, and ends now. */
function readRange() {
  const { start, end, range: duration = "15m" } = readState();
  if (start === undefined && end === undefined) {
    if (!(parseDuration(duration) > 0)) throw new Error(`The link has range=${duration}, expected a duration with one unit, such as 15m or 7d.`);
    return { start: Date.now() - parseDuration(duration), end: Date.now(), duration };
  }
  const [startTime, endTime] = [start, end].map((text = "") => /^\d{4}-\d\d-\d\dT.+(Z|[+-]\d\d:\d\d)$/.test(text) ? Date.parse(text) : NaN);
  if (startTime < endTime) return { start: startTime, end: endTime };
  throw new Error(`The link has start=${start ?? ""} and end=${end ?? ""}, expected two ascending times such as 2026-03-01T00:00:00Z.`);
}

/** @param {{startShift: number, endShift: number}} action */
function changeRange({ startShift, endShift }) {
  const { start, end } = readRange();
  const excess = Math.max(0, end + endShift * (end - start) - Math.max(end, Date.now()));
  changeState(formatRange({ start: start + startShift * (end - start) - excess, end: end + endShift * (end - start) - excess }));
}

/**
 * Returns the form that adds the same sensor of another turbine, which may be in another farm.
 * @param {{labels: import("./api.js").Labels}[]} series Of one sensor. @param {{shard_key: string, locality_key: string}} cluster
 */
function createComparisonForm(series, { shard_key: turbineLabel, locality_key: farmLabel }) {
  const title = `Compare with ${turbineLabel}`;
  const input = createElement("input", { id: "compare", placeholder: title, ariaLabel: title, required: true, spellcheck: false });
  const shared = Object.entries(splitLabels(series).shared).filter(([name]) => name !== turbineLabel && name !== (farmLabel || "farm"));
  const sensor = { __name__: series[0].labels.__name__, _bucket: "", ...Object.fromEntries(shared) };
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    const turbines = new Set([...series.map(({ labels }) => labels[turbineLabel]), input.value.trim()]);
    changeState({ match: formatSelector(sensor, formatAlternatives(turbineLabel, [...turbines])) });
  };
  return createElement("form", { className: "selector", onsubmit }, input, createElement("button", {}, "Compare"));
}

/** @returns {import("./page.js").View} */
export function createChartView() {
  const { match, start, end, range: duration = "15m" } = readState();
  const plot = new Plot(460, (range) => changeState(formatRange(range)));
  /** @param {KeyboardEvent} event */
  const onkeydown = (event) => {
    const action = ZOOM_ACTIONS.find(({ key }) => key === event.key);
    if (!action || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    changeRange(action);
  };
  Object.assign(plot.element, { id: "chart", ariaLabel: `${plot.element.ariaLabel} Plus and minus zoom; Page Up and Page Down move.` });
  plot.element.addEventListener("keydown", onkeydown);
  const comparison = createElement("div");
  const heading = createElement("h2");
  const note = createNote(match ? LOADING_TEXT : "Enter a selector, or pick a sensor in the overview.");
  const rangeLinks = RANGES.map((range) =>
    Object.assign(createLink(range, { range, start: "", end: "" }, !start && !end && range === duration), { id: `range-${range}` }));
  const element = createElement("div", {},
    createElement("div", { className: "toolbar" }, createSelectorForm(), createElement("div", { className: "choices" }, ...rangeLinks)),
    createElement("div", { className: "toolbar" },
      ...ZOOM_ACTIONS.map((action, index) => createElement("button", { id: `zoom-${index}`, onclick: () => changeRange(action) }, action.title)),
      createAnglePicker(), comparison),
    createElement("section", { className: "card" }, heading, note, plot.element));

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    if (!match) return Infinity;
    const range = readRange();
    let description = "";
    const answer = await fetchBuckets({ "match[]": match, max_series: String(MAX_LINES) }, range, signal).catch((error) => {
      if (!(error instanceof RequestError && error.status === 422)) throw error;
      description += ` More than ${MAX_LINES} series match, so those of one sensor are combined. ${INCOMPLETE_NOTE}`;
      return fetchBuckets({ "match[]": match, group_by: SENSOR_LABELS }, range, signal);
    });
    const { series, step } = answer;
    description = `Mean, minimum and maximum per ${step}. Drag to zoom.${description}`;
    if (series.length > MAX_LINES) description += ` Showing ${MAX_LINES} of ${series.length} sensors.`;
    if (series.some((item) => item.isDirection)) description += " Directions show their circular mean.";
    updateChildren(note, series.length > 0 ? description : await explainEmptyAnswer(match, "No numeric readings in this range.", signal));
    const names = formatSharedLabels(series);
    updateChildren(heading, ...names.length > 0 ? names : [match]);
    plot.show({ ...answer, series: sortSeries(series).slice(0, MAX_LINES) });
    if (!comparison.hasChildNodes() && new Set(series.map(({ labels }) => labels.__name__)).size === 1) {
      const cluster = await fetchJSON("cluster", {}, signal);
      if (series.every(({ labels }) => labels[cluster.shard_key])) comparison.append(createComparisonForm(series, cluster));
    }
    return range.duration ? Math.max(1000, Math.min(parseDuration(step), 60_000)) : Infinity;
  }
  return { element, refresh };
}
