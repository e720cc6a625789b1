// The table of latest values.

import { createAgeCell } from "./age.js";
import { formatSelector, sortSeries, splitLabels } from "./format.js";
import { LOADING_TEXT, createElement, createLink, createNote, readState, updateChildren } from "./page.js";
import { createSilentAgePicker } from "./pickers.js";
import { fetchLatest } from "./readings.js";
import { createSelectorForm, explainEmptyAnswer, formatSharedLabels } from "./selector.js";
import { Table } from "./table.js";

/** @import {Reading} from "./readings.js" */

/** @param {Reading} reading @returns {import("./table.js").Cell} */
export function createValueCell({ number, text }) {
  return { key: number !== undefined && /^-?\d+$/.test(text) ? BigInt(text) : number ?? text, create: () => createElement("strong", {}, text) };
}

/** @param {Table} table @param {Reading[]} readings @param {Reading[]} allReadings The labels that differ among these are the columns. */
export function showReadings(table, readings, allReadings = readings) {
  const names = splitLabels(allReadings).varyingNames;
  table.show(["Sensor", ...names, "Value", "Age"], sortSeries(readings).map((reading) => {
    const { labels } = reading;
    return [
      { key: labels.__name__, create: () => createLink(labels.__name__, { view: "chart", match: formatSelector({ _bucket: "", ...labels }) }) },
      ...names.map((name) => Object.hasOwn(labels, name) ? labels[name] : ""),
      createValueCell(reading),
      createAgeCell(reading.timestamp),
    ];
  }));
}

/** @returns {import("./page.js").View} */
export function createLatestView() {
  const { match } = readState();
  const heading = createElement("h2");
  const note = createNote(match ? LOADING_TEXT : 'Enter a selector, such as {turbine="t00412"}, or find a turbine in the overview.');
  const table = new Table();

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    if (!match) return Infinity;
    const readings = await fetchLatest(match, signal);
    updateChildren(note, readings.length > 0 ? "" : await explainEmptyAnswer(match, "The matching series have no readings.", signal));
    updateChildren(heading, ...formatSharedLabels(readings));
    showReadings(table, readings);
    return 2000;
  }
  const element = createElement("div", {},
    createElement("div", { className: "toolbar" }, createSelectorForm(), createSilentAgePicker()),
    createElement("section", { className: "card" }, heading, note, table.element));
  return { element, refresh };
}
