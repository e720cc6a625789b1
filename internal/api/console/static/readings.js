// Latest readings, and their summaries by group.

import { readSilentAge } from "./age.js";
import { fetchText } from "./api.js";
import { isDirection, refreshDeclaration } from "./directions.js";
import { formatNumber, formatSelector } from "./format.js";

/** @import {Labels} from "./api.js" */
/** @typedef {{labels: Labels, timestamp: number, text: string, number: number | undefined, isSilent: boolean, isStalenessMarker: boolean}} Reading */

const STALENESS_MARKER = "NaN(0x7ff0000000000002)";
const MAX_SERIES = 500_000;
/** About a million values. Many more would freeze the page. */
const MAX_ANSWER_CHARACTERS = 30_000_000;

/**
 * One source of a compact answer. A value that is a number comes with its digits.
 * @typedef {{labels: Labels, new_names?: string[], names: [number, number][], timestamps: number[], timestamp_indexes?: number[],
 *   types: string, values: ([number, string] | string | boolean)[]}} Source
 */

/** Keeps the digits of each value, which a float64 may not hold. @param {string} body @returns {Source[]} */
function parseSources(body) {
  /** @type {Map<unknown, string[]>} The digits of the elements of each array. */
  const digits = new Map();
  return JSON.parse(body, /** @param {{source: string}} [context] */ function (key, value, context) {
    if (typeof value === "number") {
      if (!digits.has(this)) digits.set(this, []);
      /** @type {string[]} */ (digits.get(this))[Number(key)] = context?.source ?? String(value);
    }
    if (key !== "values" || !Array.isArray(value)) return value;
    return value.map((element, index) => typeof element === "number" ? [element, digits.get(value)?.[index]] : element);
  }).sources;
}

/** @param {Record<string, string>} parameters @param {AbortSignal} signal @returns {Promise<Reading[]>} */
async function fetchReadings(parameters, signal) {
  const body = await fetchText("latest", { ...parameters, format: "compact", precision: "ms" }, signal);
  if (body.length > MAX_ANSWER_CHARACTERS) throw new Error(`The answer has over ${MAX_ANSWER_CHARACTERS} characters, too many to show. Open a farm, or choose a longer silence.`);
  const sources = parseSources(body);
  const names = sources.flatMap((source) => source.new_names ?? []);
  return sources.flatMap((source) => source.names.flatMap(([first, count]) => names.slice(first, first + count)).map((name, index) => {
    const value = source.values[index];
    const [number, text] = Array.isArray(value) ? value : [typeof value === "boolean" ? Number(value) : undefined, String(value)];
    return {
      labels: { __name__: name, ...source.labels },
      timestamp: source.timestamps[source.timestamp_indexes?.[index] ?? 0],
      text: source.types[index] === "f" && text.startsWith("NaN") ? "NaN" : text,
      number,
      isSilent: "silent_for" in parameters,
      isStalenessMarker: source.types[index] === "f" && text === STALENESS_MARKER,
    };
  }));
}

/** Returns the last reading of each silent series. @param {string} match @param {AbortSignal} signal */
export function fetchSilent(match, signal) {
  return fetchReadings({ "match[]": match, silent_for: readSilentAge() }, signal);
}

/** Returns the last reading before end of each series. @param {string} match @param {number} end In Unix milliseconds. @param {AbortSignal} signal */
export function fetchLastBefore(match, end, signal) {
  return fetchReadings({ "match[]": match, end: new Date(end).toISOString(), max_series: String(MAX_SERIES) }, signal);
}

/** Returns one reading per series. The query for silent series also finds those with a wrong clock. @param {string} match @param {AbortSignal} signal */
export async function fetchLatest(match, signal) {
  await refreshDeclaration(signal);
  const answers = await Promise.all([fetchReadings({ "match[]": match, max_series: String(MAX_SERIES) }, signal), fetchSilent(match, signal)]);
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

/** Returns the sum, which is exact if all readings are integers. @param {Reading[]} readings Numeric ones. */
function computeTotal(readings) {
  return readings.every(({ text }) => /^-?\d+$/.test(text))
    ? Number(readings.reduce((sum, { text }) => sum + BigInt(text), 0n))
    : computeSum(readings.map(({ number }) => Number(number)));
}

/**
 * Summarizes the current readings of one sensor. A direction has no total. Where some series have numbers, one with
 * a text or a NaN is not reporting. The timestamp is the oldest that the figures include or, if they include none, the newest.
 * @param {Reading[]} readings
 */
export function summarizeReadings(readings) {
  const current = readings.filter(({ isSilent }) => !isSilent);
  const numeric = current.filter(({ number }) => number !== undefined);
  const reporting = readings.some(({ number }) => number !== undefined) ? numeric : current;
  const timestamp = reporting.length > 0
    ? reporting.reduce((oldest, reading) => Math.min(oldest, reading.timestamp), Infinity)
    : readings.reduce((newest, reading) => Math.max(newest, reading.timestamp), -Infinity);
  const summary = { timestamp, reportingCount: reporting.length, silentCount: readings.length - current.length, total: "", mean: "no data" };
  if (numeric.length === 0) return summary;
  if (readings.every(({ labels }) => isDirection(labels))) return { ...summary, mean: formatCircularMean(numeric.map(({ number }) => Number(number))) };
  const total = computeTotal(numeric);
  return { ...summary, total: formatNumber(total), mean: formatNumber(total / numeric.length) };
}
