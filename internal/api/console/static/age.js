// Ages of readings. They count on by the browser's clock, whether or not a refresh succeeds.

import { formatDuration, parseDuration } from "./format.js";
import { createElement, readState, updateChildren } from "./page.js";

/** Returns the age from which a sensor counts as silent, such as 1m. */
export function readSilentAge() {
  const { silent = "1m" } = readState();
  if (!(parseDuration(silent) > 0)) throw new Error(`The link has silent=${silent}, expected a duration such as 15m.`);
  return silent;
}

/** @param {HTMLElement} badge */
function updateAge(badge) {
  const age = Date.now() - Number(badge.dataset.timestamp);
  const isAhead = age < -1000;
  badge.className = `badge ${isAhead ? "warning" : age < parseDuration(readSilentAge()) ? "good" : "bad"}`;
  updateChildren(badge, isAhead ? `${formatDuration(-age)} ahead` : formatDuration(Math.max(0, age)));
}

/** @param {number} timestamp In Unix milliseconds. */
export function createAgeBadge(timestamp) {
  const badge = createElement("span");
  badge.dataset.timestamp = String(timestamp);
  updateAge(badge);
  return badge;
}

/** @param {number} timestamp @returns {import("./table.js").Cell} */
export function createAgeCell(timestamp) {
  return { key: -timestamp, create: () => createAgeBadge(timestamp) };
}

export function updateAges() {
  /** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll("[data-timestamp]")).forEach(updateAge);
}
