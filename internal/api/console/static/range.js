// The time range of a view: a duration that ends now, or a fixed start and end.

import { parseDuration } from "./format.js";
import { changeState, createElement, createLink, readState } from "./page.js";

/** Returns the range of the URL. A live one has a duration, and ends now. @param {string} key The URL key of the duration. @param {string} defaultDuration */
export function readRange(key, defaultDuration) {
  const { start, end, [key]: duration = defaultDuration } = readState();
  if (start === undefined && end === undefined) {
    if (!(parseDuration(duration) > 0)) throw new Error(`The link has ${key}=${duration}, expected a duration with one unit, such as 15m or 7d.`);
    const now = Date.now();
    return { start: now - parseDuration(duration), end: now, duration };
  }
  const [startTime, endTime] = [start, end].map((text = "") => /^\d{4}-\d\d-\d\dT.+(Z|[+-]\d\d:\d\d)$/.test(text) ? Date.parse(text) : NaN);
  if (startTime < endTime) return { start: startTime, end: endTime };
  throw new Error(`The link has start=${start ?? ""} and end=${end ?? ""}, expected two ascending times such as 2026-03-01T00:00:00Z.`);
}

/** Returns a link per duration. A plain click also applies the text fields. @param {string} key @param {string[]} durations @param {string} defaultDuration */
export function createDurationLinks(key, durations, defaultDuration) {
  const { start, end, [key]: current = defaultDuration } = readState();
  return createElement("div", { className: "choices" }, ...durations.map((duration) => {
    const changes = { [key]: duration, start: "", end: "" };
    /** @param {MouseEvent} event */
    const onclick = (event) => {
      if (event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return;
      event.preventDefault();
      changeState(changes);
    };
    return Object.assign(createLink(duration, changes, !start && !end && duration === current), { id: `${key}-${duration}`, onclick });
  }));
}
