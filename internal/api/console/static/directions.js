// Decides which series hold angles in degrees.

import { fetchJSON, tokenEvents } from "./api.js";
import { formatSelector } from "./format.js";
import { readState } from "./page.js";

/** @import {Labels} from "./api.js" */

const MAX_DECLARATION_AGE_MILLISECONDS = 60_000;

/** The series that `retention set --directions` declares: their formatted selectors, and their field names. */
let declared = { selectors: new Set(), fields: new Set(), fetchTime: -Infinity };
/** The server's rule by name. @type {{any_case: string, exact_case: string, except: string}} */
let nameRule;

// Another token may see other series.
tokenEvents.addEventListener("change", () => declared.fetchTime = -Infinity);

/** The server evaluates the selector. @param {string} match @param {AbortSignal} signal @returns {Promise<Labels[]>} */
async function fetchSeries(match, signal) {
  return (await fetchJSON("series", { "match[]": match }, signal)).data;
}

/** Returns a text that does not depend on the order of the labels. @param {Labels} labels */
function formatSeriesKey(labels) {
  return formatSelector(Object.fromEntries(Object.entries(labels).sort(([first], [second]) => (first < second ? -1 : 1))));
}

/** @param {Labels} labels */
function hasDirectionName(labels) {
  const matches = (/** @type {string} */ pattern, flags = "") => new RegExp(pattern, flags).test(labels.__name__);
  return (matches(nameRule.any_case, "i") || matches(nameRule.exact_case)) && !matches(nameRule.except, "i");
}

/** Must complete before a call of isDirection or isGroupDirection. @param {AbortSignal} signal */
export async function refreshDeclaration(signal) {
  if (performance.now() - declared.fetchTime < MAX_DECLARATION_AGE_MILLISECONDS) return;
  const status = await fetchJSON("retention", {}, signal);
  nameRule = status.direction_names ?? nameRule;
  if (!nameRule) throw new Error("A node of release 0.5.0 has answered. Reload the page.");
  /** @type {string[]} The first selector is the rule by name. */
  const selectors = status.directions.slice(1);
  const series = (await Promise.all(selectors.map((match) => fetchSeries(match, signal)))).flat();
  declared = { selectors: new Set(series.map(formatSeriesKey)), fields: new Set(series.map((labels) => labels.__name__)), fetchTime: performance.now() };
}

/** Reports whether a series holds angles: as the URL says, or else if it is declared or named so. @param {Labels} labels */
export function isDirection(labels) {
  const { angles } = readState();
  if (angles) return angles === "yes";
  return hasDirectionName(labels) || (declared.fields.has(labels.__name__) && declared.selectors.has(formatSeriesKey(labels)));
}

/**
 * Reports whether all series of a group hold angles.
 * @param {Labels} group Its labels. @param {string} groupBy Their comma-separated names. @param {string} match @param {AbortSignal} signal
 */
export async function isGroupDirection(group, groupBy, match, signal) {
  if (readState().angles || hasDirectionName(group) || !declared.fields.has(group.__name__)) return isDirection(group);
  const members = (await fetchSeries(match, signal)).filter((labels) => groupBy.split(",").every((name) => labels[name] === group[name]));
  return members.length > 0 && members.every(isDirection);
}
