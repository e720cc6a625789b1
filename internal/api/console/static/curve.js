// Power curves: the 10-minute means of one sensor, in bins of another.

import { buildParameters, chooseAnalysis, createField, createPeriodToolbar, describeAnalysis, fetchAnalysis, resolveGap } from "./analysis.js";
import { fetchJSON } from "./api.js";
import { formatCount, formatNumber, parseDuration, sortSeries } from "./format.js";
import { LOADING_TEXT, createCard, createElement, createNote, readState, updateChildren } from "./page.js";
import { MAX_LINES, Plot, buildTitles } from "./plot.js";
import { fetchLastBefore } from "./readings.js";
import { explainEmptyAnswer } from "./selector.js";
import { Table, createNumberCell } from "./table.js";

/** @typedef {import("./plot.js").Buckets & {bins: number[]}} Curve */

const STEP = "10m";
const DEFAULT_SENSOR = "wind_speed";
const DEFAULT_BIN_WIDTH = "0.5";

/** @param {Curve[]} curves */
function countSteps(curves) {
  return curves.flatMap(({ count }) => count).reduce((sum, count) => sum + count, 0);
}

/** @param {Curve[]} curves @param {string[]} titleLabels */
function buildRows(curves, titleLabels) {
  const titles = buildTitles(curves, titleLabels);
  /** A value that is not finite arrives as a string. @param {unknown} value */
  const createCell = (value) => typeof value === "number" ? createNumberCell(value) : String(value);
  return curves.flatMap((curve, curveIndex) => curve.bins.map((bin, index) =>
    [titles[curveIndex], createNumberCell(bin, String), ...[curve.mean, curve.min, curve.max, curve.count].map((column) => createCell(column[index]))]));
}

/** @returns {import("./page.js").View} */
export function createCurveView() {
  const { match, against: binSensor = DEFAULT_SENSOR, width = DEFAULT_BIN_WIDTH } = readState();
  const toolbar = createElement("div", { className: "toolbar" });
  const note = createNote(match ? LOADING_TEXT : 'Enter a selector, such as power for the fleet, or power{farm="f003"} for the turbines of a farm.');
  const plot = new Plot(460, binSensor);
  const table = new Table();

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    if (!match) return Infinity;
    const { analysis: requested, controls } = await chooseAnalysis(match, parseDuration(STEP), signal);
    if (!toolbar.hasChildNodes()) toolbar.append(createField("Against", "against", DEFAULT_SENSOR), createField("Bin width", "width", DEFAULT_BIN_WIDTH), ...controls);
    const hasConditions = requested.conditions.length > 0;
    // Means per step need no gap, and the API refuses a parameter without effect.
    const gap = hasConditions ? await resolveGap(requested, await fetchLastBefore(match, requested.end, signal), false, signal) : 0;
    const binning = { step: STEP, bin_by: binSensor, bin_width: width, functions: "count,mean,min,max" };
    const { series, analysis } = await fetchAnalysis("aggregate", { ...requested, gap }, binning, signal);
    const curves = sortSeries(/** @type {Curve[]} */ (series));
    const unfiltered = hasConditions ? (await fetchJSON("aggregate", { ...buildParameters({ ...analysis, conditions: [], gap: 0 }), ...binning }, signal)).series : curves;
    const drawn = curves.slice(0, MAX_LINES).map((curve) => ({ ...curve, timestamps: curve.bins }));
    const range = { start: Math.min(...drawn.map(({ bins }) => bins[0])) - Number(width), end: Math.max(...drawn.map(({ bins }) => Number(bins.at(-1)))) + Number(width) };
    plot.show({ series: drawn, step: STEP, titleLabels: analysis.titleLabels, range: drawn.length > 0 ? range : { start: 0, end: 1 } });
    table.show(["Series", binSensor, "Mean", "Minimum", "Maximum", "Steps"], buildRows(curves, analysis.titleLabels));
    const excess = curves.length > MAX_LINES ? ` The chart shows ${MAX_LINES} of ${curves.length} curves, and the table all.` : "";
    const keptSteps = hasConditions ? ` Where keeps ${formatNumber(countSteps(curves))} of ${formatCount(countSteps(unfiltered), "step")}.` : "";
    updateChildren(note, unfiltered.length > 0
      ? `Mean, minimum and maximum of the means per ${STEP}, by the mean of ${binSensor}.${excess}${keptSteps} ${describeAnalysis(analysis)}`
      : await explainEmptyAnswer(match, `No step of this period has both these readings and ${binSensor}. ${describeAnalysis(analysis)}`, signal));
    return Infinity;
  }
  const element = createElement("div", {}, createPeriodToolbar('power{farm="f003"}'), toolbar, createCard("", note, plot.element, table.element));
  return { element, refresh };
}
