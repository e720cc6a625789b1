// The controls and parameters that the power curve and the time in state have in common.

import { RequestError, fetchJSON } from "./api.js";
import { formatSensorSelector, splitConditions } from "./conditions.js";
import { formatAlternatives, formatDuration, parseDuration } from "./format.js";
import { UNLIMITED_GAP, chooseMaxGap, selectSample } from "./gap.js";
import { changeState, createElement, readState } from "./page.js";
import { createPicker } from "./pickers.js";
import { SENSOR_LABELS } from "./plot.js";
import { createDurationLinks, readRange } from "./range.js";
import { fetchLastBefore } from "./readings.js";
import { createSelectorForm } from "./selector.js";

/** @import {Reading} from "./readings.js" */

/**
 * A query without its endpoint's own parameters. Times are in Unix milliseconds, and gap is max_gap in milliseconds, or 0 for none.
 * titleLabels name each group. isShortened means that retention has moved start.
 * @typedef {{match: string, start: number, end: number, gap: number, conditions: {text: string, sensor?: string}[],
 *   groupLabels: string[], titleLabels: string[], turbineLabel: string, isShortened?: boolean}} Analysis
 */

const PERIODS = ["1h", "1d", "7d", "30d", "90d", "1y"];
const DEFAULT_PERIOD = "7d";
/** Stands for one group of all series. The URL cannot hold an empty value. */
const ALL_SERIES = "(all)";
const ROLLUP_MILLISECONDS = parseDuration("10m");

/** Returns a text field that sets key of the URL on Enter, or with any other control. @param {string} title @param {string} key @param {string} placeholder */
export function createField(title, key, placeholder) {
  const input = createElement("input", { id: `field-${key}`, name: key, value: readState()[key] ?? "", placeholder, spellcheck: false });
  input.onkeydown = (event) => {
    if (event.key === "Enter") changeState({});
  };
  return createElement("label", {}, title, input);
}

/** @param {string} placeholder An example of a selector. */
export function createPeriodToolbar(placeholder) {
  return createElement("div", { className: "toolbar" }, createSelectorForm(placeholder), createDurationLinks("period", PERIODS, DEFAULT_PERIOD));
}

/**
 * Returns an analysis of match, still without a gap, and the controls that set it.
 * Without a choice, the groups are the farms or, within one farm, the turbines.
 * @param {string} match
 * @param {number} stepMilliseconds A period ends at the last multiple of this.
 * @param {AbortSignal} signal
 */
export async function chooseAnalysis(match, stepMilliseconds, signal) {
  const { gap = "", where = "", per } = readState();
  const { start, end, duration } = readRange("period", DEFAULT_PERIOD);
  const [cluster, { data: labelNames }] = await Promise.all([fetchJSON("cluster", {}, signal), fetchJSON("labels", { "match[]": match }, signal)]);
  const names = /** @type {string[]} */ (labelNames).filter((name) => !name.startsWith("_"));
  const farmLabel = cluster.locality_key || "farm";
  const { data: farms } = await fetchJSON(`label/${encodeURIComponent(farmLabel)}/values`, { "match[]": match, limit: "2" }, signal);
  const chosen = per ?? (farms.length > 1 ? farmLabel : names.includes(cluster.shard_key) ? cluster.shard_key : ALL_SERIES);
  // Turbines of different farms may have equal names.
  const titleLabels = chosen === ALL_SERIES ? [] : chosen === cluster.shard_key && chosen !== farmLabel && farms.length > 1 ? [farmLabel, chosen] : [chosen];
  const shift = duration ? end % stepMilliseconds : 0;
  /** @type {Analysis} */
  const analysis = {
    match, start: start - shift, end: end - shift, gap: 0, conditions: splitConditions(where),
    groupLabels: [...SENSOR_LABELS.split(","), ...titleLabels], titleLabels, turbineLabel: cluster.shard_key,
  };
  const controls = [
    createPicker("Per", "per", [ALL_SERIES, ...names], chosen),
    createField("Where", "where", "e.g. curtailed == 0"),
    createPicker("Maximum gap", "gap", ["", "10s", "1m", "10m", "1h", "1d", "30d", UNLIMITED_GAP], gap, "automatic"),
  ];
  return { analysis, controls };
}

