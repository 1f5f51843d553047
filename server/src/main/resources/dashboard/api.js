// Calls the cluster's HTTP API: at the node that served the page, and at another once that fails.

const REQUEST_TIMEOUT_MILLIS = 10000;
const STATUS_TIMEOUT_MILLIS = 6000;
const ALTERNATIVE_COUNT = 3;
const TOKEN_KEY = "gtflow.token";
const HOME_URL = new URL(".", location.href).href;

/** An error reply, as opposed to a node that does not answer. */
export class ReplyError extends Error {
  constructor(status, message) {
    super(message);
    this.isRefusal = status === 401 || status === 403;
  }
}

let baseUrl = HOME_URL;
let knownNodes = [];

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** Keeps the token in this tab's session storage. */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function removeToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/** Returns the address in use if it is not the one that served the page. */
export function findFallbackUrl() {
  return baseUrl === HOME_URL ? undefined : baseUrl;
}

/** Lists the nodes of the last status that may be running, other than the one that reported it. */
export function listOtherNodes() {
  return knownNodes;
}

async function fetchFrom(url, path, timeoutMillis) {
  const response = await fetch(new URL(path, url), {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(timeoutMillis),
  });
  const body = await response.json();
  if (!response.ok) {
    throw new ReplyError(response.status, body.message);
  }
  return body;
}

export function fetchJson(path) {
  return fetchFrom(baseUrl, path, REQUEST_TIMEOUT_MILLIS);
}

async function fetchStatusFrom(url) {
  return { url, status: await fetchFrom(url, "v1/status", STATUS_TIMEOUT_MILLIS) };
}

/** Resolves with the first reply of a node that has a controller, or else with any reply. */
function fetchAlternativeStatus() {
  const start = Math.floor(Math.random() * knownNodes.length);
  const replies = [...knownNodes.slice(start), ...knownNodes.slice(0, start)]
    .slice(0, ALTERNATIVE_COUNT)
    .map((node) => fetchStatusFrom(node.httpUrl));
  const requireController = (reply) => (reply.status.connected ? reply : Promise.reject());
  return Promise.any(replies.map((reply) => reply.then(requireController))).catch(() =>
    Promise.any(replies),
  );
}

function adoptReply({ url, status }) {
  baseUrl = url;
  // A node that has just started knows no other.
  if (status.nodes.length > 0) {
    knownNodes = status.nodes.filter(
      (node) =>
        node.id !== status.reportingNode &&
        (["up", "draining"].includes(node.state) || !status.connected) &&
        /^https?:\/\//.test(node.httpUrl),
    );
  }
  return status;
}

/** Throws the present node's failure if no other node answers either. */
export async function fetchStatus() {
  let reply;
  try {
    reply = await fetchStatusFrom(baseUrl);
  } catch (error) {
    if (error.isRefusal) {
      throw error;
    }
    return adoptReply(await fetchAlternativeStatus().catch(() => Promise.reject(error)));
  }
  if (!reply.status.connected) {
    // This node may be the only one that is cut off. The next poll uses the result.
    fetchAlternativeStatus().then(
      (other) => other.status.connected && adoptReply(other),
      () => {},
    );
  }
  return adoptReply(reply);
}
