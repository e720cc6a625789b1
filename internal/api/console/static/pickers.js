// The lists that choose what a view shows. Each choice is a key of the URL.

import { readSilentAge } from "./age.js";
import { fetchJSON } from "./api.js";
import { formatSelector } from "./format.js";
import { changeState, createElement, readState } from "./page.js";

/** @import {Labels} from "./api.js" */

const MAX_OPTIONS = 5000;
/** A browser joins the keys that follow each other within this time into one prefix of an option. */
const TYPEAHEAD_MILLISECONDS = 1000;
/** Stands for the series without a measurement, such as those of remote write. The URL cannot hold an empty value. */
const NO_MEASUREMENT = "(none)";

/** @param {string} title @param {string} key In the URL. @param {string[]} options @param {string} selected */
export function createPicker(title, key, options, selected, emptyText = "") {
  /** @type {number | undefined} Set while the user types. A change replaces the list, which would lose the typed prefix. */
  let typeaheadTimer;
  const applyChoice = () => {
    clearTimeout(typeaheadTimer);
    typeaheadTimer = undefined;
    if (select.isConnected && select.value !== selected) changeState({ [key]: select.value });
  };
  /** @param {KeyboardEvent} event */
  const onkeydown = (event) => {
    if (event.key === "Enter" || event.key === "Tab") applyChoice();
    if (event.key.length > 1) return;
    clearTimeout(typeaheadTimer);
    typeaheadTimer = setTimeout(applyChoice, TYPEAHEAD_MILLISECONDS);
  };
  const select = createElement("select", { id: `picker-${key}`, ariaLabel: title, onkeydown, onchange: () => typeaheadTimer ?? applyChoice() },
    ...[...new Set([...options, selected])].map((value) => createElement("option", { value, selected: value === selected }, value || emptyText)));
  return createElement("label", {}, title, select);
}

export function createSilentAgePicker() {
  return createPicker("Silent after", "silent", ["10s", "1m", "5m", "15m", "1h", "1d"], readSilentAge());
}

export function createAnglePicker() {
  return createPicker("Angles", "angles", ["", "yes", "no"], readState().angles ?? "", "automatic");
}

/** @param {string[]} options @param {string[]} preferences */
export function chooseOption(options, ...preferences) {
  return preferences.find((preference) => options.includes(preference)) ?? options[0] ?? "";
}

/** @param {string} label @param {string} match @param {AbortSignal} signal @returns {Promise<string[]>} */
export async function fetchLabelValues(label, match, signal, limit = MAX_OPTIONS) {
  return (await fetchJSON(`label/${encodeURIComponent(label)}/values`, { "match[]": match, limit: String(limit) }, signal)).data;
}

/** Returns no picker if there is only the default bucket. @param {AbortSignal} signal */
export async function createBucketPickers(signal) {
  const { bucket = "" } = readState();
  const buckets = await fetchLabelValues("_bucket", '{_bucket!=""}', signal);
  return buckets.length > 0 || bucket ? [createPicker("Bucket", "bucket", ["", ...buckets], bucket, "default")] : [];
}

/** @param {Labels} labels @param {AbortSignal} signal */
async function fetchMeasurements(labels, signal) {
  const [measurements, namesWithoutMeasurement] = await Promise.all([
    fetchLabelValues("_measurement", formatSelector(labels), signal),
    fetchLabelValues("__name__", formatSelector(labels, '_measurement=""'), signal, 1),
  ]);
  return namesWithoutMeasurement.length > 0 ? [...measurements, NO_MEASUREMENT] : measurements;
}

/**
 * Chooses one sensor of one bucket and measurement, because equal names in others are other sensors.
 * Its name is empty if the bucket has none.
 * @param {Labels} group Labels that the sensor's series must have.
 * @param {AbortSignal} signal
 */
export async function chooseSensor(group, signal) {
  const { bucket = "", sensor, measurement } = readState();
  const [bucketPickers, sensors] = await Promise.all([
    createBucketPickers(signal),
    fetchLabelValues("__name__", formatSelector({ ...group, _bucket: bucket }, '__name__!=""'), signal),
  ]);
  /** @type {Labels} */
  const labels = { __name__: sensor ?? chooseOption(sensors, "power", "wind_speed"), ...group, _bucket: bucket };
  const measurements = labels.__name__ ? await fetchMeasurements(labels, signal) : [];
  const pickers = [createPicker("Sensor", "sensor", sensors, labels.__name__)];
  if (measurements.length > 1) {
    const chosen = chooseOption(measurements, measurement ?? "turbine");
    labels._measurement = chosen === NO_MEASUREMENT ? "" : chosen;
    pickers.push(createPicker("Measurement", "measurement", measurements, chosen));
  }
  return { labels, pickers: [...pickers, ...bucketPickers, createSilentAgePicker(), createAnglePicker()] };
}
