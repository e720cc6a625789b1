// The chart of any selector.

import { RequestError, fetchJSON } from "./api.js";
import { formatAlternatives, formatSelector, parseDuration, sortSeries, splitLabels } from "./format.js";
import { LOADING_TEXT, changeState, createElement, createNote, readState, updateChildren } from "./page.js";
import { createAnglePicker } from "./pickers.js";
import { INCOMPLETE_NOTE, MAX_LINES, Plot, SENSOR_LABELS, fetchBuckets, formatRange } from "./plot.js";
import { createDurationLinks, readRange } from "./range.js";
import { fetchLastBefore } from "./readings.js";
import { createSelectorForm, explainEmptyAnswer, formatSharedLabels } from "./selector.js";

/** @import {Labels} from "./api.js" */

const RANGES = ["10s", "1m", "15m", "1h", "6h", "1d", "7d", "30d", "1y"];
const DEFAULT_RANGE = "15m";

/** Each action moves the edges of the range by a multiple of its length. */
const ZOOM_ACTIONS = [
  { title: "Earlier", key: "PageUp", startShift: -0.5, endShift: -0.5 },
  { title: "Zoom in", key: "+", startShift: 0.375, endShift: -0.375 },
  { title: "Zoom out", key: "-", startShift: -1.5, endShift: 1.5 },
  { title: "Later", key: "PageDown", startShift: 0.5, endShift: 0.5 },
];

/** @param {{startShift: number, endShift: number}} action */
function changeRange({ startShift, endShift }) {
  const { start, end } = readRange("range", DEFAULT_RANGE);
  const excess = Math.max(0, end + endShift * (end - start) - Math.max(end, Date.now()));
  changeState(formatRange({ start: start + startShift * (end - start) - excess, end: end + endShift * (end - start) - excess }));
}

/**
 * Returns the selector of series and of the same sensor of turbine. Of the labels that series share, it keeps those that this
 * turbine has too: a position selects the sensor, whereas a model or a farm may differ between turbines.
 * @param {{labels: Labels}[]} series Of one sensor. @param {string} turbineLabel @param {string} turbine @param {AbortSignal} signal
 */
async function buildComparisonSelector(series, turbineLabel, turbine, signal) {
  const { [turbineLabel]: _, _bucket = "", ...shared } = splitLabels(series).shared;
  /** @type {Labels} */
  const sensor = { __name__: series[0].labels.__name__, ...splitLabels(series).varyingNames.includes("_bucket") ? {} : { _bucket } };
  let candidates = await fetchLastBefore(formatSelector({ ...sensor, [turbineLabel]: turbine }), Date.now(), signal);
  if (candidates.length === 0) throw new Error(`No series of ${sensor.__name__} has ${turbineLabel} "${turbine}". Names are case-sensitive.`);
  for (const [name, value] of Object.entries(shared)) {
    const matching = candidates.filter(({ labels }) => labels[name] === value);
    if (matching.length > 0) [candidates, sensor[name]] = [matching, value];
  }
  return formatSelector(sensor, formatAlternatives(turbineLabel, [...new Set([...series.map(({ labels }) => labels[turbineLabel]), turbine])]));
}

/**
 * Returns the form that adds the same sensor of another turbine, which may be in another farm.
 * @param {{labels: Labels}[]} series Of one sensor. @param {string} turbineLabel
 */
function createComparisonForm(series, turbineLabel) {
  const title = `Compare with ${turbineLabel}`;
  const input = createElement("input", { id: "compare", placeholder: title, ariaLabel: title, required: true, spellcheck: false });
  const errorNote = createElement("p", { role: "alert", hidden: true });
  /** @param {Event} event */
  const onsubmit = async (event) => {
    event.preventDefault();
    try {
      const match = await buildComparisonSelector(series, turbineLabel, input.value.trim(), new AbortController().signal);
      if (input.isConnected) changeState({ match });
    } catch (error) {
      Object.assign(errorNote, { textContent: /** @type {Error} */ (error).message, hidden: false });
    }
  };
  return createElement("form", { className: "selector", onsubmit }, input, createElement("button", {}, "Compare"), errorNote);
}

/** @returns {import("./page.js").View} */
export function createChartView() {
  const { match } = readState();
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
  const element = createElement("div", {},
    createElement("div", { className: "toolbar" }, createSelectorForm(), createDurationLinks("range", RANGES, DEFAULT_RANGE)),
    createElement("div", { className: "toolbar" },
      ...ZOOM_ACTIONS.map((action, index) => createElement("button", { id: `zoom-${index}`, onclick: () => changeRange(action) }, action.title)),
      createAnglePicker(), comparison),
    createElement("section", { className: "card" }, heading, note, plot.element));

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    if (!match) return Infinity;
    const range = readRange("range", DEFAULT_RANGE);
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
      if (series.every(({ labels }) => labels[cluster.shard_key])) comparison.append(createComparisonForm(series, cluster.shard_key));
    }
    return range.duration ? Math.max(1000, Math.min(parseDuration(step), 60_000)) : Infinity;
  }
  return { element, refresh };
}
