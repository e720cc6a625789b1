// The controls and parameters that the power curve and the time in state have in common.

import { fetchJSON } from "./api.js";
import { parseDuration } from "./format.js";
import { changeState, createElement, createLink, readState } from "./page.js";
import { createPicker } from "./pickers.js";
import { SENSOR_LABELS } from "./plot.js";
import { createSelectorForm } from "./selector.js";

const PERIODS = ["1h", "1d", "7d", "30d", "90d", "1y"];
const DEFAULT_PERIOD = "7d";
const DEFAULT_MAX_GAP = "10m";
/** Stands for one group of all series. The URL cannot hold an empty value. */
const ALL_SERIES = "(all)";

/** Returns a text field that sets key of the URL on Enter. @param {string} title @param {string} key @param {string} placeholder */
export function createField(title, key, placeholder) {
  const input = createElement("input", { id: `field-${key}`, value: readState()[key] ?? "", placeholder, spellcheck: false });
  input.onchange = () => changeState({ [key]: input.value.trim() });
  return createElement("label", {}, title, input);
}

/** @param {string} placeholder An example of a selector. */
export function createPeriodToolbar(placeholder) {
  const { period: current = DEFAULT_PERIOD } = readState();
  const links = PERIODS.map((period) => Object.assign(createLink(period, { period }, period === current), { id: `period-${period}` }));
  return createElement("div", { className: "toolbar" }, createSelectorForm(placeholder), createElement("div", { className: "choices" }, ...links));
}

/**
 * Returns the parameters of an analysis of match, and the controls that set them.
 * Without a choice, the groups are the farms or, within one farm, the turbines.
 * @param {string} match
 * @param {number} stepMilliseconds The period ends at the last multiple of this.
 * @param {AbortSignal} signal
 */
export async function chooseAnalysis(match, stepMilliseconds, signal) {
  const { period = DEFAULT_PERIOD, gap = DEFAULT_MAX_GAP, where, per } = readState();
  if (!(parseDuration(period) > 0)) throw new Error(`The link has period=${period}, expected a duration with one unit, such as 7d.`);
  const [cluster, { data: labelNames }] = await Promise.all([fetchJSON("cluster", {}, signal), fetchJSON("labels", { "match[]": match }, signal)]);
  const names = /** @type {string[]} */ (labelNames).filter((name) => !name.startsWith("_"));
  const farmLabel = cluster.locality_key || "farm";
  const { data: farms } = await fetchJSON(`label/${encodeURIComponent(farmLabel)}/values`, { "match[]": match, limit: "2" }, signal);
  const chosen = per ?? (farms.length > 1 ? farmLabel : names.includes(cluster.shard_key) ? cluster.shard_key : ALL_SERIES);
  const label = chosen === ALL_SERIES ? "" : chosen;
  const end = Math.floor(Date.now() / stepMilliseconds) * stepMilliseconds;
  /** @type {Record<string, string>} */
  const parameters = {
    "match[]": match, start: new Date(end - parseDuration(period)).toISOString(), end: new Date(end).toISOString(),
    group_by: label ? `${SENSOR_LABELS},${label}` : SENSOR_LABELS, max_gap: gap, ...where && { where },
  };
  const controls = [
    createPicker("Per", "per", [ALL_SERIES, ...names], chosen),
    createField("Where", "where", "e.g. status == 0"),
    createPicker("Maximum gap", "gap", ["10s", "1m", "10m", "1h", "1d", "30d"], gap),
  ];
  return { parameters, controls };
}
