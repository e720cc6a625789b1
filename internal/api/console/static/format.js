// Numbers, durations and selectors as text.

/** @import {Labels} from "./api.js" */

/** @type {Record<string, number>} */
const UNIT_MILLISECONDS = { y: 365 * 86_400_000, d: 86_400_000, h: 3_600_000, m: 60_000, s: 1000, ms: 1 };

export const compareTexts = new Intl.Collator("en", { numeric: true }).compare;

/** Returns the milliseconds of a duration with one unit, such as 10m, or NaN. @param {string} text */
export function parseDuration(text) {
  const [, count, unit] = /^(\d+)([a-z]+)$/.exec(text) ?? [];
  return Number(count) * UNIT_MILLISECONDS[unit];
}

/** Rounds down to the largest unit. @param {number} milliseconds */
export function formatDuration(milliseconds) {
  const [unit, length] = Object.entries(UNIT_MILLISECONDS).find(([, length]) => length <= milliseconds) ?? ["ms", 1];
  return `${Math.floor(milliseconds / length)} ${unit}`;
}

const MIN_PRECISE_DIGITS = 7;
const MAX_PRECISE_DIGITS = 17;

/** Marks a rounded number. One beyond 2^53 may have been rounded on its way here. @param {number} number @param {number} digitCount */
function formatDigits(number, digitCount) {
  const isSafe = Math.abs(number) <= Number.MAX_SAFE_INTEGER;
  const text = number.toLocaleString("en", isSafe
    ? { maximumSignificantDigits: digitCount, maximumFractionDigits: 0, roundingPriority: "morePrecision" }
    : { maximumSignificantDigits: digitCount, notation: "scientific" });
  return isSafe && Number(text.replaceAll(",", "")) === number ? text : `≈${text}`;
}

/** Formats numbers with enough digits to tell the least from the greatest. @param {number[]} numbers */
export function formatPrecisely(...numbers) {
  const [min, max] = [Math.min(...numbers), Math.max(...numbers)];
  let digitCount = MIN_PRECISE_DIGITS;
  while (min < max && digitCount < MAX_PRECISE_DIGITS && min.toPrecision(digitCount) === max.toPrecision(digitCount)) digitCount++;
  return numbers.map((number) => formatDigits(number, digitCount));
}

/** @param {number} number */
export function formatNumber(number) {
  if (Math.abs(number) > Number.MAX_SAFE_INTEGER) return formatDigits(number, MIN_PRECISE_DIGITS);
  return number.toLocaleString("en", Math.abs(number) < 1000 ? { maximumSignificantDigits: 4 } : { maximumFractionDigits: 0 });
}

/** @param {number} count @param {string} noun In the singular. */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${(bytes / 1024 ** exponent).toFixed(exponent && 1)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

/** @param {string} name */
export function quoteName(name) {
  return /^[a-zA-Z_]\w*$/.test(name) ? name : JSON.stringify(name);
}

/** @param {string} text */
export function escapeRegExp(text) {
  return text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");
}

/** Returns the matcher for a label that has one of values. @param {string} name @param {string[]} values */
export function formatAlternatives(name, values) {
  return `${quoteName(name)}=~${JSON.stringify(values.map(escapeRegExp).join("|"))}`;
}

/** The name stays inside the braces, where it cannot be taken for a keyword. @param {Labels} labels @param {...string} matchers Further ones. */
export function formatSelector(labels, ...matchers) {
  return `{${[...Object.entries(labels).map(([name, value]) => `${quoteName(name)}=${JSON.stringify(value)}`), ...matchers].join(", ")}}`;
}

/** Returns the labels that all series share, and the names of the others. Neither includes __name__. @param {{labels: Labels}[]} series */
export function splitLabels(series) {
  const names = [...new Set(series.flatMap(({ labels }) => Object.keys(labels)))].filter((name) => name !== "__name__").sort();
  const varyingNames = names.filter((name) => series.some(({ labels }) => labels[name] !== series[0].labels[name]));
  const sharedNames = names.filter((name) => !varyingNames.includes(name));
  return { varyingNames, shared: Object.fromEntries(sharedNames.map((name) => [name, series[0].labels[name]])) };
}

/** @template {{labels: Labels}} Series @param {Series[]} series */
export function sortSeries(series) {
  const keyed = series.map((item) => ({ item, key: formatSelector({ ...item.labels, __name__: "" }) }));
  keyed.sort((a, b) => compareTexts(a.key, b.key) || compareTexts(a.item.labels.__name__, b.item.labels.__name__));
  return keyed.map(({ item }) => item);
}
