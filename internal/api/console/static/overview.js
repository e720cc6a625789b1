// One sensor over the whole fleet, by farm or by any other label.

import { createAgeBadge, readSilentAge } from "./age.js";
import { fetchJSON } from "./api.js";
import { summarizeCluster } from "./cluster.js";
import { compareTexts, formatNumber, formatSelector } from "./format.js";
import { LOADING_TEXT, buildLink, createBadge, createCard, createElement, createFigures, createNote, readState, updateChildren } from "./page.js";
import { chooseOption, chooseSensor, createPicker } from "./pickers.js";
import { RecentPlot } from "./plot.js";
import { fetchLatest, summarizeReadings } from "./readings.js";
import { createSearch } from "./search.js";

const MAX_TILES = 500;

/** @param {string} label @param {string} group @param {import("./readings.js").Reading[]} readings */
function createTile(label, group, readings) {
  const { total, mean, timestamp, reportingCount, silentCount } = summarizeReadings(readings);
  const nonNumericCount = readings.length - reportingCount - silentCount;
  const problem = nonNumericCount > 0 ? `${reportingCount} of ${readings.length} reporting` : silentCount > 0 && `${silentCount} of ${readings.length} silent`;
  return createElement("a", { className: "tile", href: buildLink({ view: "group", by: label, group }) },
    createElement("span", { className: "muted" }, group || `no ${label}`),
    problem ? createBadge(problem, "bad") : createElement("small", { className: "muted" }, `${readings.length} series`),
    createElement("strong", {}, total || mean),
    createAgeBadge(timestamp),
    createElement("small", { className: "muted" }, total && `total; mean ${mean}`));
}

/** @returns {import("./page.js").View} */
export function createOverviewView() {
  /** @type {import("./api.js").Labels} */
  let sensor = {};
  let label = "";
  const toolbar = createElement("div", { className: "toolbar" });
  const figures = createElement("div", { className: "figures" });
  const tiles = createElement("div", { className: "tiles" });
  const note = createNote(LOADING_TEXT);
  const plot = new RecentPlot();

  /** @param {import("./cluster.js").Cluster} cluster @param {AbortSignal} signal */
  async function loadToolbar(cluster, signal) {
    const { labels, pickers } = await chooseSensor({}, signal);
    if (!labels.__name__) return updateChildren(toolbar, ...pickers);
    /** @type {string[]} */
    const names = (await fetchJSON("labels", { "match[]": formatSelector(labels) }, signal)).data;
    sensor = labels;
    const defaultLabel = chooseOption(names, cluster.locality_key || "farm", "job", "_measurement") || "__name__";
    label = readState().by ?? defaultLabel;
    toolbar.replaceChildren(...pickers, createPicker("Group by", "by", names, label), createSearch([defaultLabel, label], cluster.shard_key));
  }

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    const cluster = await fetchJSON("cluster", {}, signal);
    if (!sensor.__name__) await loadToolbar(cluster, signal);
    if (!sensor.__name__) {
      note.textContent = "This bucket has no readings yet. Send line protocol to /write, or run: sensorlog generate --send --turbines 100";
      return 2000;
    }
    const [readings] = await Promise.all([fetchLatest(formatSelector(sensor), signal), plot.refresh(sensor, signal)]);
    const { reportingCount, silentCount } = summarizeReadings(readings);
    updateChildren(figures, ...createFigures({
      ...summarizeCluster(cluster),
      [`Reporting ${sensor.__name__}`]: formatNumber(reportingCount),
      [`${sensor.__name__} silent for ${readSilentAge()}`]: formatNumber(silentCount),
    }));
    const groups = [...Map.groupBy(readings, ({ labels }) => labels[label] ?? "")].sort(([a], [b]) => compareTexts(a, b));
    updateChildren(tiles, ...groups.slice(0, MAX_TILES).map(([group, members]) => createTile(label, group, members)));
    updateChildren(note, groups.length === 0 ? `${sensor.__name__} has no readings.`
      : groups.length > MAX_TILES ? `The first ${MAX_TILES} of ${groups.length} groups. Use the search for the others.` : "");
    return 5000;
  }
  const element = createElement("div", {}, toolbar, figures, plot.element, createCard("Current values, and the age of the oldest", note, tiles));
  return { element, refresh };
}
