// One farm, or another group of the overview: its total, its turbines and its silent sensors.

import { createAgeBadge, createAgeCell, readSilentAge } from "./age.js";
import { fetchJSON } from "./api.js";
import { compareTexts, formatNumber, formatSelector } from "./format.js";
import { createValueCell, showReadings } from "./latest.js";
import { LOADING_TEXT, createCard, createElement, createFigures, createLink, createNote, readState, updateChildren } from "./page.js";
import { chooseSensor } from "./pickers.js";
import { RecentPlot } from "./plot.js";
import { fetchLatest, summarizeReadings } from "./readings.js";
import { buildTurbineState } from "./search.js";
import { Table, createNumberCell } from "./table.js";

/** @import {Labels} from "./api.js" */
/** @import {Reading} from "./readings.js" */

/** @param {Reading[]} readings @param {Labels} sensor */
function selectSensor(readings, sensor) {
  return readings.filter(({ labels }) => Object.entries(sensor).every(([name, value]) => (labels[name] ?? "") === value));
}

/**
 * Returns a row for each series of the sensor, and one for each turbine that lacks it. In a group of several farms, a turbine's name includes its farm.
 * @param {Reading[]} readings @param {Labels} sensor @param {string} label @param {string} farmLabel
 */
function buildTurbineRows(readings, sensor, label, farmLabel) {
  const hasSeveralFarms = new Set(readings.map(({ labels }) => labels[farmLabel]).filter(Boolean)).size > 1;
  const turbines = [...Map.groupBy(readings, ({ labels }) => `${hasSeveralFarms ? labels[farmLabel] ?? "" : ""} ${labels[label] ?? ""}`.trim())];
  return turbines.sort(([a], [b]) => compareTexts(a, b)).flatMap(([title, members]) => {
    const { [label]: turbine, [farmLabel]: farm } = members[0].labels;
    const name = turbine ? { key: title, create: () => createLink(title, buildTurbineState(label, turbine, farmLabel, farm)) } : `${title} no ${label}`.trim();
    const counts = [members, members.filter(({ isSilent }) => isSilent)].map(({ length }) => createNumberCell(length));
    const values = selectSensor(members, sensor).map((reading) => [createValueCell(reading), createAgeCell(reading.timestamp)]);
    return (values.length > 0 ? values : [["", ""]]).map((cells) => [name, ...cells, ...counts]);
  });
}

/** @param {Reading[]} readings Of one sensor. */
function summarizeSensor(readings) {
  if (readings.length === 0) return {};
  const { total, mean, timestamp, reportingCount } = summarizeReadings(readings);
  return {
    ...total && { "Total": total },
    "Mean": mean,
    "Age": createAgeBadge(timestamp),
    "Reporting": `${reportingCount} of ${readings.length}`,
  };
}

/** @returns {import("./page.js").View} */
export function createGroupView() {
  const { by = "farm", group = "", bucket = "" } = readState();
  /** @type {Labels | undefined} */
  let sensor;
  let turbineLabel = "";
  let farmLabel = "";
  const toolbar = createElement("div", { className: "toolbar" });
  const figures = createElement("div", { className: "figures" });
  const plot = new RecentPlot();
  const turbines = new Table();
  const silentSensors = new Table();
  const buildUnknownGroupError = () => new Error(`No series with readings has ${by} "${group}". Find it in the overview.`);
  const silentNote = createNote(LOADING_TEXT);

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    if (!sensor) {
      const [cluster, { labels, pickers }] = await Promise.all([fetchJSON("cluster", {}, signal), chooseSensor({ [by]: group }, signal)]);
      if (!labels.__name__) throw buildUnknownGroupError();
      turbineLabel = cluster.shard_key === by ? "turbine" : cluster.shard_key;
      farmLabel = cluster.locality_key || "farm";
      sensor = labels;
      toolbar.replaceChildren(...pickers);
    }
    const match = formatSelector({ [by]: group, _bucket: bucket }, '__name__!=""');
    const [readings] = await Promise.all([fetchLatest(match, signal), plot.refresh(sensor, signal)]);
    if (readings.length === 0) throw buildUnknownGroupError();
    const silent = readings.filter(({ isSilent }) => isSilent);
    updateChildren(figures, ...createFigures(summarizeSensor(selectSensor(readings, sensor))));
    turbines.show([turbineLabel, sensor.__name__, "Age", "Sensors", "Silent"], buildTurbineRows(readings, sensor, turbineLabel, farmLabel));
    updateChildren(silentNote, `${formatNumber(silent.length)} of ${formatNumber(readings.length)} sensors have been silent for ${readSilentAge()}.`);
    showReadings(silentSensors, silent, readings);
    return 2000;
  }
  const element = createElement("div", {}, createElement("h1", {}, group ? `${by} ${group}` : `No ${by}`), toolbar, figures, plot.element,
    createCard("Turbines", turbines.element), createCard("Silent sensors", silentNote, silentSensors.element));
  return { element, refresh };
}
