// The table of latest values.

import { fetchText } from "./api.js";
import { formatDuration, formatSelector, listLabelNames, sortSeries } from "./format.js";
import { createBadge, createElement, createLink, createNote, createSelectorForm, createTable, readState } from "./page.js";

/** @typedef {{labels: import("./api.js").Labels, timestamps: string[], values: unknown[]}} Latest */

const MAX_SERIES = 100_000;
const MAX_ROWS = 500;

/** Keeps the digits of each number, which a float64 may not hold. @param {string} _ @param {unknown} value @param {{source: string}} [context] */
function keepNumberText(_, value, context) {
  return typeof value === "number" ? context?.source ?? String(value) : value;
}

/** @param {number} age In milliseconds. */
function createAgeBadge(age) {
  if (age < -1000) return createBadge(`${formatDuration(-age)} ahead`, "warning");
  return createBadge(formatDuration(Math.max(0, age)), age < 60_000 ? "good" : age < 900_000 ? "warning" : "bad");
}

/** @returns {import("./page.js").View} */
export function createLatestView() {
  const { match } = readState();
  const card = createElement("section", { className: "card" }, createNote(match ? "Loading…" : 'Enter a selector, such as {turbine="t00412"}.'));

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    if (!match) return Infinity;
    const body = await fetchText("latest", { "match[]": match, precision: "ms", max_series: String(MAX_SERIES) }, signal);
    /** @type {Latest[]} */
    const series = sortSeries(JSON.parse(body, keepNumberText).series);
    const shown = series.slice(0, MAX_ROWS);
    const names = listLabelNames(shown).slice(1);
    const rows = shown.map(({ labels, timestamps: [timestamp], values: [value] }) => [
      createLink(labels.__name__, { view: "chart", match: formatSelector(labels) }),
      ...names.map((name) => Object.hasOwn(labels, name) ? labels[name] : ""),
      createElement("strong", {}, String(value)),
      createAgeBadge(Date.now() - Number(timestamp)),
    ]);
    card.replaceChildren(
      createNote(series.length > MAX_ROWS ? `The first ${MAX_ROWS} of ${series.length} series.` : `${series.length} series.`),
      createTable(["Sensor", ...names, "Value", "Age"], rows));
    return 2000;
  }
  return { element: createElement("div", {}, createElement("div", { className: "toolbar" }, createSelectorForm()), card), refresh };
}
