// A plot of the mean of each series, inside a band from its minimum to its maximum.

import { readSilentAge } from "./age.js";
import { RequestError, fetchJSON } from "./api.js";
import { isDirection, isGroupDirection, refreshDeclaration } from "./directions.js";
import { formatAlternatives, formatPrecisely, formatSelector, parseDuration, splitLabels } from "./format.js";
import { changeState, createCard, createElement, createNote, readState } from "./page.js";

/** @import {Labels} from "./api.js" */
/** @typedef {{labels: Labels, timestamps: number[], count: number[], mean: unknown[], min: unknown[], max: unknown[], circular_mean: unknown[], time_weighted_mean?: unknown[], isDirection?: boolean, incompleteStart?: number}} Buckets */
/** @typedef {{start: number, end: number}} TimeRange In Unix milliseconds. */
/** @typedef {{series: Buckets[], step: string, range: TimeRange, titleLabels?: string[]}} BucketAnswer Its range is the one to draw. */

const COLORS = ["#0d9488", "#6366f1", "#f59e0b", "#ec4899", "#0ea5e9", "#84cc16", "#a855f7", "#ef4444", "#64748b", "#b45309"];
export const MAX_LINES = COLORS.length;

/** From 10 minutes on, each step is a multiple of a rollup's. */
const STEPS = "1ms 10ms 50ms 100ms 500ms 1s 2s 5s 10s 30s 1m 2m 5m 10m 20m 1h 3h 6h 1d 7d 30d".split(" ");
const MAX_BUCKETS = 400;
/** The shortest step where only rollups remain. */
const ROLLUP_STEP = "10m";
/** The legend shows a bucket only within this distance of the cursor. */
const HOVER_PIXELS = 12;
const RECENT_PERIOD = "5m";
/** The server caches no time-weighted mean, so a RecentPlot of many readings limits the rate at which it has them read. */
const MAX_READINGS_PER_MILLISECOND = 300;
const MAX_RECENT_REFRESH_MILLISECONDS = 30_000;

/** The newest readings of different senders arrive within this time of each other, unless one of them has a problem. */
const MAX_ARRIVAL_DELAY_MILLISECONDS = 5000;
/** The relative error of the server's sums is below this. */
const SUM_TOLERANCE = 1e-9;
const TIME_TEMPLATE = "{YYYY}-{MM}-{DD} {HH}:{mm}:{ss}.{fff}";

export const INCOMPLETE_NOTE = "New points with fewer readings than usual are shaded.";

/** Series are combined only if these labels are equal. */
export const SENSOR_LABELS = "__name__,_bucket,_measurement";

/** @param {TimeRange} range */
function chooseStep({ start, end }) {
  return STEPS.find((step) => (end - start) / parseDuration(step) <= MAX_BUCKETS) ?? "1y";
}

/** Widens range to whole buckets. @param {TimeRange} range @param {string} step */
function alignRange({ start, end }, step) {
  const length = parseDuration(step);
  return { start: Math.floor(start / length) * length, end: Math.ceil(end / length) * length };
}

/** @param {Record<string, string>} parameters @param {TimeRange} range @param {AbortSignal} signal @returns {Promise<BucketAnswer>} */
export async function fetchBuckets(parameters, range, signal) {
  let step = chooseStep(range);
  const series = await fetchStep(parameters, range, step, signal).catch((error) => {
    // Only the refusal tells, because a shard's floor can be above the one in /api/v1/retention.
    const lacksReadings = error instanceof RequestError && error.status === 400 && error.message.includes("only rollups");
    if (!lacksReadings || parseDuration(step) >= parseDuration(ROLLUP_STEP)) throw error;
    step = ROLLUP_STEP;
    range = alignRange(range, step);
    return fetchStep(parameters, range, step, signal);
  });
  return { series: parameters.group_by ? series.map(markIncompleteBuckets) : series, step, range };
}

/** @param {number[]} numbers @param {number} fraction */
function findQuantile(numbers, fraction) {
  return numbers.toSorted((a, b) => a - b)[Math.floor(fraction * (numbers.length - 1))];
}

/**
 * Marks the newest buckets of combined series while they have fewer readings than usual, since their mean is that of the senders
 * which happen to be first. A sender that is silent is no longer awaited. It removes only those within the usual delay of a sender.
 * @param {Buckets} series @returns {Buckets}
 */
