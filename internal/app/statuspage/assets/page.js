const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const HISTORY_MS = 3600_000;
const MAX_EVENT_ROW_COUNT = 8;
const MAX_ROUTE_ROW_COUNT = 100;

const getElement = id => document.getElementById(id);
const formatRate = bytesPerSecond => formatQuantity(8 * bytesPerSecond, "bit/s");
const formatSize = byteCount => formatQuantity(byteCount, "B");
const formatTime = unixMilliseconds => new Date(unixMilliseconds).toLocaleTimeString();

let samples = [];
// A new start time shows a restart, after which the counters begin at zero.
let nodeStartTime;

function formatQuantity(value, unit) {
  const prefixes = ["", "k", "M", "G", "T"];
  for (; value >= 999.5 && prefixes.length > 1; prefixes.shift()) value /= 1000;
  return `${Number(value.toPrecision(3))}\u00a0${prefixes[0]}${unit}`;
}

// Strings among children become text nodes, never markup.
function createElement(tag, children, className = "") {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

// Replaces only the children that differ, so that a refresh keeps the user's text selection.
function updateChildren(id, ...children) {
  const parent = getElement(id);
  const nodes = [...createElement("div", children).childNodes];
  if (nodes.length !== parent.childNodes.length) return parent.replaceChildren(...nodes);
  nodes.forEach((node, index) => node.isEqualNode(parent.childNodes[index]) || parent.childNodes[index].replaceWith(node));
}

function createTable(title, headers, rows) {
  const createRow = (tag, cells) => createElement("tr", cells.map(cell => createElement(tag, [cell])));
  if (rows.length === 0) return [];
  return [createElement("h2", [title]), createElement("table", [createRow("th", headers), ...rows.map(row => createRow("td", row))])];
}

function createEventTable(title, headers, events, listCells) {
  const rows = (events ?? []).slice(-MAX_EVENT_ROW_COUNT).reverse().map(event => [formatTime(event.time_unix_ns / 1e6), ...listCells(event)]);
  return createTable(title, ["Time", ...headers], rows);
}

function createWindowTables({ gateway, relays, evictions }) {
  const rows = (relays ?? []).map(relay =>
    [relay.relay.slice(0, 8), relay.state, `${Math.round(relay.rtt_ns / 1e6)}\u00a0ms`, formatRate(relay.receive_bytes_per_s), formatSize(relay.sent_bytes + relay.received_bytes)]);
  return [
    ...createTable(`Relay window for ${gateway}`, ["Relay", "State", "RTT", "Download", "Total"], rows),
    ...createEventTable("Evicted relays", ["Relay", "Cause"], evictions, event => [event.relay.slice(0, 8), event.verdict]),
  ];
}

// A country's address ranges would block the page for seconds.
function createRouteTable(routes) {
  const rows = routes.slice(0, MAX_ROUTE_ROW_COUNT).map(({ domain, region }) =>
    [domain, region === "direct" ? "directly, from this device's own address" : `in region ${region}`]);
  if (routes.length > rows.length) rows.push([`${routes.length - rows.length} more`, "see lirra status"]);
  return createTable("Routes", ["Destination", "Leaves"], rows);
}

function describeSender({ sender, listen_address }) {
  const totals = sender.counters.transport;
  const destinations = sender.destinations ?? [];
  const isIdle = sender.last_error?.startsWith("idle: ");
  return {
    state: sender.connected ? "connected" : isIdle ? "idle" : "not connected",
    severity: sender.connected ? "good" : isIdle ? "" : "bad",
    cause: [sender.last_error?.replace("idle: ", ""), sender.advice].filter(Boolean).join(". "),
    series: { Received: totals.received_bytes, Sent: totals.sent_bytes },
    details: {
      "Proxy": listen_address,
      "Gateway": sender.gateway,
      "Region": sender.region,
      "Open flows": destinations.reduce((count, destination) => count + destination.flow_count, 0),
      "All flows": `${totals.opened_flows} opened, ${totals.refused_flows} refused, ${totals.broken_flows} broken`,
      "Traffic": `${formatSize(totals.received_bytes)} received, ${formatSize(totals.sent_bytes)} sent`,
    },
    tables: [
      ...destinations.flatMap(createWindowTables),
      ...createRouteTable(sender.routes ?? []),
      ...createEventTable("Broken flows", ["Site", "Arrived", "Reason"], sender.broken_flows, flow =>
        [flow.site, `${formatSize(flow.received_bytes)} down, ${formatSize(flow.delivered_offset)} up`, `${flow.reason}. ${flow.advice}`]),
    ],
  };
}

const RELAY_STATES = {
  "relaying": { severity: "good" },
  "no demand": { severity: "good", cause: "The relay works, and no user needs it now." },
  "connecting": { severity: "" },
  "paused": { severity: "" },
  "data cap reached": { severity: "", cause: "The relay resumes when the data cap resets." },
  "not reachable from outside": { cause: "The router blocks most users. Forward the relay's UDP port, or let the router accept port mappings." },
};

function describeRelay({ relay }) {
  return {
    state: relay.state,
    severity: RELAY_STATES[relay.state]?.severity ?? "bad",
    cause: relay.last_error ?? RELAY_STATES[relay.state]?.cause,
    series: { Relayed: relay.forwarded_bytes },
    details: {
      "Users": `${relay.active_user_count} attached, ${relay.served_user_count} served`,
      "Relayed": formatSize(relay.forwarded_bytes),
      "Rate limit": relay.rate_bytes_per_second ? formatRate(relay.rate_bytes_per_second) : "none",
      "Data cap": relay.data_cap_bytes ? undefined : "none",
      "Settings": relay.settings_path && Object.assign(createElement("a", ["Change the limits"]), { href: relay.settings_path }),
      "Gateway": relay.gateway,
      "Public address": relay.public_address,
      "Reachability": relay.reachability,
      "Port mapping": relay.port_mapping,
    },
    tables: [],
  };
}

function renderState({ state, severity, cause = "" }) {
  getElement("state").className = severity;
  updateChildren("state", state);
  updateChildren("cause", cause);
  document.title = `Lirra: ${state}`;
}

function renderRelayControls(relay) {
  const isPaused = relay.state === "paused";
  Object.assign(getElement("toggle"), { hidden: false, value: isPaused ? "resume" : "pause" });
  updateChildren("toggle", isPaused ? "Resume" : "Pause");
  getElement("cap").hidden = !relay.data_cap_bytes;
  if (!relay.data_cap_bytes) return;
  getElement("usage").value = relay.data_used_bytes / relay.data_cap_bytes;
  const resetDate = new Date(relay.data_cap_reset_time).toLocaleDateString(undefined, { dateStyle: "medium" });
  updateChildren("usage-text", `${formatSize(relay.data_used_bytes)} of ${formatSize(relay.data_cap_bytes)} used. Resets on ${resetDate}.`);
}

function renderChart(names) {
  const start = samples[0].time_unix_ms, duration = samples.at(-1).time_unix_ms - start;
  const rates = names.map((_, series) => samples.slice(1).map((sample, index) =>
    1000 * (sample.byte_counts[series] - samples[index].byte_counts[series]) / (sample.time_unix_ms - samples[index].time_unix_ms)));
  const peakRate = Math.max(125, ...rates.flat());
  const getX = index => (samples[index].time_unix_ms - start) / duration;
  rates.forEach((values, series) => getElement("chart").children[series].setAttribute("points",
    values.flatMap((rate, index) => [getX(index), 1 - rate / peakRate, getX(index + 1), 1 - rate / peakRate]).join(" ")));
  updateChildren("legend", ...names.map((name, series) => createElement("span", [`${name} ${formatRate(rates[series].at(-1) ?? 0)}`], `series-${series}`)));
  updateChildren("scale", formatRate(peakRate));
  updateChildren("start", formatTime(start));
}

function renderStatus(status) {
  const view = status.relay ? describeRelay(status) : describeSender(status);
  const now = Date.parse(status.time);
  // A sample just before this one would give a rate over too short an interval.
  samples = samples.filter(({ time_unix_ms }) => time_unix_ms > now - HISTORY_MS && time_unix_ms < now - REFRESH_INTERVAL_MS / 2);
  samples.push({ time_unix_ms: now, byte_counts: Object.values(view.series) });
  renderState(view);
  renderChart(Object.keys(view.series));
  if (status.relay) renderRelayControls(status.relay);
  const details = Object.entries({ ...view.details, "Started": new Date(status.start_time).toLocaleString(), "Version": status.version });
  updateChildren("name", `Lirra ${status.role}`);
  updateChildren("warnings", ...(status.warnings ?? []).map(warning => createElement("li", [warning])));
  updateChildren("details", ...details.flatMap(([term, value]) => value === undefined ? [] : [createElement("dt", [term]), createElement("dd", [value])]));
  updateChildren("tables", ...view.tables);
  Object.assign(getElement("content"), { hidden: false, className: "" });
}

async function sendRequest(path, method = "GET") {
  const response = await fetch(path, { method, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response;
}

function renderFailure(error) {
  renderState({ state: "no answer", severity: "bad", cause: `Lirra has stopped or does not respond (${error.message}). The values below are outdated.` });
  getElement("content").className = "stale";
  getElement("toggle").hidden = true;
}

async function refreshPage() {
  const status = await (await sendRequest("status")).json();
  if (status.start_time !== nodeStartTime) {
    samples = await (await sendRequest("traffic")).json() ?? [];
    nodeStartTime = status.start_time;
  }
  renderStatus(status);
}

// The second click of a double click would find the opposite action on the button.
getElement("toggle").onclick = event => event.detail > 1 || sendRequest(event.target.value, "POST").then(refreshPage).catch(renderFailure);
for (;;) {
  await refreshPage().catch(renderFailure);
  await new Promise(resolve => setTimeout(resolve, REFRESH_INTERVAL_MS));
}
