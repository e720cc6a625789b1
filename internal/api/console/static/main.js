// Shows the view that the URL names, refreshes it while the tab is visible, and reports failures.

import { updateAges } from "./age.js";
import { RequestError, tokenEvents } from "./api.js";
import { createChartView } from "./chart.js";
import { createClusterView } from "./cluster.js";
import { createCurveView } from "./curve.js";
import { createGroupView } from "./group.js";
import { createLatestView } from "./latest.js";
import { createOverviewView } from "./overview.js";
import { LOADING_TEXT, createLink, readState, updateChildren } from "./page.js";
import { SELECTOR_HELP } from "./selector.js";
import { createSilentView } from "./silent.js";
import { createStatesView } from "./states.js";

const VIEWS = [
  { name: "overview", title: "Overview", create: createOverviewView },
  { name: "group", title: "Farm", create: createGroupView },
  { name: "chart", title: "Chart", create: createChartView },
  { name: "latest", title: "Latest values", create: createLatestView },
  { name: "curve", title: "Power curve", create: createCurveView },
  { name: "states", title: "Time in state", create: createStatesView },
  { name: "silent", title: "Silent sensors", create: createSilentView },
  { name: "cluster", title: "Cluster", create: createClusterView },
];
const RETRY_MILLISECONDS = 2000;
const PROBE_TIMEOUT_MILLISECONDS = 3000;
/** A view waits at least this many times as long as its last refresh took, which bounds its load on the cluster. */
const IDLE_FACTOR = 4;

const [navigation, main, viewBanner, nodeBanner, updatedTime] =
  ["nav", "main", "#error", "#node-error", "#updated"].map((selector) => /** @type {HTMLElement} */ (document.querySelector(selector)));
let viewController = new AbortController();
/** Aborted when the node does not answer a probe. A query has no timeout of its own, since a long one is no failure. */
let nodeController = new AbortController();

/** @param {HTMLElement} banner @param {string} message Empty hides the banner. */
function showError(banner, message) {
  updateChildren(banner, message);
  banner.hidden = !message;
}

/** @param {number} milliseconds */
async function waitForNextTurn(milliseconds) {
  await new Promise((resolve) => setTimeout(resolve, milliseconds));
  await new Promise(requestAnimationFrame); // A hidden tab gets no frames.
}

/** @param {unknown} error */
function formatError(error) {
  const { message } = /** @type {Error} */ (error);
  return error instanceof RequestError && /selector "/.test(message) ? `${message}. ${SELECTOR_HELP}` : message;
}

/** @param {import("./page.js").View} view @param {AbortSignal} signal */
async function refreshRepeatedly(view, signal) {
  let focusedId = document.activeElement?.id;
  main.replaceChildren(view.element);
  if (focusedId) document.getElementById(focusedId)?.focus();
  while (!signal.aborted) {
    const startTime = performance.now();
    let delay = RETRY_MILLISECONDS;
    try {
      delay = await view.refresh(AbortSignal.any([signal, nodeController.signal]));
      delay = Math.max(delay, Math.min(IDLE_FACTOR * (performance.now() - startTime), 15_000));
      showError(viewBanner, "");
      updatedTime.textContent = `Updated ${new Date().toLocaleTimeString()}`;
    } catch (error) {
      if (signal.aborted) return;
      showError(viewBanner, formatError(error));
      for (const note of main.querySelectorAll("p")) if (note.textContent === LOADING_TEXT) note.replaceChildren();
    }
    // The first refresh creates the pickers.
    if (focusedId && document.activeElement === document.body) document.getElementById(focusedId)?.focus();
    focusedId = undefined;
    if (delay === Infinity) return;
    await waitForNextTurn(delay);
  }
}

function showView() {
  viewController.abort();
  viewController = new AbortController();
  const state = readState();
  const current = VIEWS.find(({ name }) => name === state.view) ?? VIEWS[0];
  document.title = `${current.title} · sensorlog`;
  const listed = VIEWS.filter((item) => item.name !== "group" || state.group || item === current);
  updateChildren(navigation, ...listed.map((item) => createLink(item.title, { view: item.name }, item === current)));
  showError(viewBanner, "");
  updatedTime.textContent = "";
  try {
    refreshRepeatedly(current.create(), viewController.signal);
  } catch (error) {
    main.replaceChildren();
    showError(viewBanner, formatError(error));
  }
}

/** Removes all that a refused token has loaded. */
function clearView() {
  viewController.abort();
  main.replaceChildren();
  showError(viewBanner, "");
  updatedTime.textContent = "";
}

async function probeRepeatedly() {
  for (;;) {
    try {
      const response = await fetch("ready", { signal: AbortSignal.timeout(PROBE_TIMEOUT_MILLISECONDS), cache: "no-store", credentials: "omit" });
      const body = await response.json().catch(() => ({}));
      showError(nodeBanner, response.ok ? "" : `The node is not ready: ${body.message ?? `HTTP status ${response.status}`}`);
    } catch {
      showError(nodeBanner, "The node does not answer.");
      nodeController.abort(new Error("The values below are out of date."));
      nodeController = new AbortController();
    }
    await waitForNextTurn(1000);
  }
}

addEventListener("hashchange", showView);
tokenEvents.addEventListener("refusal", clearView);
tokenEvents.addEventListener("change", showView);
showView();
probeRepeatedly();
setInterval(updateAges, 1000);
