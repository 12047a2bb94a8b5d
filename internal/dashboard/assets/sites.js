// Renders the table of sites, and the nodes of the expanded ones.
import { createElement, createHeader, createRow, updateContent } from "./dom.js";
import { describeTraffic, formatCount, formatShare, formatSum, getPercent } from "./format.js";

const expandedSites = new Set();

export function toggleSite(name) {
  if (expandedSites.has(name)) expandedSites.delete(name);
  else expandedSites.add(name);
}

function describeSpeed({ inter_token_seconds: seconds, relative_speed: relativeSpeed }) {
  if (seconds === null) return "";
  return `${formatCount(1000 * seconds)} ms/token${relativeSpeed === null ? "" : ` (${formatCount(100 * relativeSpeed)}% speed)`}`;
}

// Returns a node's own state if that is abnormal, and otherwise a worker's state of version.
function describeNextLoad(forecast) {
  if (!forecast) return "";
  if (forecast.wakes) return "will wake a sleeping engine";
  const load = forecast.swaps ? "will swap weights" : `will start an engine (${forecast.restart_reason})`;
  return forecast.sleep_problem ? `${load}; cannot keep an engine asleep (${forecast.sleep_problem})` : load;
}

function describeNode(node, version) {
  const staged = node.versions.find(({ digest }) => digest === version?.digest);
  let state = node.state;
  if (state === "running" || state === "loading") state = staged?.state ?? state;
  const fault = node.disk_error || (node.duplicate_address && `a second process has its identity, with the address ${node.duplicate_address}`);
  if (node.state === "running" && (fault || node.slow)) state = fault ? "faulty" : "slow";
  if (node.drained) state = "drained";
  const share = getPercent(staged?.staged_bytes ?? 0, version?.size_bytes);
  const details = [state === "fetching" ? `fetching ${share}%` : state, describeSpeed(node), node.reason || staged?.error, fault, describeNextLoad(node.next_load)];
  return { state, share, text: `${node.name}: ${details.filter(Boolean).join(", ")}` };
}

const createIcon = ({ state, share, text }) => createElement("i", { class: `worker ${state}`, share, title: text });

function describeLease(site) {
  if (site.drained) return site.live ? "draining" : "drained";
  if (site.withdrawn) return site.live ? "withdrawing" : "withdrawn";
  if (site.live) return `${site.lease_count} held`;
  return site.traffic?.router_count === 0 ? "no routers" : createElement("span", { class: "errors" }, "none");
}

function describeVerified(site, gatePercent) {
  const text = formatShare(site.verified_slots, site.registered_slots);
  if (site.verified_slots === null || site.registered_slots === 0) return text;
  const share = getPercent(site.verified_slots, site.registered_slots);
  return [createElement("span", { class: share >= gatePercent ? "capacity passes" : "capacity", share }), text];
}

export function renderSites({ status, gate_percent: gatePercent }) {
  const { rollout } = status;
  const newest = status.queued_rollout ?? rollout;
  const version = status.versions.find(({ name }) => name === (newest && !newest.ended ? newest.version : status.version));
  const nodesBySite = Map.groupBy(status.nodes, (node) => node.site);
  let labels = [];
  const bodies = status.sites.map((site) => {
    const nodes = (nodesBySite.get(site.name) ?? []).map((node) => ({ role: node.role, ...describeNode(node, version) }));
    const isExpanded = expandedSites.has(site.name);
    const isBlocking = rollout?.state === "stalled" && rollout.blocking_sites.includes(site.name);
    const cells = {
      Site: createElement("button", { class: isBlocking ? "blocking" : "", value: site.name, "aria-expanded": isExpanded }, site.name),
      Lease: describeLease(site),
      Epoch: site.epoch || "-",
      Staged: formatShare(site.staged_bytes, site.total_bytes),
      Verified: describeVerified(site, gatePercent),
      Workers: createElement("div", { class: "workers" }, ...nodes.filter(({ role }) => role === "worker").map(createIcon)),
      Serving: formatShare(site.serving_slots, site.registered_slots),
      Streams: formatSum(site.active_streams, site.active_streams !== null),
      ...describeTraffic(site.traffic),
    };
    labels = Object.keys(cells);
    const body = createElement("tbody", {}, createRow(cells));
    if (isExpanded) {
      const list = createElement("ul", {}, ...nodes.map((node) => createElement("li", {}, createIcon(node), node.text)));
      body.append(createElement("tr", {}, createElement("td", { class: "nodes", colspan: labels.length }, list)));
    }
    return body;
  });
  document.getElementById("sites").style.setProperty("--gate", `${gatePercent}%`);
  updateContent("sites", createHeader(labels), ...bodies);
}