/**
 * Returns the gap of the URL in milliseconds, or else the one that suits the states and the sensors of the conditions.
 * @param {Analysis} analysis @param {Reading[]} selected The last readings of the selected series.
 * @param {boolean} selectsStates Whether the gap applies to the selected series too. @param {AbortSignal} signal
 */
export async function resolveGap({ conditions, turbineLabel, end }, selected, selectsStates, signal) {
  const { gap } = readState();
  if (gap) {
    if (!(parseDuration(gap) > 0)) throw new Error(`The link has gap=${gap}, expected a duration with one unit, such as 10m.`);
    return parseDuration(gap);
  }
  const turbines = formatAlternatives(turbineLabel, selectSample(selected).map(({ labels }) => labels[turbineLabel] ?? ""));
  const sensors = await Promise.all(conditions.map(({ sensor }) => sensor ? fetchLastBefore(formatSensorSelector(sensor, turbines), end, signal) : []));
  return parseDuration(await chooseMaxGap(selectsStates ? [selected, ...sensors] : sensors, signal));
}

/** @param {Analysis} analysis */
export function buildParameters({ match, start, end, gap, conditions, groupLabels }) {
  return {
    "match[]": match, start: new Date(start).toISOString(), end: new Date(end).toISOString(), group_by: groupLabels.join(","),
    where: conditions.map(({ text }) => text), max_gap: gap > 0 ? [`${gap}ms`] : [],
  };
}

/**
 * Returns the series of an analysis, and the analysis that gave them. If the server needs readings that have expired, the
 * analysis is repeated within the retained ones. An unlimited gap then shrinks, but to no less than a third of the retained time.
 * @param {"states" | "aggregate"} path @param {Analysis} analysis @param {Record<string, string>} parameters Those of the endpoint. @param {AbortSignal} signal
 * @returns {Promise<{series: any[], analysis: Analysis}>}
 */
export async function fetchAnalysis(path, analysis, parameters, signal) {
  /** @param {Analysis} attempt */
  const fetchAttempt = async (attempt) => ({ series: (await fetchJSON(path, { ...buildParameters(attempt), ...parameters }, signal)).series, analysis: attempt });
  return fetchAttempt(analysis).catch(async (error) => {
    if (!(error instanceof RequestError && error.status === 400 && analysis.gap > 0)) throw error;
    const floor = Date.parse((await fetchJSON("retention", {}, signal)).readings.floor);
    // The state before start is itself subject to a condition that holds from before it.
    const lookbackCount = path === "states" && analysis.conditions.length > 0 ? 2 : 1;
    const gap = analysis.gap < parseDuration(UNLIMITED_GAP) ? analysis.gap
      : Math.floor(Math.max(analysis.start - floor, (analysis.end - floor) / 3) / lookbackCount);
    const earliestStart = floor + lookbackCount * gap;
    const isShortened = analysis.start < earliestStart;
    const start = isShortened ? Math.ceil(earliestStart / ROLLUP_MILLISECONDS) * ROLLUP_MILLISECONDS : analysis.start;
    if (!(gap > 0 && floor < start && start < analysis.end) || (!isShortened && gap === analysis.gap)) throw error;
    return fetchAttempt({ ...analysis, start, gap, isShortened });
  });
}

/** Returns sentences on the range and the gap. @param {Analysis} analysis */
export function describeAnalysis({ start, end, gap, isShortened }) {
  const [startText, endText] = [start, end].map((time) => uPlot.fmtDate("{YYYY}-{MM}-{DD} {HH}:{mm}")(new Date(time)));
  const range = `From ${startText} to ${endText}${isShortened ? ", which is less than requested, because earlier readings have expired" : ""}.`;
  if (gap === 0) return range;
  return `${range} A state holds until its next reading${gap < parseDuration(UNLIMITED_GAP) ? `, for at most ${formatDuration(gap)}` : ""}.`;
}
