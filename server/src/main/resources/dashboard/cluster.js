// The cluster's part of the page: its summary, warnings, nodes and failovers.

import { createAlert, createBadge, createElement, getElement, updateChildren } from "./elements.js";
import { formatBytes, formatDuration, formatList, formatQuantity } from "./format.js";
import { SortableTable } from "./table.js";

const RECENT_FAILURE_MILLIS = 15 * 60 * 1000;
const MAX_WARNING_COUNT = 5;
const MIN_GRID_NODE_COUNT = 9;

function isUp(node) {
  return ["up", "draining"].includes(node.state);
}

const nodeTable = new SortableTable(getElement("nodes"), {
  sortIndex: 1,
  columns: [
    {
      title: "Node",
      getValue: (node) => node.id,
      render: (node) => [
        createElement("span", { class: "name" }, node.id),
        createElement("span", { class: "note" }, describeNode(node)),
      ],
      className: "wide",
    },
    {
      title: "State",
      getValue: (node) => `${Number(isUp(node))} ${node.state} ${node.id}`,
      render: (node) => createBadge(node.state),
    },
    { title: "Tasks", getValue: (node) => node.taskCount, isNumeric: true },
    {
      title: "Disk free",
      getValue: (node) => node.disk.freeBytes,
      render: ({ disk }) => (disk.totalBytes > 0 ? formatBytes(disk.freeBytes) : "–"),
      isNumeric: true,
    },
  ],
});

const failoverTable = new SortableTable(getElement("failovers"), {
  sortIndex: 0,
  emptyText: "None.",
  columns: [
    {
      title: "Time",
      getValue: (failover) => failover.timeMillis,
      render: (failover) => new Date(failover.timeMillis).toLocaleString(),
      isNumeric: true,
      className: "",
    },
    { title: "Node", getValue: (failover) => failover.node },
    { title: "Tasks", getValue: (failover) => failover.taskCount, isNumeric: true },
    { title: "Cause", getValue: (failover) => failover.cause, className: "wide" },
  ],
});

const movedTaskTable = new SortableTable(getElement("moved-tasks"), {
  sortIndex: 3,
  columns: [
    { title: "Moved task", getValue: (task) => `${task.job}: ${task.task}`, className: "wide" },
    { title: "From", getValue: (task) => task.previousNode },
    { title: "Now on", getValue: (task) => task.node },
    {
      title: "State",
      getValue: (task) => `${Number(task.state === "running")} ${task.state}`,
      render: (task) => createBadge(task.state),
    },
  ],
});

function describeNode(node) {
  const role = node.controller ? `${node.role}, controller` : node.role;
  return [role, node.machine === node.id ? "" : node.machine, node.zone]
    .filter(Boolean)
    .join(" · ");
}

function describeTolerance({ tolerance, missingServerCount }) {
  if (missingServerCount > 0) {
    return "no majority";
  }
  return tolerance.present > 0
    ? `${formatQuantity(tolerance.present, "more machine")} may fail`
    : "no more machine may fail";
}

function renderSummary(status) {
  const upCount = status.nodes.filter(isUp).length;
  const { present, configured } = status.tolerance;
  updateChildren(
    getElement("summary"),
    createBadge(
      upCount === status.nodes.length ? "up" : "waiting",
      `${upCount.toLocaleString("en")} of ${formatQuantity(status.nodes.length, "node")} up`,
    ),
    createBadge(
      present <= 0 ? "down" : present < configured ? "waiting" : "up",
      describeTolerance(status),
    ),
    createElement("span", { class: "note" }, `as seen by ${status.reportingNode}`),
  );
}

