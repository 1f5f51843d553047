// Keeps the last 15 minutes of each stage: the nodes' own history, continued by each status.

import { fetchJson } from "./api.js";

export const RETENTION_MILLIS = 15 * 60 * 1000;

/** Points that are further apart have a gap between them. */
export const MAX_STEP_MILLIS = 20000;

const NODE_INTERVAL_MILLIS = 5000;

let pointsByStage = new Map();
let statusMillis = 0;
let isLoadNeeded = true;

function createKey(jobName, stageName) {
  return JSON.stringify([jobName, stageName]);
}

export function getPoints(jobName, stageName) {
  return pointsByStage.get(createKey(jobName, stageName)) ?? [];
}

/** Also forgets the stages that no longer exist. */
export function recordStatus({ jobs, timeMillis }) {
  isLoadNeeded ||= timeMillis - statusMillis > MAX_STEP_MILLIS;
  statusMillis = timeMillis;
  const isRetained = (point) =>
    point.timeMillis >= timeMillis - RETENTION_MILLIS && point.timeMillis < timeMillis;
  pointsByStage = new Map(
    jobs.flatMap((job) =>
      job.stages.map(({ name, partitionCount, totals }) => [
        createKey(job.name, name),
        [...getPoints(job.name, name).filter(isRetained), { timeMillis, partitionCount, totals }],
      ]),
    ),
  );
}

/** Fills the times at which the page was not polling, and returns whether it loaded anything. */
export async function loadMissingHistory() {
  if (!isLoadNeeded) {
    return false;
  }
  isLoadNeeded = false;
  try {
    (await fetchJson("v1/status/history")).stages.forEach(mergeStage);
  } catch {
    isLoadNeeded = true;
  }
  return !isLoadNeeded;
}

/** The page's own points take precedence, since they include nodes that have failed since. */
function mergeStage({ job, stage, points }) {
  const known = pointsByStage.get(createKey(job, stage));
  if (known) {
    const getSlot = (point) => Math.round(point.timeMillis / NODE_INTERVAL_MILLIS);
    const knownSlots = new Set(known.map(getSlot));
    known.push(...points.filter((point) => !knownSlots.has(getSlot(point))));
    known.sort((a, b) => a.timeMillis - b.timeMillis);
  }
}
