// Renders the fleet's state, except for the releases, the sites and the chart.
import { renderBake } from "./bake.js";
import { createElement, createHeader, updateChildren, updateContent, updateFigures } from "./dom.js";
import { describeTraffic, formatDuration, formatRounded, formatSum, getPercent, unknown } from "./format.js";
import { renderHistory, renderRelease } from "./release.js";
import { renderSites } from "./sites.js";

// Slower transfers, in bytes per second, have an empty cell.
const minVisibleTransferRate = 1e4;

// problems is undefined before the first response.
export function renderProblems(problems) {
  const items = problems?.map(({ severity, code, message, advice }) =>
    createElement("li", { class: severity }, createElement("b", {}, severity), " ", createElement("code", {}, code), " ", message, " ", createElement("small", {}, advice)),
  );
  const summary = problems ? createElement("li", { class: "healthy" }, "No health problems.") : createElement("li", {}, "Connecting to the fleet.");
  updateContent("problems", ...(items?.length ? items : [summary]));
  updateContent("problem-count", ...(items?.length > 1 ? [`${items.length} problems`] : []));
}

// ageMs is null while the figures are current.
export function renderAge(ageMs) {
  document.querySelector("main").classList.toggle("stale", ageMs !== null);
  for (const label of document.querySelectorAll(".age")) updateChildren(label, ageMs === null ? [] : [`${formatDuration(ageMs)} old`]);
}

function renderSummary({ leader, sites, traffic }) {
  const routedSites = sites.filter((site) => site.live || site.worker_count > 0 || site.traffic?.router_count > 0);
  const streamCount = sites.reduce((sum, site) => sum + site.active_streams, 0);
  updateFigures("summary", {
    "Live sites": `${sites.filter((site) => site.live).length} / ${routedSites.length}`,
    "Routers reporting": traffic ? `${traffic.reporting_router_count} / ${traffic.router_count}` : unknown,
    Streams: formatSum(streamCount, sites.every((site) => site.active_streams !== null)),
    ...describeTraffic(traffic),
    Leader: leader,
  });
}

function renderFlows({ sites }) {
  const isKnown = (receiver) => receiver.worker_count === 0 || receiver.traffic?.reporting_router_count > 0;
  const highestRate = Math.max(0, ...sites.flatMap((site) => Object.values(site.transfer_rates)));
  if (highestRate < minVisibleTransferRate) {
    updateContent("flows", sites.every(isKnown) ? "None." : "None into the sites that report. The others are unknown.");
    return;
  }
  const createFlowCell = (sender, receiver) => {
    const rate = receiver.transfer_rates[sender.name];
    if (rate >= minVisibleTransferRate) return createElement("td", { share: getPercent(rate, highestRate) }, formatRounded(rate / 1e6));
    return createElement("td", {}, isKnown(receiver) ? "" : "?");
  };
  const rows = sites.map((sender) => createElement("tr", {}, createElement("th", {}, sender.name), ...sites.map((receiver) => createFlowCell(sender, receiver))));
  updateContent("flows", createElement("table", {}, createHeader(["", ...sites.map((site) => site.name)]), createElement("tbody", {}, ...rows)));
}

export function renderState(state) {
  document.querySelector("main").hidden = false;
  renderSummary(state.status);
  renderRelease(state.status);
  renderBake(state.status);
  renderSites(state);
  renderFlows(state.status);
  renderHistory(state);
}
