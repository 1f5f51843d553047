// The table of a job's stages, with a plot of each stage's rate, lag and state size.

import uPlot from "./uplot.js";
import { createBadge, createBar, createElement, getElement, updateChildren } from "./elements.js";
import {
  formatBytes,
  formatDuration,
  formatPermille,
  formatQuantity,
  formatRate,
  formatTime,
} from "./format.js";
import { getColorClass } from "./graph.js";
import { getPoints, MAX_STEP_MILLIS, RETENTION_MILLIS } from "./history.js";

const PLOT_HEIGHT = 34;
const MIN_PERIOD_MILLIS = 2 * 60 * 1000;

/** Below its `minTop`, a figure is too small to fill its plot. */
const FIGURES = [
  { name: "recordsPerSecond", title: "Records/s", format: formatRate, minTop: 1 },
  { name: "lagMillis", title: "Lag", format: formatDuration, minTop: 2000 },
  { name: "stateBytes", title: "State", format: formatBytes, minTop: 1024 },
];

let rows = [];
let layoutKey = "";
let period = [0, MIN_PERIOD_MILLIS];

function isComplete(point) {
  return point.totals.taskCount >= point.partitionCount;
}

/** Returns the times, the complete values and the partial ones. A null interrupts a line. */
function createSeries(points, name) {
  const series = [[], [], []];
  const addColumn = (...values) => values.forEach((value, index) => series[index].push(value));
  points.forEach((point, index) => {
    if (index > 0 && point.timeMillis - points[index - 1].timeMillis > MAX_STEP_MILLIS) {
      addColumn(point.timeMillis - 1, null, null);
    }
    const value = point.totals[name];
    const isNearPartial = !points.slice(Math.max(0, index - 1), index + 2).every(isComplete);
    addColumn(point.timeMillis, isComplete(point) ? value : null, isNearPartial ? value : null);
  });
  return series;
}

class PlotCell {
  #figure;
  #value = createElement("span", { class: "value" });
  #note = createElement("span", { class: "note" });
  #container = createElement("div", { class: "plot", "aria-hidden": "true" });
  #observer = new ResizeObserver(() => this.#resizePlot());
  #plot;
  #currentValue = 0;
  #peak = 0;

  constructor(figure) {
    this.#figure = figure;
    const labels = createElement("div", { class: "labels" }, this.#value, this.#note);
    this.element = createElement(
      "td",
      { "data-title": figure.title, class: figure.name },
      createElement("div", { class: "figure" }, labels, this.#container),
    );
    const getColor = (name) => () => getComputedStyle(this.element).getPropertyValue(name);
    const line = { stroke: getColor("--line"), width: 1.5, points: { show: false } };
    const options = {
      width: 100,
      height: PLOT_HEIGHT,
      padding: [2, 0, 1, 0],
      legend: { show: false },
      axes: [{ show: false }, { show: false }],
      cursor: { y: false, drag: { x: false }, points: { show: false }, sync: { key: "stages" } },
      scales: {
        x: { time: false, range: () => period },
        y: { range: () => [0, Math.max(figure.minTop, this.#peak)] },
      },
      series: [{}, { ...line, fill: getColor("--area") }, { ...line, dash: [3, 3] }],
      hooks: { setCursor: [() => this.#renderLabels()] },
    };
    this.#plot = new uPlot(options, [[], [], []], this.#container);
    this.#observer.observe(this.#container);
  }

  setPoints(points, totals) {
    const { name } = this.#figure;
    this.#currentValue = totals[name];
    this.#peak = Math.max(0, ...points.map((point) => point.totals[name]));
    this.element.classList.toggle("empty", name === "stateBytes" && this.#peak === 0);
    this.#plot.setData(createSeries(points, name));
    this.#renderLabels();
  }

  destroy() {
    this.#observer.disconnect();
    this.#plot.destroy();
  }

  #resizePlot() {
    this.#plot.setSize({ width: Math.max(1, this.#container.clientWidth), height: PLOT_HEIGHT });
  }

  /** Shows the value under the pointer, or else the present one and the peak. */
  #renderLabels() {
    const { format } = this.#figure;
    const index = this.#plot?.cursor.idx;
    const [times, complete, partial] = this.#plot?.data ?? [[], [], []];
    const pointedValue = complete[index] ?? partial[index] ?? undefined;
    updateChildren(this.#value, format(pointedValue ?? this.#currentValue));
    updateChildren(
      this.#note,
      pointedValue === undefined ? `peak ${format(this.#peak)}` : formatTime(times[index]),
    );
  }
}

function createRow(stage) {
  const heading = createElement("th", { scope: "row" });
  const share = createElement("td", { "data-title": "Thread time" });
  const cells = FIGURES.map((figure) => new PlotCell(figure));
  const element = createElement(
    "tr",
    { class: getColorClass(stage.group) },
    heading,
    share,
    cells.map((cell) => cell.element),
  );
  return { element, heading, share, cells };
}

function describeStage(job, stage) {
  const counts = job.recordCounts
    .filter((count) => count.stage === stage.name)
    .map(({ count, kind }) => `${count.toLocaleString("en")} ${kind.replaceAll("-", " ")}`);
  const kind = stage.kind.replaceAll("-", " ");
  return [kind, formatQuantity(stage.partitionCount, "task"), ...counts].join(" · ");
}

function updateRow(row, job, stage) {
  const isBottleneck = job.bottleneck?.stage === stage.name;
  row.element.classList.toggle("bottleneck", isBottleneck);
  updateChildren(
    row.heading,
    createElement("span", { class: "name" }, stage.name),
    isBottleneck ? createBadge("limited", "bottleneck") : [],
    createElement("span", { class: "note" }, describeStage(job, stage)),
  );
  const bar = createBar([{ name: "compute", permille: stage.busyPermille }]);
  updateChildren(
    row.share,
    createElement("span", { class: "share" }, bar, formatPermille(stage.busyPermille)),
  );
  row.cells.forEach((cell) => cell.setPoints(getPoints(job.name, stage.name), stage.totals));
}

export function renderStages(job, timeMillis) {
  const key = JSON.stringify([job.name, job.stages.map((stage) => [stage.name, stage.group])]);
  if (key !== layoutKey) {
    layoutKey = key;
    rows.forEach((row) => row.cells.forEach((cell) => cell.destroy()));
    rows = job.stages.map(createRow);
    getElement("stages").tBodies[0].replaceChildren(...rows.map((row) => row.element));
  }
  const histories = job.stages.map((stage) => getPoints(job.name, stage.name));
  const firstMillis = Math.min(...histories.map((points) => points[0]?.timeMillis ?? timeMillis));
  const periodMillis = Math.min(
    RETENTION_MILLIS,
    Math.max(MIN_PERIOD_MILLIS, timeMillis - firstMillis),
  );
  period = [timeMillis - periodMillis, timeMillis];
  updateChildren(getElement("plot-period"), `Plots show the last ${formatDuration(periodMillis)}`);
  getElement("partial-note").hidden = histories.flat().every(isComplete);
  job.stages.forEach((stage, index) => updateRow(rows[index], job, stage));
}
