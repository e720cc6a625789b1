// A plot of the mean of each series, inside a band from its minimum to its maximum.

import { fetchJSON } from "./api.js";
import { isDirection, isGroupDirection, refreshDeclaration } from "./directions.js";
import { formatNumber, formatSelector, parseDuration, splitLabels } from "./format.js";
import { changeState, createCard, createElement } from "./page.js";

/** @import {Labels} from "./api.js" */
/** @typedef {{labels: Labels, timestamps: number[], mean: unknown[], min: unknown[], max: unknown[], circular_mean: unknown[], isDirection?: boolean}} Buckets */
/** @typedef {{start: number, end: number}} TimeRange In Unix milliseconds. */

const COLORS = ["#0d9488", "#6366f1", "#f59e0b", "#ec4899", "#0ea5e9", "#84cc16", "#a855f7", "#ef4444", "#64748b", "#b45309"];
export const MAX_LINES = COLORS.length;

/** From 10 minutes on, each step is a multiple of a rollup's. */
const STEPS = "1ms 10ms 50ms 100ms 500ms 1s 2s 5s 10s 30s 1m 2m 5m 10m 20m 1h 3h 6h 1d 7d 30d".split(" ");
const MAX_BUCKETS = 400;
/** The legend shows a bucket only within this distance of the cursor. */
const HOVER_PIXELS = 12;
const RECENT_PERIOD = "5m";

/** Series are combined only if these labels are equal. */
export const SENSOR_LABELS = "__name__,_bucket,_measurement";

/** @param {TimeRange} range */
export function chooseStep({ start, end }) {
  return STEPS.find((step) => (end - start) / parseDuration(step) <= MAX_BUCKETS) ?? "1y";
}

/** @param {Record<string, string>} parameters @param {TimeRange} range @param {AbortSignal} signal @returns {Promise<Buckets[]>} */
export async function fetchBuckets(parameters, range, signal) {
  const step = chooseStep(range);
  const length = parseDuration(step);
  const start = new Date(Math.floor(range.start / length) * length).toISOString();
  const end = new Date(Math.ceil(range.end / length) * length).toISOString();
  /** @param {string} functions @returns {Promise<Buckets[]>} */
  const fetchFunctions = async (functions) => (await fetchJSON("aggregate", { ...parameters, start, end, step, functions, precision: "ms" }, signal)).series;
  const series = await fetchFunctions("mean,min,max");
  await refreshDeclaration(signal);
  const directions = new Set();
  for (const { labels } of series) {
    const groupBy = parameters.group_by;
    const holdsAngles = groupBy ? await isGroupDirection(labels, groupBy, parameters["match[]"], signal) : isDirection(labels);
    if (holdsAngles) directions.add(formatSelector(labels));
  }
  if (directions.size === 0) return series;
  return (await fetchFunctions("mean,min,max,circular_mean")).map((item) =>
    directions.has(formatSelector(item.labels)) ? { ...item, isDirection: true, mean: item.circular_mean, min: [], max: [] } : item);
}

/** Returns the columns of a series, with nulls that break the line where buckets are much further apart than usual. @param {Buckets} series */
function buildColumns({ timestamps, mean, min, max }) {
  const intervals = timestamps.slice(1).map((timestamp, index) => timestamp - timestamps[index]);
  const maxInterval = 3 * intervals.toSorted((a, b) => a - b)[intervals.length >> 1];
  /** @type {(number | null)[][]} */
  const rows = timestamps.flatMap((timestamp, index) => {
    // A value that is not finite arrives as a string.
    const row = [timestamp, ...[mean, max, min].map((values) => typeof values[index] === "number" ? values[index] : null)];
    return intervals[index] > maxInterval ? [row, [timestamp + 1, null, null, null]] : [row];
  });
  return /** @type {uPlot.AlignedData} */ ([0, 1, 2, 3].map((column) => rows.map((row) => row[column])));
}

/** Names each series by its sensor and the labels that tell it from the others. @param {Buckets[]} series */
function buildTitles(series) {
  const names = ["__name__", ...splitLabels(series).varyingNames];
  return series.map(({ labels }) => names.map((name) => labels[name] ?? "").join(" ").trim());
}

export class Plot {
  element = createElement("div", { className: "plot" });
  /** @type {uPlot | undefined} */
  #plot;
  #titles = "";
  /** @type {TimeRange} */
  #range = { start: 0, end: 1 };
  #height;
  #onZoom;

  /** @param {number} height @param {(range: TimeRange) => void} onZoom Receives the range that the user dragged over. */
  constructor(height, onZoom) {
    this.#height = height;
    this.#onZoom = onZoom;
    const observer = new ResizeObserver(() => {
      if (this.element.isConnected) return this.#plot?.setSize({ width: this.element.clientWidth, height });
      observer.disconnect();
      this.#plot?.destroy();
    });
    observer.observe(this.element);
  }