function markIncompleteBuckets(series) {
  const usualCount = findQuantile(series.count, 0.5);
  /** @param {number} maxDelay */
  const countSettled = (maxDelay) =>
    1 + series.timestamps.findLastIndex((timestamp, index) => timestamp <= Date.now() - maxDelay || series.count[index] >= usualCount);
  const timestamps = series.timestamps.slice(0, countSettled(MAX_ARRIVAL_DELAY_MILLISECONDS));
  return { ...series, timestamps, incompleteStart: timestamps[countSettled(parseDuration(readSilentAge()))] };
}

/**
 * Takes the time-weighted mean for the mean of combined series. Each series then has equal weight, whatever its sampling rate, and one
 * whose reading has not arrived counts with its previous value. The extrema are of the bucket's own readings, so they are
 * omitted where such a previous value puts the mean outside them. A bucket without readings is omitted.
 * @param {Buckets} series @returns {Buckets}
 */
function applyTimeWeightedMean(series) {
  const rows = series.timestamps.flatMap((timestamp, index) => {
    if (series.count[index] === 0) return [];
    const [mean, min, max] = [series.time_weighted_mean?.[index] ?? series.mean[index], series.min[index], series.max[index]];
    const clamped = Math.min(Math.max(Number(mean), Number(min)), Number(max));
    const isWithinExtrema = Math.abs(clamped - Number(mean)) <= SUM_TOLERANCE * Math.abs(clamped);
    return [[timestamp, series.count[index], ...isWithinExtrema ? [clamped, min, max] : [mean, null, null]]];
  });
  const [timestamps, count, mean, min, max] = [0, 1, 2, 3, 4].map((column) => /** @type {number[]} */ (rows.map((row) => row[column])));
  return { ...series, timestamps, count, mean, min, max };
}

/** @param {Record<string, string>} parameters @param {TimeRange} range @param {string} step @param {AbortSignal} signal @returns {Promise<Buckets[]>} */
async function fetchStep(parameters, range, step, signal) {
  const [start, end] = Object.values(alignRange(range, step)).map((time) => new Date(time).toISOString());
  /** @param {string} functions @param {string} match @returns {Promise<Buckets[]>} */
  const fetchFunctions = async (functions, match, options = {}) =>
    (await fetchJSON("aggregate", { ...parameters, ...options, "match[]": match, start, end, step, functions, precision: "ms" }, signal)).series;
  const match = parameters["match[]"];
  const usesRollups = parseDuration(step) >= parseDuration(ROLLUP_STEP);
  const fetchPlain = () => fetchFunctions("count,mean,min,max", match);
  const fetchCombined = async () => {
    const maxGap = Math.max(parseDuration(readSilentAge()), usesRollups ? parseDuration(ROLLUP_STEP) : 0);
    const groups = await fetchFunctions("count,mean,min,max,time_weighted_mean", match, { max_gap: `${maxGap}ms` });
    return groups.map(applyTimeWeightedMean).filter(({ timestamps }) => timestamps.length > 0);
  };
  const series = await (parameters.group_by ? fetchCombined() : fetchPlain()).catch((error) => {
    // The rollups of days that expired under release 0.2.0 have no integrals.
    if (parameters.group_by && usesRollups && error instanceof RequestError && error.status === 400) return fetchPlain();
    throw error;
  });
  await refreshDeclaration(signal);
  /** @type {Map<string, string>} The names of the directions, by their selectors. */
  const directions = new Map();
  for (const { labels } of series) {
    const groupBy = parameters.group_by;
    const holdsAngles = groupBy ? await isGroupDirection(labels, groupBy, match, signal) : isDirection(labels);
    if (holdsAngles) directions.set(formatSelector(labels), labels.__name__);
  }
  if (directions.size === 0) return series;
  // Other sensors lack rollups for circular_mean, so it would read all their readings. A selector that matches several names starts with a brace.
  const names = new Set(directions.values());
  const hasOtherNames = series.some(({ labels }) => !names.has(labels.__name__));
  const directionMatch = hasOtherNames ? match.replace("{", () => `{${formatAlternatives("__name__", [...names])}, `) : match;
  const angles = await fetchFunctions("count,circular_mean", directionMatch);
  return [
    ...series.filter(({ labels }) => !directions.has(formatSelector(labels))),
    ...angles.filter(({ labels }) => directions.has(formatSelector(labels)))
      .map((item) => ({ ...item, isDirection: true, mean: item.circular_mean, min: [], max: [] })),
  ];
}

