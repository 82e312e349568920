// Polls this gateway and shows the cluster's status. The token travels only in the Authorization header.

import { drawChart } from "./charts.js";
import { createElement, formatCount, formatDuration, formatTime, getElement } from "./format.js";
import { ShardGrid } from "./shards.js";
import { showWave } from "./wave.js";

const TOKEN_KEY = "expunge-token";
const REQUEST_TIMEOUT_SECONDS = 4;
// Longer than a takeover, so that a change of leader is not shown as an outage.
const LEADER_TIMEOUT_SECONDS = 5;
// The leader encodes every shard for each poll, so a larger cluster is polled less often.
const SHARDS_PER_POLL_SECOND = 1024;
const HISTORY_SECONDS = 3600;
const MIN_PERIOD_SECONDS = 30;
const HIDDEN_POLL_SECONDS = 5;
const SEVERITY_CLASS_NAMES = { down: "failed", degraded: "degraded", notice: "pending" };
const TOKEN_MESSAGES = {
  401: "That is not a valid token for this cluster. Check that you copied all of it, and from this cluster's file.",
  403: "That token belongs to this cluster, but cannot view its status. Enter monitor_token instead.",
};

class ReplyError extends Error {
  constructor(statusCode, body) {
    super(body?.error ?? `HTTP status ${statusCode}`);
    Object.assign(this, { statusCode, body });
  }
}

const grid = new ShardGrid();
let lastStatus = null;
let lastStatusTime = 0;
let isRefreshing = false;
let activity = { unix_time: 0, samples: [] };

// `waitSeconds` is how long the route may block.
async function fetchJson(path, token, waitSeconds = 0) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(1000 * (REQUEST_TIMEOUT_SECONDS + waitSeconds)),
  });
  if (response.ok) return response.json();
  // A proxy's error page is not JSON.
  throw new ReplyError(response.status, await response.json().catch(() => null));
}

// The verdict is the server's. A healthy cluster's label also says what it is doing.
function getStateLabel(status) {
  if (status.health === "down") return ["Down", "failed"];
  if (status.health === "degraded") return ["Degraded", "degraded"];
  if (status.problems.some((problem) => problem.code === "no_records")) return ["Empty", "empty"];
  return status.is_settled ? ["Settled", "voting"] : ["Training", "retraining"];
}

function showState(label, className, problems, warnings) {
  const state = getElement("state");
  if (state.textContent !== label) Object.assign(state, { textContent: label, className });
  document.title = label ? `${label} · Expunge` : "Expunge status";
  const otherWarnings = warnings.filter((text) => !problems.some((problem) => problem.message === text));
  const items = [
    ...problems.map((problem) => createElement("li", problem.message, SEVERITY_CLASS_NAMES[problem.severity])),
    ...otherWarnings.map((text) => createElement("li", text, "pending")),
  ];
  // Replacing equal items would clear the text that the user is selecting.
  const list = getElement("warnings");
  if (list.textContent !== items.map((item) => item.textContent).join("")) list.replaceChildren(...items);
}

function showFailure(error) {
  document.body.classList.add("stale");
  const warnings = lastStatus ? [`The values below are from ${formatTime(lastStatusTime)} UTC.`] : [];
  if (error.body?.problems) {
    const hasNoLeader = error.body.problems.some((problem) => problem.code === "no_leader");
    return showState(...(hasNoLeader ? ["No leader", "failed"] : getStateLabel(error.body)), error.body.problems, warnings);
  }
  const reason = error.name === "TimeoutError" ? "the request timed out" : error.message;
  const message = `This gateway does not answer (${reason}). Open another node's page.`;
  showState("No gateway", "failed", [{ message, severity: "down" }], warnings);
}

// One erasure is one request, which can name thousands of ids.
function describeQueue(status) {
  const waveIdCount = status.wave ? status.wave.id_count - status.wave.acknowledged_id_count : 0;
  const requests = formatCount(status.queued_erasures);
  return status.queued_erasures && waveIdCount ? `${requests} (${formatCount(waveIdCount)} wave ids)` : requests;
}

