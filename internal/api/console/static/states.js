// The time that each farm or turbine has spent in each value of a sensor.

import { chooseAnalysis, createPeriodToolbar } from "./analysis.js";
import { fetchJSON } from "./api.js";
import { compareTexts, formatNumber, formatSelector, sortSeries } from "./format.js";
import { LOADING_TEXT, createCard, createElement, createNote, readState, updateChildren } from "./page.js";
import { buildTitles } from "./plot.js";
import { explainEmptyAnswer } from "./selector.js";
import { Table, createNumberCell } from "./table.js";

/** @typedef {{labels: import("./api.js").Labels, seconds: number[], count: number[]}} StateTime It has one bucket. */

/** A state that was left at all never shows as 100%, nor one that was entered as 0%. @param {number} share @returns {import("./table.js").Cell} */
function createShareCell(share) {
  const text = share > 0 && share < 0.0001 ? "<0.01%" : share > 0.9999 && share < 1 ? ">99.99%" : `${(100 * share).toFixed(2)}%`;
  return { key: share, create: () => createElement("span", {}, createElement("progress", { value: share, ariaHidden: "true" }), text) };
}

/** Returns a row per group and state. @param {StateTime[]} stateTimes */
function buildRows(stateTimes) {
  const withoutState = stateTimes.map(({ labels: { _state: state = "", ...labels }, seconds, count }) => ({ labels, state, seconds: seconds[0], entryCount: count[0] }));
  const groups = [...Map.groupBy(sortSeries(withoutState), ({ labels }) => formatSelector(labels)).values()];
  const titles = buildTitles(groups.map(([first]) => first));
  return groups.flatMap((members, index) => {
    const coveredSeconds = members.reduce((sum, { seconds }) => sum + seconds, 0);
    return members.toSorted((a, b) => compareTexts(a.state, b.state)).map(({ state, seconds, entryCount }) => [
      titles[index], state, coveredSeconds > 0 ? createShareCell(seconds / coveredSeconds) : "",
      ...[seconds / 3600, coveredSeconds / 3600, entryCount].map((number) => createNumberCell(number)),
    ]);
  });
}

/** @returns {import("./page.js").View} */
export function createStatesView() {
  const { match } = readState();
  const toolbar = createElement("div", { className: "toolbar" });
  const note = createNote(match ? LOADING_TEXT : 'Enter the selector of an integer, boolean or string sensor, such as status{farm="f003"}.');
  const table = new Table();

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    if (!match) return Infinity;
    const { parameters, controls } = await chooseAnalysis(match, 1000, signal);
    if (!toolbar.hasChildNodes()) toolbar.append(...controls);
    const { series } = await fetchJSON("states", parameters, signal);
    table.show(["Series", "State", "Share", "Hours", "Covered hours", "Entries"], buildRows(series));
    const periodHours = formatNumber((Date.parse(parameters.end) - Date.parse(parameters.start)) / 3_600_000);
    updateChildren(note, series.length > 0
      ? `A share is of the covered hours, which leave out gaps over ${parameters.max_gap}. One series without a gap covers ${periodHours} hours.`
      : await explainEmptyAnswer(match, "No reading covers any time of this period.", signal));
    return Infinity;
  }
  return { element: createElement("div", {}, createPeriodToolbar('status{farm="f003"}'), toolbar, createCard("", note, table.element)), refresh };
}