/** Returns the columns of a series, with nulls that break the line where buckets are further apart than usual. @param {Buckets} series */
function buildColumns({ timestamps, mean, min, max }) {
  const intervals = timestamps.slice(1).map((timestamp, index) => timestamp - timestamps[index]);
  const maxInterval = Math.min(3 * findQuantile(intervals, 0.5), 1.5 * findQuantile(intervals, 0.9));
  /** @type {(number | null)[][]} */
  const rows = timestamps.flatMap((timestamp, index) => {
    // A value that is not finite arrives as a string.
    const row = [timestamp, ...[mean, max, min].map((values) => typeof values[index] === "number" ? values[index] : null)];
    return intervals[index] > maxInterval ? [row, [timestamp + Math.min(1, intervals[index] / 2), null, null, null]] : [row];
  });
  return /** @type {uPlot.AlignedData} */ ([0, 1, 2, 3].map((column) => rows.map((row) => row[column])));
}

/**
 * Names each series by its sensor and the labels that tell it from the others.
 * @param {{labels: Labels}[]} series @param {string[]} titleLabels These appear even if all series share them.
 */
export function buildTitles(series, titleLabels = []) {
  const names = [...new Set(["__name__", ...splitLabels(series).varyingNames.filter((name) => !titleLabels.includes(name)), ...titleLabels])];
  return series.map(({ labels }) => names.map((name) => labels[name] ?? "").join(" ").trim());
}

export class Plot {
  element = createElement("div", {
    className: "plot", tabIndex: 0, role: "group", ariaLabel: "Chart. The arrow keys, Home and End select a point.",
    onkeydown: (event) => this.#moveCursor(event),
  });
  /** @type {uPlot | undefined} */
  #plot;
  #titles = "";
  /** @type {TimeRange} */
  #range = { start: 0, end: 1 };
  /** The start of the bucket that was unfinished when it was fetched. */
  #unfinishedStart = Infinity;
  /** @type {number[]} For each series, the start of the newest buckets that have fewer readings than usual. */
  #incompleteStarts = [];
  #height;
  #onZoom;
  #binSensor;

  /**
   * @param {number} height
   * @param {((range: TimeRange) => void) | string} axis For an axis of time, the function that receives the range that the user dragged over.
   *   Otherwise the name of the sensor whose bins take the place of the timestamps.
   */
  constructor(height, axis) {
    this.#height = height;
    if (typeof axis === "string") this.#binSensor = axis;
    else this.#onZoom = axis;
    const observer = new ResizeObserver(() => {
      if (this.element.isConnected) return this.#plot?.setSize({ width: this.element.clientWidth, height });
      observer.disconnect();
      this.#plot?.destroy();
    });
    observer.observe(this.element);
  }