  /** @param {Buckets[]} series At most MAX_LINES. @param {TimeRange} range */
  show(series, range) {
    const titles = buildTitles(series);
    const data = series.length > 0 ? uPlot.join(series.map(buildColumns)) : /** @type {uPlot.AlignedData} */ ([[]]);
    this.#range = range;
    if (this.#plot && this.#titles === JSON.stringify(titles)) return this.#plot.setData(data);
    this.#plot?.destroy();
    this.#titles = JSON.stringify(titles);
    this.#plot = new uPlot(this.#buildOptions(titles), data, this.element);
    enableTouchSelection(this.#plot);
  }

  /** @param {string[]} titles @returns {uPlot.Options} */
  #buildOptions(titles) {
    const lines = { stroke: "#8080802a", width: 1 };
    const axis = { stroke: getComputedStyle(this.element).color, font: "12px system-ui, sans-serif", grid: lines, ticks: lines };
    const edge = { stroke: "transparent", points: { show: false }, class: "band-edge" };
    return {
      width: this.element.clientWidth,
      height: this.#height,
      ms: 1,
      fmtDate: (template) => uPlot.fmtDate(convertDateTemplate(template)),
      scales: { x: { range: () => [this.#range.start, this.#range.end] } },
      axes: [{ ...axis, space: 90 }, { ...axis, size: (_, texts) => 24 + 7 * Math.max(3, ...(texts ?? []).map((text) => text.length)) }],
      // Each series has three columns: mean, maximum and minimum.
      series: [{ value: "{YYYY}-{MM}-{DD} {HH}:{mm}:{ss}.{fff}" }, ...titles.flatMap((label, index) => [
        { label, stroke: COLORS[index], width: 1.6, value: formatLegendValue, points: { filter: listLonePoints } }, edge, edge,
      ])],
      bands: titles.map((_, index) => ({ series: [3 * index + 2, 3 * index + 3], fill: `${COLORS[index]}2a` })),
      cursor: { y: false, drag: { setScale: false }, hover: { prox: HOVER_PIXELS } },
      hooks: {
        setSelect: [(plot) => {
          const { left, width } = plot.select;
          if (width > 4) this.#onZoom({ start: plot.posToVal(left, "x"), end: plot.posToVal(left + width, "x") });
        }],
        setSeries: [(plot, column, { show }) => {
          if (column === null || column % 3 !== 1 || show === undefined) return;
          plot.setSeries(column + 1, { show });
          plot.setSeries(column + 2, { show });
        }],
      },
    };
  }
}

/** A card with the last minutes of one sensor, combined over its series. */
export class RecentPlot {
  #match = "";
  #plot = new Plot(240, (range) => changeState({ view: "chart", match: this.#match, ...formatRange(range) }));
  element = createCard(`Last ${RECENT_PERIOD}`, this.#plot.element);

  /** @param {Labels} sensor @param {AbortSignal} signal */
  async refresh(sensor, signal) {
    const range = { start: Date.now() - parseDuration(RECENT_PERIOD), end: Date.now() };
    this.#match = formatSelector(sensor);
    this.#plot.show(await fetchBuckets({ "match[]": this.#match, group_by: SENSOR_LABELS }, range, signal), range);
  }
}

/** Returns the indexes of the points that no line reaches. @param {uPlot} plot @param {number} column @param {boolean} showsAll */
function listLonePoints(plot, column, showsAll) {
  if (showsAll) return null;
  // Undefined marks the timestamp of another series, and null a gap.
  const points = Array.from(plot.data[column], (value, index) => ({ value, index })).filter(({ value }) => value !== undefined);
  return points.filter(({ value }, rank) => value !== null && points[rank - 1]?.value == null && points[rank + 1]?.value == null).map(({ index }) => index);
}

/** Lets a finger select a range, as uPlot lets the mouse. @param {uPlot} plot */
function enableTouchSelection(plot) {
  let startX = 0;
  /** @param {PointerEvent} event */
  const selectRange = ({ type, pointerType, offsetX }) => {
    if (pointerType !== "touch") return;
    if (type === "pointerdown" || type === "pointercancel") startX = offsetX;
    plot.setSelect({ left: Math.min(startX, offsetX), width: Math.abs(offsetX - startX), top: 0, height: plot.over.clientHeight }, type === "pointerup");
  };
  for (const type of /** @type {const} */ (["pointerdown", "pointermove", "pointerup", "pointercancel"])) plot.over.addEventListener(type, selectRange);
}

/** Replaces the US formats of uPlot's axis with ISO dates and a 24-hour clock. @param {string} template */
function convertDateTemplate(template) {
  return template.replace("{M}/{D}/{YY}", "{YYYY}-{MM}-{DD}").replace("{M}/{D}", "{MMM} {D}")
    .replace("{h}{aa}", "{HH}:00").replace("{h}", "{HH}").replace("{aa}", "");
}

/** @param {uPlot} plot @param {number | null} mean @param {number} column @param {number | null} index */
function formatLegendValue(plot, mean, column, index) {
  if (index === null || mean == null) return "";
  const [max, min] = [1, 2].map((offset) => plot.data[column + offset][index]);
  return min == null || max == null ? formatNumber(mean) : `${formatNumber(mean)} (${formatNumber(min)} to ${formatNumber(max)})`;
}

/** @param {TimeRange} range */
export function formatRange({ start, end }) {
  return { range: "", start: new Date(start).toISOString(), end: new Date(Math.max(end, start + 100)).toISOString() };
}
