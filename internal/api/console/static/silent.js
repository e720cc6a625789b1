// The silent sensors of the whole fleet.

import { createAgeCell, readSilentAge } from "./age.js";
import { fetchJSON } from "./api.js";
import { formatCount, formatSelector } from "./format.js";
import { showReadings } from "./latest.js";
import { LOADING_TEXT, createCard, createElement, createLink, createNote, readState, updateChildren } from "./page.js";
import { createBucketPickers, createSilentAgePicker } from "./pickers.js";
import { fetchSilent } from "./readings.js";
import { buildTurbineState } from "./search.js";
import { Table, createNumberCell } from "./table.js";

/** The query visits every series of the fleet. */
const REFRESH_MILLISECONDS = 60_000;

/** Returns a row per turbine, those with the most silent sensors first. @param {import("./readings.js").Reading[]} readings @param {string} farmLabel @param {string} turbineLabel */
function buildTurbineRows(readings, farmLabel, turbineLabel) {
  const turbines = [...Map.groupBy(readings, ({ labels }) => JSON.stringify([labels[farmLabel], labels[turbineLabel]])).values()];
  return turbines.sort((a, b) => b.length - a.length).map((members) => {
    const { [farmLabel]: farm, [turbineLabel]: turbine } = members[0].labels;
    return [
      farm ? { key: farm, create: () => createLink(farm, { view: "group", by: farmLabel, group: farm }) } : "",
      turbine ? { key: turbine, create: () => createLink(turbine, buildTurbineState(turbineLabel, turbine, farmLabel, farm)) } : `no ${turbineLabel}`,
      createNumberCell(members.length),
      createAgeCell(members.reduce((newest, { timestamp }) => Math.max(newest, timestamp), -Infinity)),
    ];
  });
}

/** @returns {import("./page.js").View} */
export function createSilentView() {
  const { bucket = "" } = readState();
  const toolbar = createElement("div", { className: "toolbar" });
  const note = createNote(LOADING_TEXT);
  const [turbines, sensors] = [new Table(), new Table()];

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    if (!toolbar.hasChildNodes()) toolbar.append(...await createBucketPickers(signal), createSilentAgePicker());
    const [cluster, readings] = await Promise.all([fetchJSON("cluster", {}, signal), fetchSilent(formatSelector({ _bucket: bucket }, '__name__!=""'), signal)]);
    const farmLabel = cluster.locality_key || "farm";
    const rows = buildTurbineRows(readings, farmLabel, cluster.shard_key);
    updateChildren(note, `Silent for ${readSilentAge()}: ${formatCount(readings.length, "sensor")} of ${formatCount(rows.length, "turbine")}.`);
    turbines.show([farmLabel, cluster.shard_key, "Silent", "Least age"], rows);
    showReadings(sensors, readings);
    return REFRESH_MILLISECONDS;
  }
  return { element: createElement("div", {}, toolbar, createCard("Turbines", note, turbines.element), createCard("Sensors", sensors.element)), refresh };
}
