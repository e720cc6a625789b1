// Latest readings, and their summaries by group.

import { readSilentAge } from "./age.js";
import { fetchText } from "./api.js";
import { isDirection, refreshDeclaration } from "./directions.js";
import { formatNumber, formatSelector } from "./format.js";

/** @import {Labels} from "./api.js" */
/** @typedef {{labels: Labels, timestamp: number, text: string, number: number | undefined, isSilent: boolean}} Reading */

const MAX_SERIES = 500_000;

/** Keeps the digits of each number, which a float64 may not hold. @param {string} _ @param {unknown} value @param {{source: string}} [context] */
function keepNumberText(_, value, context) {
  return typeof value === "number" ? [value, context?.source ?? String(value)] : value;
}

/** @param {Record<string, string>} parameters @param {AbortSignal} signal @returns {Promise<Reading[]>} */
async function fetchReadings(parameters, signal) {
  const body = await fetchText("latest", { ...parameters, precision: "ms", max_series: String(MAX_SERIES) }, signal);
  /** @type {{labels: Labels, timestamps: [number, string][], values: ([number, string] | string | boolean)[]}[]} */
  const series = JSON.parse(body, keepNumberText).series;
  return series.map(({ labels, timestamps: [[timestamp]], values: [value] }) => {
    const [number, text] = Array.isArray(value) ? value : [typeof value === "boolean" ? Number(value) : undefined, String(value)];
    return { labels, timestamp, text, number, isSilent: "silent_for" in parameters };
  });
}

/** Returns one reading per series. The query for silent series also finds those with a wrong clock. @param {string} match @param {AbortSignal} signal */
export async function fetchLatest(match, signal) {
  await refreshDeclaration(signal);
  const answers = await Promise.all([
    fetchReadings({ "match[]": match }, signal), fetchReadings({ "match[]": match, silent_for: readSilentAge() }, signal),
  ]);
  return [...new Map(answers.flat().map((reading) => [formatSelector(reading.labels), reading])).values()];
}

/** @param {number[]} numbers */
function computeSum(numbers) {
  return numbers.reduce((sum, number) => sum + number, 0);
}

/** @param {number[]} degrees */
function formatCircularMean(degrees) {
  const [sine, cosine] = [Math.sin, Math.cos].map((project) => computeSum(degrees.map((angle) => project(angle * Math.PI / 180))));
  if (Math.hypot(sine, cosine) < 1e-9 * degrees.length) return "undefined";
  return `${(Math.round(Math.atan2(sine, cosine) * 1800 / Math.PI) + 3600) % 3600 / 10}°`;
}

/**
 * Summarizes the current readings of one sensor. A direction has no total. The timestamp is the oldest
 * that the figures include or, if all series are silent, the newest.
 * @param {Reading[]} readings At least one.
 */
export function summarizeReadings(readings) {
  const current = readings.filter(({ isSilent }) => !isSilent);
  const numbers = current.flatMap(({ number }) => number ?? []);
  const timestamp = current.length > 0
    ? current.reduce((oldest, reading) => Math.min(oldest, reading.timestamp), Infinity)
    : readings.reduce((newest, reading) => Math.max(newest, reading.timestamp), -Infinity);
  const summary = { timestamp, silentCount: readings.length - current.length, total: "", mean: "no data" };
  if (numbers.length === 0) return summary;
  if (readings.every(({ labels }) => isDirection(labels))) return { ...summary, mean: formatCircularMean(numbers) };
  return { ...summary, total: formatNumber(computeSum(numbers)), mean: formatNumber(computeSum(numbers) / numbers.length) };
}
