// Renders the fleet's state, except for the sites and the chart.
import { createElement, createHeader, createRow, updateChildren, updateContent } from "./dom.js";
import { describeTraffic, formatDuration, formatFraction, formatRounded, formatSum, formatTime, getPercent, unknown } from "./format.js";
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
}

// ageMs is null while the figures are current.
export function renderAge(ageMs) {
  document.querySelector("main").classList.toggle("stale", ageMs !== null);
  for (const label of document.querySelectorAll(".age")) updateChildren(label, ageMs === null ? [] : [`${formatDuration(ageMs)} old`]);
}

function renderFigures(id, figures) {
  const createFigure = ([label, value]) => createElement("div", {}, createElement("dt", {}, label), createElement("dd", { "data-label": label }, value));
  updateContent(id, ...Object.entries(figures).map(createFigure));
}

function renderSummary({ epoch, version, leader, sites, traffic }) {
  const routedSites = sites.filter((site) => site.live || site.worker_count > 0 || site.traffic?.router_count > 0);
  const streamCount = sites.reduce((sum, site) => sum + site.active_streams, 0);
  renderFigures("summary", {
    Epoch: epoch,
    Version: version || "none",
    "Live sites": `${sites.filter((site) => site.live).length} / ${routedSites.length}`,
    "Routers reporting": traffic ? `${traffic.reporting_router_count} / ${traffic.router_count}` : unknown,
    Streams: formatSum(streamCount, sites.every((site) => site.active_streams !== null)),
    ...describeTraffic(traffic),
    Leader: leader,
  });
}

// An epoch stays active until the last wave of a higher one.
function describeState(rollout, activeEpoch) {
  if (rollout.state === "aborted" && rollout.epoch) return "rolled back";
  if (rollout.state === "active") return rollout.epoch >= activeEpoch ? "active" : "superseded";
  return rollout.staged ? "staged" : rollout.state;
}

function describeBake({ bake_started: started, bake_passed: passed, options }) {
  if (passed) return "passed";
  if (started) return `${formatDuration(Date.now() - new Date(started.time))} of ${options.bake}`;
  return options?.bake && options.bake !== "0s" ? `${options.bake}, not started` : "none";
}

function describeProgress(rollout) {
  const { staging, progress, wave_count: waveCount } = rollout;
  if (rollout.ended || rollout.staged) return {};
  if (staging) {
    return {
      Staged: formatFraction(staging.staged_share),
      "Slowest site": `${staging.slowest_site}, at ${formatFraction(staging.slowest_site_share)}`,
      "Transfer time left": staging.time_left ?? unknown,
      Bake: describeBake(rollout),
    };
  }
  return {
    Wave: progress?.estimated_wave_count >= Math.max(waveCount, 1) ? `${waveCount} of about ${progress.estimated_wave_count}` : waveCount,
    "Traffic moved": progress ? formatFraction(progress.moved_share) : unknown,
    "Time left": progress?.time_left ?? unknown,
    Bake: describeBake(rollout),
  };
}

function renderRollout({ rollout, epoch }) {
  renderFigures("rollout", rollout ? { Version: rollout.version, Kind: rollout.kind, State: describeState(rollout, epoch), ...describeProgress(rollout) } : {});
  updateContent("rollout-reason", rollout ? rollout.reason : "No rollout has started.");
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

function renderHistory(rollouts, currentEpoch) {
  const activeEpoch = rollouts.findLast(({ state }) => state === "active")?.epoch;
  const rows = rollouts.toReversed().map((rollout) => ({
    Epoch: rollout.epoch && rollout.epoch === currentEpoch ? createElement("b", {}, `${rollout.epoch} (current)`) : rollout.epoch || "-",
    Version: rollout.version,
    Kind: rollout.kind,
    State: describeState(rollout, activeEpoch),
    Started: formatTime(rollout.started.time),
    By: rollout.started.actor,
    Duration: rollout.ended ? `${((new Date(rollout.ended.time) - new Date(rollout.started.time)) / 1000).toFixed(1)} s` : "-",
    "Abort reason": rollout.state === "aborted" ? rollout.reason : [],
  }));
  updateContent("history", createHeader(Object.keys(rows[0] ?? {})), ...rows.map((cells) => createElement("tbody", {}, createRow(cells))));
}

export function renderState(state) {
  document.querySelector("main").hidden = false;
  renderSummary(state.status);
  renderRollout(state.status);
  renderSites(state);
  renderFlows(state.status);
  renderHistory(state.history.rollouts, state.status.epoch);
}