// The leader learns a batch's record count from the jobs that read it, since a record may replace an earlier one.
function describeRecords(status) {
  const records = `${formatCount(status.record_count)} records`;
  if (!status.unfolded_batches) return records;
  // A build's copies are batches too.
  const scope = status.ensembles?.length > 1 ? ` in ${status.is_settled ? "another" : "some"} ensemble` : "";
  return `${records}, and ${formatCount(status.unfolded_batches)} batch(es) that await training${scope}`;
}

function showErasures(status) {
  const [oldest, deadline] = [status.oldest_queued_seconds, status.deadline_seconds];
  const remainder = oldest > deadline ? `${formatDuration(oldest - deadline)} past` : `${formatDuration(deadline - oldest)} before`;
  const blockingText = status.purge_blocking_nodes.length ? ` Purging waits for ${status.purge_blocking_nodes.join(", ")}.` : "";
  getElement("queued").textContent = describeQueue(status);
  getElement("oldest").textContent = status.queued_erasures ? formatDuration(oldest) : "none";
  getElement("deadline").value = oldest / deadline;
  getElement("deadline-text").textContent = status.queued_erasures
    ? `Queued requests: ${describeQueue(status)}. The oldest is ${remainder} its deadline of ${formatDuration(deadline)}.`
    : `None queued. The deadline is ${formatDuration(deadline)}.`;
  getElement("purge-text").textContent = status.unpurged_erasures
    ? `${formatCount(status.unpurged_erasures)} not yet purged, the oldest for ${formatDuration(status.oldest_unpurged_seconds)}.${blockingText}`
    : "All are purged.";
}

function createNodeRow(node, leaderName) {
  const row = createElement("tr");
  const createCell = (text, isFaulty) => createElement("td", text, isFaulty ? "down" : "");
  row.append(createCell(node.name === leaderName ? `${node.name} (leader)` : node.name));
  if (node.is_store_up && !node.has_reported) {
    row.append(Object.assign(createCell("not yet reported to the new leader"), { colSpan: 5 }));
    return row;
  }
  row.append(
    createCell(node.is_store_up ? "up" : "DOWN", !node.is_store_up),
    createCell(node.trainer_count, node.missing_trainer_count),
    createCell(node.predictor_count, node.missing_predictor_count),
    createCell(formatCount(node.missing_copy_count), node.missing_copy_count),
    createCell(node.is_store_up ? `${(node.free_bytes / 1024 ** 3).toFixed(1)} GiB` : "-", node.is_disk_full),
  );
  return row;
}

function createWorkerRow(worker) {
  const row = createElement("tr");
  const trainers = `${formatCount(worker.trainer_count)} (${formatCount(worker.busy_trainer_count)} busy)`;
  row.append(...[worker.name, "-", trainers, worker.predictor_count, "-", "-"].map((value) => createElement("td", value)));
  return row;
}

function createEnsembleRow(ensemble) {
  const row = createElement("tr");
  const progress = ensemble.state === "building" ? ` (${Math.floor(100 * ensemble.build_progress)}%)` : "";
  const voters = `${formatCount(ensemble.voting_shards)} of ${formatCount(ensemble.total_shards)}`;
  const model = ensemble.specification.model.name;
  const values = [ensemble.name, ensemble.state + progress, model, voters, formatCount(ensemble.record_count)];
  row.append(...values.map((value) => createElement("td", value)));
  return row;
}

function showStatus(status) {
  showState(...getStateLabel(status), status.problems, status.warnings);
  getElement("summary").textContent =
    `Version ${status.version} · ${describeRecords(status)} · leader ${status.leader_node}`;
  getElement("voters").textContent = `${formatCount(status.voting_shards)} of ${formatCount(status.total_shards)}`;
  getElement("prediction-rate").textContent = formatCount(status.predictions_per_second);
  const nodeRows = status.nodes.map((node) => createNodeRow(node, status.leader_node));
  getElement("nodes").replaceChildren(...nodeRows, ...(status.workers ?? []).map(createWorkerRow));
  const ensembles = status.ensembles ?? [];
  getElement("ensemble-section").hidden = ensembles.every((ensemble) => ensemble.id === 0);
  getElement("ensembles").replaceChildren(...ensembles.map(createEnsembleRow));
  showErasures(status);
  showWave(status, lastStatusTime);
  grid.showShards(status.shards);
}

