// Signs in, polls the status and renders it.

import * as api from "./api.js";
import { renderCluster } from "./cluster.js";
import { createAlert, createElement, getElement, updateChildren } from "./elements.js";
import { formatTime } from "./format.js";
import { loadMissingHistory, recordStatus } from "./history.js";
import { renderJobs } from "./job.js";

const POLL_INTERVAL_MILLIS = 2000;

/** Each poll asks every node, so a large cluster is polled less often. */
const POLL_MILLIS_PER_NODE = 5;

const MAX_LINK_COUNT = 5;

let status;

function renderStatus() {
  if (status) {
    getElement("content").hidden = false;
    renderCluster(status);
    renderJobs(status);
  }
}

function createLink(url, text) {
  return createElement("a", { href: url }, text);
}

function renderConnection() {
  const url = api.findFallbackUrl();
  getElement("content").classList.remove("stale");
  updateChildren(
    getElement("connection"),
    url
      ? createAlert("warning", "The node that served this page failed or was cut off", [
          `The page continues from ${status.reportingNode}. To reload it, use `,
          createLink(url, url),
          ".",
        ])
      : [],
  );
}

function renderFailure(error) {
  const links = api
    .listOtherNodes()
    .slice(0, MAX_LINK_COUNT)
    .flatMap((node) => [" ", createLink(node.httpUrl, node.id)]);
  const paragraphs = [
    error instanceof api.ReplyError ? error.message : "No node answers this browser.",
    status ? `The figures below are from ${formatTime(status.timeMillis)}.` : "",
    links.length > 0
      ? ["If another node runs, open it, and accept its certificate if asked:", ...links]
      : "",
  ];
  getElement("content").classList.add("stale");
  updateChildren(getElement("summary"));
  updateChildren(
    getElement("connection"),
    createAlert("error", "Cannot update the status", ...paragraphs.filter(Boolean)),
  );
}

function showLogin() {
  getElement("login").hidden = false;
  getElement("logout").hidden = true;
  getElement("token").focus();
}

/** The reload discards everything that the token has shown. */
function signOut() {
  api.removeToken();
  location.reload();
}

async function updateStatus() {
  status = await api.fetchStatus();
  recordStatus(status);
  renderConnection();
  renderStatus();
  loadMissingHistory().then((isLoaded) => isLoaded && renderStatus());
}

async function pollStatus() {
  getElement("login").hidden = true;
  getElement("logout").hidden = false;
  try {
    if (!document.hidden || !status) {
      await updateStatus();
    }
  } catch (error) {
    if (error.isRefusal) {
      return status ? signOut() : refuseToken(error);
    }
    renderFailure(error);
  }
  const nodeCount = status?.nodes.length ?? 0;
  setTimeout(pollStatus, Math.max(POLL_INTERVAL_MILLIS, nodeCount * POLL_MILLIS_PER_NODE));
}

function refuseToken(error) {
  api.removeToken();
  updateChildren(
    getElement("connection"),
    createAlert("error", "The cluster refused this token", error.message),
  );
  showLogin();
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  api.setToken(getElement("token").value.trim());
  event.target.reset();
  pollStatus();
});
getElement("logout").addEventListener("click", signOut);
addEventListener("hashchange", renderStatus);
// A plot is a bitmap, which a change of the style sheet's colors does not repaint.
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", renderStatus);

if (api.hasToken()) {
  pollStatus();
} else {
  showLogin();
}
