// The list of jobs, and the selected job: its verdict, tables, sink records and graph.

import { fetchJson } from "./api.js";
import { createBadge, createElement, createNote, getElement, updateChildren } from "./elements.js";
import { formatDuration, formatRate, formatTime } from "./format.js";
import { drawGraph } from "./graph.js";
import { renderStages } from "./stages.js";
import { renderTasks } from "./tasks.js";

const NOTICEABLE_LAG_MILLIS = 2000;
const CAUSE_TITLES = {
  compute: "is limited by CPU",
  blocked: "blocks in job code",
  state: "waits for state",
  call: "waits for a service",
  commit: "waits for commits",
  collector: "is paused by garbage collection",
  marks: "waits for event-time marks",
  network: "waits for the network",
};

let defaultJobName;
let sinkListKey = "";
let recordRequestCount = 0;

function describeBottleneck({ stage, cause, description, remedy }) {
  return {
    state: "limited",
    label: "bottleneck",
    title: `Bottleneck: stage “${stage}” ${CAUSE_TITLES[cause]}`,
    details: [`${description}.`, [createElement("strong", {}, "What to do: "), `${remedy}.`]],
  };
}

/** Returns the job's condition as a CSS class, a short label, a title and paragraphs. */
function createVerdict(job, status) {
  if (status.missingServerCount > 0) {
    const title = "No progress without a majority of the servers";
    return { state: "stalled", label: "stalled", title, details: [] };
  }
  if (job.bottleneck) {
    return describeBottleneck(job.bottleneck);
  }
  if (job.stallCause) {
    return { state: "stalled", label: "stalled", title: "Stalled", details: [job.stallCause] };
  }
  if (job.state !== "running") {
    return { state: "inactive", label: job.state, title: `The job is ${job.state}`, details: [] };
  }
  const lagMillis = Math.max(0, ...job.tasks.map((task) => task.lagMillis));
  const rate = job.stages
    .filter((stage) => stage.kind === "source")
    .reduce((sum, stage) => sum + stage.totals.recordsPerSecond, 0);
  const details = [
    `${formatRate(rate)} records/s arrive. The lag is ${formatDuration(lagMillis)}.`,
  ];
  return lagMillis > NOTICEABLE_LAG_MILLIS
    ? {
        state: "waiting",
        label: "waiting",
        title: "Records wait, but no task is at its limit",
        details,
      }
    : { state: "running", label: "running", title: rate > 0 ? "Keeping up" : "Idle", details };
}

function renderVerdict(job, verdict) {
  const producers = job.laggingProducers.map(
    ({ producer, source, lagMillis, cause }) =>
      `Producer “${producer}” of ${source} is ${formatDuration(lagMillis)} behind: ${cause}.`,
  );
  const consumers = job.consumers
    .filter(({ heldRecordCount }) => heldRecordCount !== 0)
    .map(
      ({ sink, job: name, heldRecordCount }) =>
        `Sink “${sink}” keeps ${heldRecordCount ?? "the"} records that job “${name}” has yet to read.`,
    );
  const marks = (verdict.state === "waiting" ? job.eventTimeProgress : []).map(
    ({ stage, producer }) =>
      `The event time of ${stage} follows its slowest producer, “${producer}”.`,
  );
  getElement("verdict").className = verdict.state;
  updateChildren(getElement("verdict-title"), verdict.title);
  updateChildren(
    getElement("verdict-details"),
    verdict.details.map((paragraph) => createElement("p", {}, paragraph)),
    [...job.warnings, ...marks, ...producers, ...consumers].map((text) => createNote(text)),
  );
}

function renderJobList(status, selectedJob) {
  const list = getElement("job-list");
  const focusedUrl = list.contains(document.activeElement) && document.activeElement.href;
  const links = status.jobs.map((job) => {
    const { state, label } = createVerdict(job, status);
    return createElement(
      "a",
      { href: `#${encodeURIComponent(job.name)}`, "aria-current": job === selectedJob },
      job.name,
      createBadge(state, label),
    );
  });
  updateChildren(list, links);
  [...list.children].find((link) => link.href === focusedUrl)?.focus();
}

function createRecordList(records) {
  const items = records.map(({ partition, offset, text, truncated }) =>
    createElement(
      "li",
      {},
      createElement("span", { class: "note" }, `${partition}:${offset}`),
      createElement("code", {}, truncated ? `${text}…` : text),
    ),
  );
  return createElement("ol", { tabindex: 0, "aria-label": "Records" }, items);
}

async function loadRecords(jobName, sinkName) {
  const requestNumber = ++recordRequestCount;
  const [job, sink] = [jobName, sinkName].map(encodeURIComponent);
  updateChildren(getElement("records"), createNote(`Reading ${sinkName}…`));
  const content = await fetchJson(`v1/jobs/${job}/sinks/${sink}/latest`).then(
    ({ records }) =>
      records.length === 0
        ? createNote(`Sink ${sinkName} has no records.`)
        : [
            createNote(`Sink ${sinkName} at ${formatTime(Date.now())}, by partition:offset.`),
            createRecordList(records),
          ],
    (error) => createNote(`Cannot read ${sinkName}: ${error.message}`),
  );
  if (requestNumber === recordRequestCount) {
    updateChildren(getElement("records"), content);
  }
}

function renderSinks(job) {
  const names = job.stages.filter((stage) => stage.kind === "sink").map((stage) => stage.name);
  const key = JSON.stringify([job.name, names]);
  if (key === sinkListKey) {
    return;
  }
  sinkListKey = key;
  recordRequestCount++;
  const buttons = names.map((name) => {
    const button = createElement("button", {}, name);
    button.addEventListener("click", () => loadRecords(job.name, name));
    return button;
  });
  getElement("sinks").replaceChildren(...buttons);
  updateChildren(getElement("records"), createNote("Choose a sink to read its latest records."));
}

/** Without a choice in the address, the page stays with the first job that had a problem. */
function selectJob(jobs) {
  const job =
    jobs.find(({ name }) => location.hash === `#${encodeURIComponent(name)}`) ??
    jobs.find(({ name }) => name === defaultJobName) ??
    jobs.find(({ bottleneck, stallCause }) => bottleneck || stallCause) ??
    jobs[0];
  defaultJobName = job?.name;
  return job;
}

export function renderJobs(status) {
  const job = selectJob(status.jobs);
  renderJobList(status, job);
  getElement("no-jobs").hidden = Boolean(job);
  getElement("job").hidden = !job;
  if (job) {
    renderVerdict(job, createVerdict(job, status));
    renderStages(job, status.timeMillis);
    renderTasks(job);
    renderSinks(job);
    updateChildren(getElement("graph"), drawGraph(job));
  }
}
