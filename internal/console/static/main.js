// Shows the view that the URL names, and refreshes it while the tab is visible.

import { createChartView } from "./chart.js";
import { createClusterView } from "./cluster.js";
import { createLatestView } from "./latest.js";
import { createOverviewView } from "./overview.js";
import { createLink, readState } from "./page.js";

const VIEWS = [
  { name: "overview", title: "Overview", create: createOverviewView },
  { name: "chart", title: "Chart", create: createChartView },
  { name: "latest", title: "Latest values", create: createLatestView },
  { name: "cluster", title: "Cluster", create: createClusterView },
];
const RETRY_MILLISECONDS = 5000;
/** A view waits at least this many times as long as its last refresh took, which bounds its load on the cluster. */
const IDLE_FACTOR = 4;

const [navigation, main, errorBanner, updatedTime] =
  ["nav", "main", "#error", "#updated"].map((selector) => /** @type {HTMLElement} */ (document.querySelector(selector)));
let controller = new AbortController();

async function showView() {
  controller.abort();
  controller = new AbortController();
  const { signal } = controller;
  const current = VIEWS.find(({ name }) => name === readState().view) ?? VIEWS[0];
  const view = current.create();
  document.title = `${current.title} · sensorlog`;
  navigation.replaceChildren(...VIEWS.map((item) => createLink(item.title, { view: item.name }, item === current)));
  main.replaceChildren(view.element);
  errorBanner.hidden = true;
  while (!signal.aborted) {
    const startTime = performance.now();
    let delay = RETRY_MILLISECONDS;
    try {
      delay = await view.refresh(signal);
      errorBanner.hidden = true;
      updatedTime.textContent = `Updated ${new Date().toLocaleTimeString()}`;
    } catch (error) {
      if (signal.aborted) return;
      errorBanner.textContent = /** @type {Error} */ (error).message;
      errorBanner.hidden = false;
    }
    if (delay === Infinity) return;
    delay = Math.max(delay, Math.min(IDLE_FACTOR * (performance.now() - startTime), 60_000));
    await new Promise((resolve) => setTimeout(resolve, delay));
    await new Promise(requestAnimationFrame); // A hidden tab gets no frames.
  }
}

addEventListener("hashchange", showView);
showView();
