// Finds farms and turbines by a part of their name.

import { formatSelector, quoteName } from "./format.js";
import { createElement, createLink, createNote, readState } from "./page.js";
import { fetchLabelValues } from "./pickers.js";

const MAX_RESULTS = 12;
const TYPING_DELAY_MILLISECONDS = 200;

/** Returns the state that shows all sensors of one turbine. @param {string} label @param {string} value */
export function buildTurbineState(label, value) {
  return { view: "latest", match: formatSelector({ [label]: value, _bucket: readState().bucket ?? "" }) };
}

/** @param {string} groupLabel @param {string} turbineLabel */
export function createSearch(groupLabel, turbineLabel) {
  const title = `Find a ${groupLabel} or ${turbineLabel}`;
  const input = createElement("input", { type: "search", placeholder: title, ariaLabel: title, oninput: showResults });
  const results = createElement("div", { className: "results", role: "status" });
  let controller = new AbortController();

  async function showResults() {
    controller.abort();
    controller = new AbortController();
    const { signal } = controller;
    const text = input.value.trim();
    if (!text) return results.replaceChildren();
    await new Promise((resolve) => setTimeout(resolve, TYPING_DELAY_MILLISECONDS));
    const pattern = JSON.stringify(`(?i).*${text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&")}.*`);
    try {
      const [groups, turbines] = await Promise.all([groupLabel, turbineLabel].map((label) =>
        fetchLabelValues(label, formatSelector({ _bucket: readState().bucket ?? "" }, `${quoteName(label)}=~${pattern}`), signal, MAX_RESULTS + 1)));
      const links = [
        ...groups.slice(0, MAX_RESULTS).map((group) => createLink(`${groupLabel} ${group}`, { view: "group", by: groupLabel, group })),
        ...turbines.slice(0, MAX_RESULTS).map((turbine) => createLink(`${turbineLabel} ${turbine}`, buildTurbineState(turbineLabel, turbine))),
        ...Math.max(groups.length, turbines.length) > MAX_RESULTS ? [createNote(`More than ${MAX_RESULTS} match. Type more of the name.`)] : [],
      ];
      results.replaceChildren(...links.length > 0 ? links : [createNote(`No ${groupLabel} or ${turbineLabel} contains "${text}".`)]);
    } catch (error) {
      if (!signal.aborted) results.replaceChildren(createNote(`The search failed: ${/** @type {Error} */ (error).message}`));
    }
  }
  return createElement("div", { className: "search" }, input, results);
}
