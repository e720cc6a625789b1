// The selector field, and what the views say about its series.

import { fetchLabelValues } from "./pickers.js";
import { splitLabels } from "./format.js";
import { changeState, createElement, createLink, readState } from "./page.js";

export const SELECTOR_HELP = 'A selector names a sensor, labels or both, with values in quotes: power{turbine="t00412"} or {farm="f003"}.';

export function createSelectorForm(placeholder = 'power{turbine="t00412"}') {
  const input = createElement("input", {
    id: "selector", name: "match", value: readState().match ?? "", placeholder, ariaLabel: "Selector", spellcheck: false,
  });
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    changeState({});
  };
  return createElement("form", { className: "selector", onsubmit }, input, createElement("button", { id: "show", className: "primary" }, "Show"));
}

/** @param {string} match @param {string} textIfMatched @param {AbortSignal} signal */
export async function explainEmptyAnswer(match, textIfMatched, signal) {
  const sensors = await fetchLabelValues("__name__", match, signal, 1);
  return sensors.length > 0 ? textIfMatched : `No series matches ${match}. Names are case-sensitive; the overview lists and finds them. ${SELECTOR_HELP}`;
}

/** Names the labels that all series have, each as a link to its group. @param {{labels: import("./api.js").Labels}[]} series */
export function formatSharedLabels(series) {
  const { _bucket: bucket = "", ...shared } = splitLabels(series).shared;
  const links = Object.entries(shared).filter(([name]) => !name.startsWith("_"))
    .map(([by, group]) => createLink(`${by} ${group}`, { view: "group", by, group, bucket }));
  return [...links, ...bucket ? [`bucket ${bucket}`] : []].flatMap((item, index) => index > 0 ? [" · ", item] : [item]);
}
