// The tables of a job's tasks and of their hottest keys.

import { createBadge, createBar, createElement, getElement } from "./elements.js";
import { formatBytes, formatDuration, formatPermille, formatRate } from "./format.js";
import { SortableTable } from "./table.js";

const ACTIVITY_LABELS = {
  compute: "compute",
  blocked: "blocked in job code",
  state: "state wait",
  call: "call wait",
  commit: "commit wait",
  collector: "garbage collection",
  backpressure: "backpressure",
  idle: "idle",
};
const MIN_NAMED_PERMILLE = 100;

function getBacklogBytes(task) {
  return task.queuedInputBytes + task.retainedOutputBytes;
}

function renderName(task) {
  return [
    createElement("span", { class: "name", title: task.stages.join(", ") }, task.name),
    task.state === "running" ? [] : createBadge(task.state),
    task.stallCause ? createElement("span", { class: "note" }, task.stallCause) : [],
  ].flat();
}

function renderTime({ time }) {
  const segments = Object.keys(ACTIVITY_LABELS).map((name) => ({ name, permille: time[name] }));
  const description = segments
    .filter(({ permille }) => permille >= MIN_NAMED_PERMILLE)
    .sort((a, b) => b.permille - a.permille)
    .map(({ name, permille }) => `${ACTIVITY_LABELS[name]} ${formatPermille(permille)}`)
    .join(", ");
  return [createBar(segments), createElement("span", { class: "note" }, description)];
}

function createNumberColumn(title, getValue, format) {
  return { title, getValue, isNumeric: true, render: (row) => format(getValue(row)) };
}

const taskTable = new SortableTable(getElement("tasks"), {
  sortIndex: 2,
  columns: [
    { title: "Task", getValue: (task) => task.name, render: renderName, className: "wide" },
    { title: "Node", getValue: (task) => task.node },
    {
      title: "Lag",
      isNumeric: true,
      // A task that does not run reports no lag, but is the furthest behind.
      getValue: (task) => (task.state === "running" ? task.lagMillis : Number.MAX_SAFE_INTEGER),
      render: (task) => (task.state === "running" ? formatDuration(task.lagMillis) : "–"),
    },
    createNumberColumn("Records/s", (task) => task.recordsPerSecond, formatRate),
    createNumberColumn("Backlog", getBacklogBytes, formatBytes),
    createNumberColumn("State", (task) => task.stateBytes, formatBytes),
    {
      title: "Time",
      isNumeric: true,
      getValue: ({ time }) => -(time.idle + time.backpressure),
      render: renderTime,
      className: "time wide",
    },
  ],
});

const keyTable = new SortableTable(getElement("keys"), {
  sortIndex: 3,
  emptyText: "No key has 5% of its task's latest records.",
  columns: [
    {
      title: "Key",
      getValue: (row) => row.key,
      render: (row) => createElement("code", {}, row.key),
      className: "wide",
    },
    { title: "Task", getValue: (row) => row.task.name },
    createNumberColumn("Share", (row) => 10 * row.percent, formatPermille),
    createNumberColumn(
      "Records/s",
      (row) => (row.task.recordsPerSecond * row.percent) / 100,
      formatRate,
    ),
  ],
});

getElement("legend").append(
  ...Object.entries(ACTIVITY_LABELS).map(([name, label]) =>
    createElement("li", {}, createElement("span", { class: `activity-${name}` }), label),
  ),
);

export function renderTasks(job) {
  taskTable.setRows(job.tasks);
  keyTable.setRows(job.tasks.flatMap((task) => task.hotKeys.map((key) => ({ ...key, task }))));
}
