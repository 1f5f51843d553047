// Polls /v1/status and renders it. The token stays in this tab's session storage.

import { createElement, createTable, formatCount } from "./elements.js";
import { drawGraph, getColorClass } from "./graph.js";

const POLL_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 10000;
const MAX_TASK_ROWS = 16;
const TOKEN_KEY = "gtflow.token";
const LEGEND =
  "Stages of one color are fused into one task. Thick edges cross the network; dashed edges are " +
  "at-least-once. Hover over an edge to see what it pays for.";

let previousCounts = new Map();

function getElement(id) {
  return document.getElementById(id);
}

/** Sets each task's input rate from the previous status. Counts restart with the epoch. */
function computeRates(status) {
  const counts = new Map();
  for (const job of status.jobs) {
    for (const task of job.tasks) {
      const key = [job.name, task.group, task.partition, task.epoch, task.state].join("/");
      const sample = { count: task.processedRecordCount, seconds: status.timeMillis / 1000 };
      const previous = previousCounts.get(key) ?? sample;
      const seconds = sample.seconds - previous.seconds;
      task.rate = seconds > 0 ? Math.max(0, sample.count - previous.count) / seconds : 0;
      counts.set(key, sample);
    }
  }
  previousCounts = counts;
}

function summarizeGroups(tasks) {
  const groups = new Map();
  for (const task of tasks) {
    const { rate, stallCause } = groups.get(task.group) ?? { rate: 0 };
    const name = task.name.slice(0, task.name.lastIndexOf("["));
    groups.set(task.group, {
      name,
      rate: rate + task.rate,
      stallCause: stallCause ?? task.stallCause,
    });
  }
  return groups;
}

function createBadge(state, text = state) {
  return createElement("span", { class: `badge ${state}` }, text);
}

function createWarning(text) {
  return createElement("p", { class: "warning" }, text);
}

function renderGroup([id, group]) {
  return createElement(
    "div",
    { class: `group ${getColorClass(id)}` },
    createElement("strong", {}, formatCount(group.rate)),
    `records/s into ${group.name}`,
  );
}

function renderTasks(job, groups) {
  const stalledFirst = [...job.tasks].sort((a, b) => Number(!a.stallCause) - Number(!b.stallCause));
  const rows = stalledFirst
    .slice(0, MAX_TASK_ROWS)
    .map((task) => [
      createElement("span", { title: task.stages.join(", ") }, task.name),
      task.node,
      task.epoch,
      createElement(
        "span",
        { title: task.stallCause ?? "" },
        createBadge(task.stallCause && task.state === "running" ? "stalled" : task.state),
      ),
      formatCount(task.rate),
      `${Math.round((task.queuedInputBytes + task.retainedOutputBytes) / 1024)} KiB`,
      `${task.lagMillis} ms`,
    ]);
  const omittedCount = job.tasks.length - rows.length;
  return createElement(
    "div",
    { class: "scroll" },
    createElement("div", { class: "groups" }, [...groups].map(renderGroup)),
    createTable(["Task", "Node", "Epoch", "State", "Records/s", "Backlog", "Lag"], rows),
    omittedCount > 0
      ? createElement("p", { class: "note" }, `"gtflow status" lists ${omittedCount} more.`)
      : [],
  );
}

function renderJob(job) {
  const groups = summarizeGroups(job.tasks);
  const graph = drawGraph(job, groups);
  return createElement(
    "section",
    {},
    createElement("h2", {}, `Job ${job.name} `, createBadge(job.state)),
    job.stallCause ? createWarning(`Stalled by ${job.stallCause}`) : [],
    createElement(
      "div",
      { class: "columns" },
      createElement("div", {}, graph, createElement("p", { class: "note" }, LEGEND)),
      renderTasks(job, groups),
    ),
  );
}

function renderMachines(nodes) {
  return [...Map.groupBy(nodes, (node) => node.machine)].map(([machine, members]) =>
    createElement(
      "div",
      { class: "machine" },
      createElement("h3", {}, machine),
      members.map((node) =>
        createBadge(node.state, `${node.id} · ${node.controller ? "controller" : node.state}`),
      ),
    ),
  );
}

function renderFailovers(failovers) {
  const rows = failovers
    .toReversed()
    .map((failover) => [
      new Date(failover.timeMillis).toLocaleString(),
      failover.node,
      failover.taskCount,
      failover.cause,
    ]);
  return rows.length > 0 ? createTable(["Time", "Node", "Tasks", "Cause"], rows) : "None.";
}

function renderStatus(status) {
  computeRates(status);
  const upCount = status.nodes.filter((node) => ["up", "draining"].includes(node.state)).length;
  getElement("summary").textContent =
    `${upCount} of ${status.nodes.length} nodes up · machines that may fail now: ` +
    `${Math.max(0, status.tolerance.present)} · as seen by ${status.reportingNode}`;
  getElement("warnings").replaceChildren(...status.warnings.map(createWarning));
  const noJobs = createElement("section", {}, 'No jobs. Start one with "gtflow deploy".');
  getElement("jobs").replaceChildren(
    ...(status.jobs.length > 0 ? status.jobs.map(renderJob) : [noJobs]),
  );
  getElement("machines").replaceChildren(...renderMachines(status.nodes));
  getElement("failovers").replaceChildren(renderFailovers(status.failovers));
}

async function fetchStatus(token) {
  const response = await fetch("v1/status", {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  const body = await response.json();
  if (response.status === 401 || response.status === 403) {
    sessionStorage.removeItem(TOKEN_KEY);
    throw new Error("this is not the cluster's read or administration token");
  }
  if (!response.ok) {
    throw new Error(body.message);
  }
  return body;
}

async function refreshPage() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (token) {
    try {
      renderStatus(await fetchStatus(token));
    } catch (error) {
      getElement("warnings").replaceChildren(
        createWarning(`Cannot update the status: ${error.message}`),
      );
    }
  }
  const hasToken = Boolean(sessionStorage.getItem(TOKEN_KEY));
  getElement("login").hidden = hasToken;
  getElement("content").hidden = !hasToken;
  if (hasToken) {
    setTimeout(refreshPage, POLL_INTERVAL_MILLIS);
  }
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  event.target.reset();
  // A second attempt must not overlap this one, whose refusal would discard the new token.
  event.target.hidden = true;
  refreshPage();
});
refreshPage();
