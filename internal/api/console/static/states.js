// The time that each farm or turbine has spent in each value of a sensor.

import { chooseAnalysis, createPeriodToolbar, describeAnalysis, fetchAnalysis, resolveGap } from "./analysis.js";
import { compareTexts, formatNumber, formatSelector, sortSeries } from "./format.js";
import { LOADING_TEXT, createBadge, createCard, createElement, createNote, readState, updateChildren } from "./page.js";
import { buildTitles } from "./plot.js";
import { fetchLastBefore } from "./readings.js";
import { explainEmptyAnswer } from "./selector.js";
import { Table, createNumberCell } from "./table.js";

/** @import {Labels} from "./api.js" */
/** @import {Reading} from "./readings.js" */
/** @typedef {{labels: Labels, seconds: number[], count: number[]}} StateTime It has one bucket. */

const EXAMPLE_SELECTOR = 'operating_state{farm="f003"}';
/** Shares that cover less than this fraction of their group's time get a warning. */
const MIN_COVERAGE = 0.99;

/** A state that was left at all never shows as 100%, nor one that was entered as 0%. @param {number} share @returns {import("./table.js").Cell} */
function createShareCell(share) {
  const text = share > 0 && share < 0.0001 ? "<0.01%" : share > 0.9999 && share < 1 ? ">99.99%" : `${(100 * share).toFixed(2)}%`;
  return { key: share, create: () => createElement("span", {}, createElement("progress", { value: share, ariaHidden: "true" }), text) };
}

/**
 * Returns the hours of the range summed over the series of a group. A series counts only until the staleness marker that ends it,
 * and not at all if the group has a later series of its turbine, which then counts for both.
 * @param {Reading[]} lastReadings @param {import("./analysis.js").Analysis} analysis
 */
function sumExpectedHours(lastReadings, { start, end, turbineLabel }) {
  const turbines = Map.groupBy(lastReadings, ({ labels }) => labels[turbineLabel] ?? "");
  return lastReadings.reduce((sum, { labels, timestamp, isStalenessMarker }) => {
    const hasSuccessor = isStalenessMarker && turbines.get(labels[turbineLabel] ?? "")?.some((other) => other.timestamp > timestamp);
    return hasSuccessor ? sum : sum + Math.max(0, Math.min(isStalenessMarker ? timestamp : end, Date.now()) - start) / 3_600_000;
  }, 0);
}

/**
 * Returns each group's states, the hours that they cover, and the hours of the range summed over the group's series.
 * @param {StateTime[]} stateTimes @param {Reading[]} selected @param {import("./analysis.js").Analysis} analysis
 */
function buildGroups(stateTimes, selected, analysis) {
  const { groupLabels, titleLabels } = analysis;
  /** @param {{labels: Labels}} series */
  const formatGroupKey = ({ labels }) => formatSelector(Object.fromEntries(groupLabels.map((name) => [name, labels[name] ?? ""])));
  const seriesByGroup = Map.groupBy(selected, formatGroupKey);
  const withoutState = stateTimes.map(({ labels: { _state: state = "", ...labels }, seconds, count }) => ({ labels, state, hours: seconds[0] / 3600, entryCount: count[0] }));
  const groups = [...Map.groupBy(sortSeries(withoutState), formatGroupKey)];
  const titles = buildTitles(groups.map(([, [first]]) => first), titleLabels);
  return groups.map(([key, states], index) => {
    const coveredHours = states.reduce((sum, { hours }) => sum + hours, 0);
    const totalHours = Math.max(coveredHours, sumExpectedHours(seriesByGroup.get(key) ?? [], analysis));
    return { title: titles[index], states, coveredHours, totalHours, isPartial: coveredHours < MIN_COVERAGE * totalHours };
  });
}

/** Returns a row per state of a group. @param {ReturnType<typeof buildGroups>[number]} group */
function buildRows({ title, states, coveredHours, totalHours, isPartial }) {
  const coverage = `${formatNumber(coveredHours)} of ${formatNumber(totalHours)}`;
  return states.toSorted((a, b) => compareTexts(a.state, b.state)).map(({ state, hours, entryCount }) => [
    title, state, coveredHours > 0 ? createShareCell(hours / coveredHours) : "", createNumberCell(hours),
    { key: coveredHours, create: () => isPartial ? createBadge(coverage, "warning") : coverage }, createNumberCell(entryCount),
  ]);
}

/** @returns {import("./page.js").View} */
export function createStatesView() {
  const { match } = readState();
  const toolbar = createElement("div", { className: "toolbar" });
  const note = createNote(match ? LOADING_TEXT : `Enter the selector of an integer, boolean or string sensor, such as ${EXAMPLE_SELECTOR}.`);
  const warning = createElement("p", { className: "warning" });
  const table = new Table();

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    if (!match) return Infinity;
    const { analysis: requested, controls } = await chooseAnalysis(match, 1000, signal);
    if (!toolbar.hasChildNodes()) toolbar.append(...controls);
    const selected = await fetchLastBefore(match, requested.end, signal);
    const { series, analysis } = await fetchAnalysis("states", { ...requested, gap: await resolveGap(requested, selected, true, signal) }, {}, signal);
    const groups = buildGroups(series, selected, analysis);
    table.show(["Series", "State", "Share", "Hours", "Covered hours", "Entries"], groups.flatMap(buildRows));
    const [leastCovered] = groups.filter(({ isPartial }) => isPartial).sort((a, b) => a.coveredHours / a.totalHours - b.coveredHours / b.totalHours);
    const cause = analysis.conditions.length > 0 ? "The other hours have no reading, or do not satisfy Where." : "The state in the other hours is unknown.";
    updateChildren(warning, leastCovered
      ? `The shares of ${leastCovered.title} cover only ${formatNumber(leastCovered.coveredHours)} of ${formatNumber(leastCovered.totalHours)} hours. ${cause}` : "");
    updateChildren(note, series.length > 0 ? `A share is of the covered hours. ${describeAnalysis(analysis)}`
      : await explainEmptyAnswer(match, `No reading covers any time of this period. ${describeAnalysis(analysis)}`, signal));
    return Infinity;
  }
  return { element: createElement("div", {}, createPeriodToolbar(EXAMPLE_SELECTOR), toolbar, createCard("", note, warning, table.element)), refresh };
}
