// Chooses max_gap, the longest time for which a reading holds, from the way in which a sensor is sent.

import { fetchJSON } from "./api.js";
import { formatSelector, parseDuration, sortSeries } from "./format.js";
import { fetchLastBefore } from "./readings.js";

/** @import {Reading} from "./readings.js" */

/** With this max_gap, a value holds until the next reading. */
export const UNLIMITED_GAP = "10y";
/** The candidates, in ascending order. The limited ones leave the outage of a periodic sensor uncovered. */
const AUTOMATIC_GAPS = ["10m", "1h", UNLIMITED_GAP];
const SAMPLE_SIZE = 5;
const SAMPLE_MILLISECONDS = 3_600_000;
/** Intervals within this fraction of each other count as equal. */
const MAX_JITTER = 0.05;
const MIN_EVEN_INTERVALS = 5;
/** This many readings have MIN_EVEN_INTERVALS beside an outage and a staleness marker. */
const MIN_READING_COUNT = MIN_EVEN_INTERVALS + 3;
const MAX_EARLIER_WINDOWS = 2;

/** Returns up to SAMPLE_SIZE readings, evenly spaced in the order of their labels. @param {Reading[]} readings */
export function selectSample(readings) {
  const stride = Math.ceil(readings.length / SAMPLE_SIZE);
  return sortSeries(readings).filter((_, index) => index % stride === 0);
}

/** @param {number[]} numbers */
function computeMedian(numbers) {
  return numbers.toSorted((a, b) => a - b)[Math.floor(numbers.length / 2)];
}

/**
 * Returns the readings of the hour up to a series' last one. If those are too few, as after an outage or for a slow sensor,
 * it returns the last MIN_READING_COUNT that it finds.
 * @param {Reading} lastReading @param {AbortSignal} signal
 */
async function fetchRecentReadings({ labels, timestamp }, signal) {
  const match = formatSelector({ _bucket: "", ...labels });
  /** @param {number} first @param {number} last @returns {Promise<{timestamps: number[], values: unknown[]}>} */
  const fetchWindow = async (first, last) => {
    const [start, end] = [first, last + 1].map((time) => new Date(time).toISOString());
    return (await fetchJSON("readings", { "match[]": match, start, end, precision: "ms" }, signal)).series[0] ?? { timestamps: [], values: [] };
  };
  let start = timestamp - SAMPLE_MILLISECONDS;
  let { timestamps, values } = await fetchWindow(start, timestamp);
  for (let windowCount = 0; windowCount < MAX_EARLIER_WINDOWS && timestamps.length < MIN_READING_COUNT; windowCount++) {
    const [previous] = await fetchLastBefore(match, start, signal);
    if (!previous) break;
    start = previous.timestamp - MIN_READING_COUNT * SAMPLE_MILLISECONDS;
    const earlier = await fetchWindow(start, previous.timestamp);
    timestamps = earlier.timestamps.concat(timestamps).slice(-MIN_READING_COUNT);
    values = earlier.values.concat(values).slice(-MIN_READING_COUNT);
  }
  return { timestamps, values };
}

/**
 * Returns the index in AUTOMATIC_GAPS for one series, from its recent readings. A periodic sensor repeats its value or has
 * evenly spaced readings, and one that is sent on change does neither. One repetition does not count, since a restart may cause it.
 * @param {Reading} lastReading @param {AbortSignal} signal
 */
async function classifySeries(lastReading, signal) {
  const { timestamps, values } = await fetchRecentReadings(lastReading, signal);
  const intervals = timestamps.slice(1).map((time, index) => time - timestamps[index]);
  const medianInterval = computeMedian(intervals);
  const repetitionCount = values.filter((value, index) => value === values[index + 1]).length;
  const evenCount = intervals.filter((interval) => Math.abs(interval - medianInterval) <= MAX_JITTER * medianInterval).length;
  const isPeriodic = repetitionCount >= 2 || evenCount >= Math.max(MIN_EVEN_INTERVALS, intervals.length / 2);
  return AUTOMATIC_GAPS.findIndex((gap) => isPeriodic ? medianInterval <= (1 + MAX_JITTER) * parseDuration(gap) : gap === UNLIMITED_GAP);
}

/**
 * Returns the longest gap that one of the sensors needs. A sensor needs the median gap of a sample of its series.
 * @param {Reading[][]} sensors The last readings of each sensor's series. @param {AbortSignal} signal
 */
export async function chooseMaxGap(sensors, signal) {
  const indexes = await Promise.all(sensors.map(async (readings) => {
    const sample = await Promise.all(selectSample(readings).map((reading) => classifySeries(reading, signal)));
    return computeMedian(sample) ?? 0;
  }));
  return AUTOMATIC_GAPS[Math.max(0, ...indexes)];
}
