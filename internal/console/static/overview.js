// One sensor over the whole fleet, by farm or by any other label.

import { fetchJSON } from "./api.js";
import { summarizeCluster } from "./cluster.js";
import { compareTexts, formatNumber, formatSelector, parseDuration, quoteName } from "./format.js";
import { buildLink, changeState, createBadge, createCard, createElement, createFigures, createNote, readState } from "./page.js";
import { Plot, fetchBuckets, formatRange } from "./plot.js";

/** A series is silent if it has a reading within KNOWN_PERIOD, but none within REPORTING_PERIOD. */
const REPORTING_PERIOD = "15m";
const KNOWN_PERIOD = "7d";
const PLOT_PERIOD = "5m";
const MAX_TILES = 500;

/** @param {string} title @param {string} key In the URL. @param {string[]} options @param {string} selected */
function createPicker(title, key, options, selected) {
  const select = createElement("select", { onchange: () => changeState({ [key]: select.value }) },
    ...options.map((value) => createElement("option", { value, selected: value === selected }, value)));
  return createElement("label", {}, title, select);
}

/** @param {string[]} options @param {(string | undefined)[]} preferences */
function chooseOption(options, ...preferences) {
  return preferences.find((preference) => options.includes(preference ?? "")) ?? options[0] ?? "";
}

/** @returns {import("./page.js").View} */
export function createOverviewView() {
  let sensor = "", label = "";
  const toolbar = createElement("div", { className: "toolbar" });
  const figures = createElement("div", { className: "figures" });
  const tiles = createElement("div", { className: "tiles" });
  const note = createNote("");
  const plot = new Plot(240, (range) => changeState({ view: "chart", match: formatSelector({ __name__: sensor }), ...formatRange(range) }));

  /** @param {AbortSignal} signal */
  async function loadPickers(signal) {
    const state = readState();
    /** @type {string[]} */
    const sensors = (await fetchJSON("label/__name__/values", { limit: "5000" }, signal)).data;
    if (sensors.length === 0) return;
    const chosen = state.sensor ?? chooseOption(sensors, "power", "wind_speed");
    /** @type {string[]} */
    const labels = (await fetchJSON("labels", { "match[]": formatSelector({ __name__: chosen }) }, signal)).data;
    sensor = chosen;
    label = chooseOption(labels, state.by, "farm", "job", "_measurement") || "__name__";
    toolbar.replaceChildren(createPicker("Sensor", "sensor", sensors, sensor), createPicker("Group by", "by", labels, label));
  }

  /** Combines the latest values of each group. @param {string} operator @param {string} lookback @param {AbortSignal} signal */
  async function fetchGroups(operator, lookback, signal) {
    const query = `${operator} by (${quoteName(label)}) (${formatSelector({ __name__: sensor })})`;
    /** @type {{metric: import("./api.js").Labels, value: [number, string]}[]} */
    const result = (await fetchJSON("query", { query, lookback_delta: lookback }, signal)).data.result;
    return new Map(result.map(({ metric, value }) => [metric[label] ?? "", Number(value[1].replace("Inf", "Infinity"))]));
  }

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    if (!sensor) await loadPickers(signal);
    if (!sensor) {
      note.textContent = "No readings yet. Send line protocol to /write, or run: sensorlog generate --send --turbines 100";
      return 2000;
    }
    const range = { start: Date.now() - parseDuration(PLOT_PERIOD), end: Date.now() };
    const [cluster, series, known, reporting, means] = await Promise.all([
      fetchJSON("cluster", {}, signal),
      fetchBuckets({ "match[]": formatSelector({ __name__: sensor }), group_by: "__name__" }, range, signal),
      fetchGroups("count", KNOWN_PERIOD, signal), fetchGroups("count", REPORTING_PERIOD, signal), fetchGroups("avg", REPORTING_PERIOD, signal),
    ]);
    const [knownCount, reportingCount] = [known, reporting].map((counts) => [...counts.values()].reduce((sum, count) => sum + count, 0));
    figures.replaceChildren(...createFigures({
      ...summarizeCluster(cluster),
      [`Reporting ${sensor}`]: formatNumber(reportingCount),
      [`Silent for ${REPORTING_PERIOD}`]: formatNumber(Math.max(0, knownCount - reportingCount)),
    }));
    plot.show(series, range);
    const greatestMean = [...means.values()].filter(Number.isFinite).reduce((a, b) => Math.max(a, b), Number.MIN_VALUE);
    tiles.replaceChildren(...[...known].sort(([a], [b]) => compareTexts(a, b)).slice(0, MAX_TILES).map(([group, count]) => {
      const mean = means.get(group);
      const silentCount = count - (reporting.get(group) ?? 0);
      return createElement("a", { className: "tile", href: buildLink({ view: "chart", match: formatSelector({ __name__: sensor, [label]: group }) }) },
        createElement("span", { className: "muted" }, group || `no ${label}`),
        silentCount > 0 ? createBadge(`${silentCount} of ${count} silent`, "bad") : createElement("small", { className: "muted" }, `${count} series`),
        createElement("strong", {}, mean === undefined ? "no data" : formatNumber(mean)),
        createElement("progress", { max: greatestMean, value: Number.isFinite(mean) ? mean : 0 }));
    }));
    note.textContent = known.size === 0 ? `No readings within ${KNOWN_PERIOD}.` : known.size > MAX_TILES ? `The first ${MAX_TILES} of ${known.size} groups.` : "";
    return 5000;
  }
  const element = createElement("div", {}, toolbar, figures,
    createCard(`Fleet mean, minimum and maximum, last ${PLOT_PERIOD}`, plot.element), createCard("Mean of the latest values", note, tiles));
  return { element, refresh };
}