function drawCharts() {
  if (!lastStatus) return;
  const endTime = activity.unix_time;
  const samples = activity.samples.filter((sample) => sample.unix_time >= endTime - Number(getElement("period").value));
  // A gateway that started recently has a shorter history, which then fills the chart.
  const startTime = Math.min(samples[0]?.unix_time ?? endTime, endTime - MIN_PERIOD_SECONDS);
  const [period, floor, deadline] = [{ samples, startTime, endTime }, samples.at(-1)?.vote_floor, lastStatus.deadline_seconds];
  drawChart(getElement("voter-chart"), period, {
    field: "voting_shards",
    formatValue: formatCount,
    minAxisValue: Math.max(lastStatus.total_shards, ...samples.map((sample) => sample.vote_floor)),
    limit: floor !== undefined && { getValue: (sample) => sample.vote_floor, label: `floor ${formatCount(floor)}` },
  });
  drawChart(getElement("rate-chart"), period, { field: "predictions_per_second", formatValue: formatCount, minAxisValue: 10 });
  drawChart(getElement("queue-chart"), period, { field: "queued_erasures", formatValue: formatCount, minAxisValue: 10 });
  drawChart(getElement("age-chart"), period, {
    field: "oldest_queued_seconds",
    formatValue: formatDuration,
    minAxisValue: deadline,
    limit: { getValue: () => deadline, label: "deadline" },
  });
}

function showSignIn(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  lastStatus = null;
  showState("", "", [], []);
  getElement("summary").textContent = "";
  getElement("sign-in-error").textContent = message;
  getElement("dashboard").hidden = getElement("sign-out").hidden = true;
  getElement("sign-in").hidden = false;
  getElement("token").focus();
}

// A running refresh is never replaced, because only its timeout reveals a frozen gateway.
async function refreshPage() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (!token || isRefreshing) return;
  isRefreshing = true;
  const isSuperseded = () => sessionStorage.getItem(TOKEN_KEY) !== token;
  try {
    const update = await fetchJson(`v1/activity?after_unix_time=${activity.samples.at(-1)?.unix_time ?? 0}`, token);
    if (isSuperseded()) return;
    activity = { unix_time: update.unix_time, samples: [...activity.samples, ...update.samples].slice(-HISTORY_SECONDS) };
    const status = await fetchJson(`v1/status?timeout_seconds=${LEADER_TIMEOUT_SECONDS}`, token, LEADER_TIMEOUT_SECONDS);
    if (isSuperseded()) return;
    [lastStatus, lastStatusTime] = [status, update.unix_time];
    getElement("dashboard").hidden = false;
    document.body.classList.remove("stale");
    showStatus(status);
  } catch (error) {
    if (isSuperseded()) return;
    if (error.statusCode in TOKEN_MESSAGES) return showSignIn(TOKEN_MESSAGES[error.statusCode]);
    showFailure(error);
  } finally {
    isRefreshing = false;
  }
  drawCharts();
}

function startSession() {
  getElement("sign-in").hidden = true;
  getElement("sign-out").hidden = false;
  showState("Connecting", "empty", [], []);
  return refreshPage();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim().replaceAll('"', "");
  getElement("token").value = "";
  if (!/^[ -~]+$/.test(token)) return showSignIn("A token consists of printable ASCII characters.");
  sessionStorage.setItem(TOKEN_KEY, token);
  startSession();
});
getElement("sign-out").addEventListener("click", () => showSignIn(""));
getElement("period").addEventListener("change", drawCharts);
window.addEventListener("resize", drawCharts);
document.addEventListener("visibilitychange", refreshPage);
// A browser may suspend a background tab, whose title would then keep its last state.
document.addEventListener("freeze", () => showState("Paused", "empty", [], []));

if (sessionStorage.getItem(TOKEN_KEY)) await startSession();
else showSignIn("");
while (true) {
  // A hidden tab polls too, because its title shows the state.
  const intervalSeconds = Math.max(document.hidden ? HIDDEN_POLL_SECONDS : 1, (lastStatus?.total_shards ?? 0) / SHARDS_PER_POLL_SECOND);
  await new Promise((resolve) => setTimeout(resolve, 1000 * intervalSeconds));
  await refreshPage();
}