  /** @param {BucketAnswer} answer With at most MAX_LINES series. */
  show({ series, step, range, titleLabels }) {
    this.#unfinishedStart = alignRange({ start: Date.now(), end: Date.now() }, step).start;
    this.#incompleteStarts = series.map(({ incompleteStart }) => incompleteStart ?? Infinity);
    const titles = buildTitles(series, titleLabels);
    const data = series.length > 0 ? uPlot.join(series.map(buildColumns)) : /** @type {uPlot.AlignedData} */ ([[]]);
    this.#range = range;
    if (this.#plot && this.#titles === JSON.stringify(titles)) return this.#plot.setData(data);
    this.#plot?.destroy();
    this.#titles = JSON.stringify(titles);
    this.#plot = new uPlot(this.#buildOptions(titles), data, this.element);
    enableTouchSelection(this.#plot);
  }

  /** Moves the cursor, and with it the legend, to a neighboring or an outermost point. @param {KeyboardEvent} event */
  #moveCursor(event) {
    const plot = this.#plot;
    if (!plot || event.shiftKey || event.ctrlKey || event.metaKey || event.altKey) return;
    const [timestamps, ...columns] = plot.data;
    const indexes = Array.from(timestamps, (_, index) => index).filter((index) =>
      timestamps[index] >= this.#range.start && timestamps[index] <= this.#range.end && columns.some((column) => column[index] != null));
    const current = plot.cursor.idx;
    const target = {
      Home: indexes[0], End: indexes.at(-1),
      ArrowLeft: indexes.findLast((index) => index < (current ?? Infinity)), ArrowRight: indexes.find((index) => index > (current ?? -1)),
    }[event.key];
    if (target === undefined) return;
    event.preventDefault();
    plot.root.querySelector(".u-legend")?.setAttribute("aria-live", "polite");
    plot.setCursor({ left: plot.valToPos(timestamps[target], "x"), top: 0 });
  }

  /** @param {uPlot} plot */
  #shadeIncompleteBuckets(plot) {
    const start = Math.min(...this.#incompleteStarts);
    if (start === Infinity) return;
    const { left, top, width, height } = plot.bbox;
    const edge = Math.max(left, plot.valToPos(start, "x", true));
    plot.ctx.save();
    plot.ctx.fillStyle = "#80808026";
    plot.ctx.fillRect(edge, top, left + width - edge, height);
    plot.ctx.restore();
  }

  /** @param {string[]} titles @returns {uPlot.Options} */
  #buildOptions(titles) {
    const lines = { stroke: "#8080802a", width: 1 };
    const axis = { stroke: getComputedStyle(this.element).color, font: "12px system-ui, sans-serif", grid: lines, ticks: lines };
    const edge = { stroke: "transparent", points: { show: false }, class: "band-edge" };
    const hasTimeAxis = this.#binSensor === undefined;
    /** @param {number} position */
    const formatPosition = (position) => hasTimeAxis ? uPlot.fmtDate(TIME_TEMPLATE)(new Date(position)) : String(position);
    /** @param {uPlot} plot @param {number | null} mean @param {number} column @param {number | null} index */
    const formatValue = (plot, mean, column, index) => {
      const text = formatLegendValue(plot, mean, column, index);
      if (!text) return text;
      const timestamp = plot.data[0][Number(index)];
      const isIncomplete = timestamp === this.#unfinishedStart || timestamp >= this.#incompleteStarts[(column - 1) / 3];
      // A series without a bucket at the cursor's time shows its nearest one.
      return `${text}${isIncomplete ? " so far" : ""}${index === plot.cursor.idx ? "" : ` at ${formatPosition(timestamp)}`}`;
    };
    /** @param {uPlot} _ @param {number[]} ticks */
    const formatTicks = (_, ticks) => ticks.map((tick) => tick.toLocaleString("en", { maximumSignificantDigits: 15, notation: Math.abs(tick) < 1e15 ? "standard" : "scientific" }));
    return {
      width: this.element.clientWidth,
      height: this.#height,
      ms: 1,
      fmtDate: (template) => uPlot.fmtDate(convertDateTemplate(template)),
      scales: { x: { time: hasTimeAxis, range: () => [this.#range.start, this.#range.end] } },
      axes: [{ ...axis, space: 90, label: this.#binSensor }, { ...axis, values: formatTicks, size: (_, texts) => 24 + 7 * Math.max(3, ...(texts ?? []).map((text) => text.length)) }],
      // Each series has three columns: mean, maximum and minimum.
      series: [hasTimeAxis ? { value: TIME_TEMPLATE } : { label: this.#binSensor }, ...titles.flatMap((label, index) => [
        { label, stroke: COLORS[index], width: 1.6, value: formatValue, points: { filter: listLonePoints } }, edge, edge,
      ])],
      bands: titles.map((_, index) => ({ series: [3 * index + 2, 3 * index + 3], fill: `${COLORS[index]}2a` })),
      cursor: { y: false, drag: { x: hasTimeAxis, setScale: false }, hover: { prox: HOVER_PIXELS } },
      hooks: {
        drawAxes: [(plot) => this.#shadeIncompleteBuckets(plot)],
        setSelect: [(plot) => {
          const { left, width } = plot.select;
          if (width > 4) this.#onZoom?.({ start: plot.posToVal(left, "x"), end: plot.posToVal(left + width, "x") });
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
  #nextRefreshTime = 0;
  #plot = new Plot(240, (range) => changeState({ view: "chart", match: this.#match, angles: readState().angles ?? "", ...formatRange(range) }));
  element = createCard(`Last ${RECENT_PERIOD}`, createNote(INCOMPLETE_NOTE), this.#plot.element);

  /** @param {Labels} sensor @param {AbortSignal} signal */
  async refresh(sensor, signal) {
    if (performance.now() < this.#nextRefreshTime) return;
    const range = { start: Date.now() - parseDuration(RECENT_PERIOD), end: Date.now() };
    this.#match = formatSelector(sensor);
    const answer = await fetchBuckets({ "match[]": this.#match, group_by: SENSOR_LABELS }, range, signal);
    this.#plot.show(answer);
    const readingCount = answer.series.flatMap(({ count }) => count).reduce((sum, count) => sum + count, 0);
    this.#nextRefreshTime = performance.now() + Math.min(readingCount / MAX_READINGS_PER_MILLISECOND, MAX_RECENT_REFRESH_MILLISECONDS);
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
  if (min == null || max == null) return formatPrecisely(mean)[0];
  const [meanText, minText, maxText] = formatPrecisely(Math.min(Math.max(mean, min), max), min, max);
  return `${meanText} (${minText} to ${maxText})`;
}

/** @param {TimeRange} range */
export function formatRange({ start, end }) {
  return { range: "", start: new Date(start).toISOString(), end: new Date(Math.max(end, start + 100)).toISOString() };
}
