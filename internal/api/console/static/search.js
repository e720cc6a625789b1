// Finds farms and turbines by a part of their name.

import { escapeRegExp, formatAlternatives, formatSelector, quoteName } from "./format.js";
import { createElement, createLink, createNote, readState } from "./page.js";
import { fetchLabelValues } from "./pickers.js";

const MAX_RESULTS = 12;
const TYPING_DELAY_MILLISECONDS = 200;

/**
 * Returns the state that shows all sensors of one turbine. Another farm may have a turbine of that name. A source without a farm fits any.
 * @param {string} label @param {string} value @param {string} farm Empty if unknown.
 */
export function buildTurbineState(label, value, farmLabel = "", farm = "") {
  const matchers = farm ? [formatAlternatives(farmLabel, [farm, ""])] : [];
  return { view: "latest", match: formatSelector({ [label]: value, _bucket: readState().bucket ?? "" }, ...matchers) };
}

/** @param {string[]} groupLabels @param {string} turbineLabel */
export function createSearch(groupLabels, turbineLabel) {
  const labels = [...new Set([...groupLabels.filter((label) => label !== turbineLabel), turbineLabel])];
  const subject = labels.join(" or ");
  const title = `Find a ${subject}`;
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
    const pattern = JSON.stringify(`(?i).*${escapeRegExp(text)}.*`);
    try {
      const matches = await Promise.all(labels.map((label) =>
        fetchLabelValues(label, formatSelector({ _bucket: readState().bucket ?? "" }, `${quoteName(label)}=~${pattern}`), signal, MAX_RESULTS + 1)));
      const links = [
        ...labels.flatMap((label, index) => matches[index].slice(0, MAX_RESULTS).map((value) =>
          createLink(`${label} ${value}`, label === turbineLabel ? buildTurbineState(label, value) : { view: "group", by: label, group: value }))),
        ...matches.some(({ length }) => length > MAX_RESULTS) ? [createNote(`More than ${MAX_RESULTS} match. Type more of the name.`)] : [],
      ];
      results.replaceChildren(...links.length > 0 ? links : [createNote(`No ${subject} contains "${text}".`)]);
    } catch (error) {
      if (!signal.aborted) results.replaceChildren(createNote(`The search failed: ${/** @type {Error} */ (error).message}`));
    }
  }
  return createElement("div", { className: "search" }, input, results);
}