function createMajorityAlert(status) {
  const servers = status.nodes.filter((node) => node.role === "server");
  const silentIds = servers.filter((node) => !isUp(node)).map((node) => node.id);
  // A node that has just started knows no server.
  if (status.missingServerCount === 0 || silentIds.length === 0) {
    return createAlert(
      "error",
      `Node ${status.reportingNode} has no contact with a controller`,
      "An election takes a few seconds. If this lasts, check the servers' logs and the network " +
        "between them. The figures below may be stale.",
    );
  }
  return createAlert(
    "error",
    "No majority: nothing can progress",
    `Only ${servers.length - silentIds.length} of ${formatQuantity(servers.length, "server")} ` +
      `can be reached from ${status.reportingNode}. Without a majority, checkpoints cannot be ` +
      "stored and tasks cannot move. Producers keep their unacknowledged input.",
    [
      createElement("strong", {}, "What to do: "),
      `Start or reconnect ${formatList(silentIds)}, with their disks. A majority needs ` +
        `${status.missingServerCount} of them, and each task's row names the servers that it waits ` +
        "for. Jobs then continue by themselves. If the disks are lost for good, restore a backup in " +
        "a new cluster, or read the sinks with ",
      createElement("code", {}, "gtflow salvage"),
      ".",
    ],
  );
}

function createFailureAlert(status, failovers, movedTasks) {
  const ageMillis = Math.max(0, status.timeMillis - failovers.at(-1).timeMillis);
  const nodeIds = [...new Set(failovers.map((failover) => failover.node))];
  const runningTasks = movedTasks.filter((task) => task.state === "running");
  const moves = runningTasks.map((task) => `${task.task} of ${task.job} on ${task.node}`);
  const waitingCount = movedTasks.length - runningTasks.length;
  const sentences = [
    moves.length > 0 ? `Running again: ${formatList(moves, 4)}.` : "",
    waitingCount > 0 ? `Not running yet: ${formatQuantity(waitingCount, "task")}.` : "",
    `Now ${describeTolerance(status)}, of ${status.tolerance.configured} by design.`,
  ];
  return createAlert(
    "warning",
    `Failover of ${formatList(nodeIds, 4)}, ${formatDuration(ageMillis)} ago`,
    sentences.filter(Boolean).join(" "),
  );
}

function renderFailovers(status, hasMajority) {
  const recent = status.failovers.filter(
    (failover) => status.timeMillis - failover.timeMillis < RECENT_FAILURE_MILLIS,
  );
  // A task that moved twice is listed with its last failover.
  const movedTasks = new Map(
    recent.flatMap((failover) =>
      failover.tasks.map((task) => [
        JSON.stringify([task.job, task.task]),
        { ...task, previousNode: failover.node },
      ]),
    ),
  );
  failoverTable.setRows(status.failovers);
  movedTaskTable.setRows([...movedTasks.values()]);
  updateChildren(
    getElement("recent-failure"),
    hasMajority && recent.length > 0
      ? createFailureAlert(status, recent, [...movedTasks.values()])
      : [],
  );
}

function renderWarnings({ warnings }) {
  const omittedCount = warnings.length - MAX_WARNING_COUNT;
  const lines = warnings.slice(0, MAX_WARNING_COUNT);
  if (omittedCount > 0) {
    lines.push(`"gtflow status" lists ${omittedCount} more.`);
  }
  updateChildren(
    getElement("warnings"),
    lines.length > 0
      ? createAlert("warning", formatQuantity(warnings.length, "warning"), ...lines)
      : [],
  );
}

function renderNodes({ nodes, jobs }) {
  const tasksByNode = Map.groupBy(
    jobs.flatMap((job) => job.tasks),
    (task) => task.node,
  );
  nodeTable.setRows(
    nodes.map((node) => ({ ...node, taskCount: tasksByNode.get(node.id)?.length ?? 0 })),
  );
  const cells = (nodes.length < MIN_GRID_NODE_COUNT ? [] : nodes).map((node) =>
    createElement("span", { class: node.state, title: `${node.id}: ${node.state}` }),
  );
  updateChildren(getElement("node-grid"), cells);
}

export function renderCluster(status) {
  const hasMajority = status.connected && status.missingServerCount === 0;
  renderSummary(status);
  updateChildren(getElement("majority"), hasMajority ? [] : createMajorityAlert(status));
  renderFailovers(status, hasMajority);
  renderWarnings(status);
  renderNodes(status);
}
