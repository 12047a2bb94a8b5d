// Renders the versions that clients get, the latest rollout and the history.
import { createElement, createHeader, createRow, updateContent, updateFigures } from "./dom.js";
import { formatFraction, formatTime, unknown } from "./format.js";

const hasAllClients = (share) => share.client_id_share === 1 && share.includes_anonymous;
const getFraction = (share) => (hasAllClients(share) ? 1 : (share.traffic_share ?? share.client_id_share));

function describeClients(share) {
  if (hasAllClients(share)) return "all clients";
  const identified = `${formatFraction(share.client_id_share)} of client IDs${share.includes_anonymous ? " and all requests without one" : ""}`;
  return share.traffic_share === null ? identified : `of the traffic; ${identified}`;
}

function renderShares(status) {
  const createItem = (share) =>
    createElement(
      "li",
      {},
      createElement("b", {}, share.version),
      createElement("span", { class: share.epoch === status.rolled_back?.epoch ? "share errors" : "share", share: 100 * getFraction(share) }),
      createElement("b", {}, formatFraction(getFraction(share))),
      createElement("small", {}, `${describeClients(share)}; epoch ${share.epoch}`),
    );
  updateContent("shares", ...status.version_shares.map(createItem));
}

// isServed means that some clients get the rollout's epoch.
function describeState(rollout, isServed) {
  if (rollout.state === "aborted" && rollout.epoch) return isServed ? "rolling back" : "rolled back";
  if (rollout.state === "active") return isServed ? "active" : "superseded";
  if (rollout.paused && !rollout.ended) return "paused";
  return rollout.staged ? "staged" : rollout.state;
}

function describeProgress(rollout) {
  const { staging, progress, wave_count: waveCount } = rollout;
  if (rollout.ended || rollout.staged) return {};
  if (staging) {
    return {
      Staged: formatFraction(staging.staged_share),
      "Slowest site": `${staging.slowest_site}, at ${formatFraction(staging.slowest_site_share)}`,
      "Transfer time left": staging.time_left ?? unknown,
    };
  }
  const hasEstimate = progress?.estimated_wave_count > Math.max(waveCount, 1);
  const isHeld = rollout.paused || rollout.state === "stalled";
  return {
    "Waves committed": hasEstimate ? `${waveCount || "none"} of about ${progress.estimated_wave_count}` : waveCount || "none",
    "Time left": isHeld ? unknown : (progress?.time_left ?? unknown),
  };
}

export function renderRelease(status) {
  const { rollout, rolled_back: rolledBack } = status;
  renderShares(status);
  const createRollbackNotice = () => [createElement("b", {}, `${rolledBack.version} ${rollout.ended ? "was" : "is being"} rolled back`), `: ${rolledBack.reason}.`];
  updateContent("rolled-back", ...(rolledBack ? createRollbackNotice() : []));
  const queued = status.queued_rollout ? { Queued: status.queued_rollout.version } : {};
  updateFigures("rollout", rollout ? { [`Latest ${rollout.kind}`]: `to ${rollout.version}`, State: describeState(rollout, rollout.state === "active"), ...describeProgress(rollout), ...queued } : {});
  updateContent("rollout-reason", rollout ? rollout.reason : "No rollout has started.");
  updateContent("swaps", [status.swaps, ...(status.estimates ?? [])].map((item) => item?.description ?? "").join(" ").trim());
}

export function renderHistory({ status, history, omitted_rollout_count: omittedCount }) {
  const shares = new Map(status.version_shares.map((share) => [share.epoch, share]));
  const rows = history.rollouts.toReversed().map((rollout) => {
    const share = shares.get(rollout.epoch);
    return {
      Epoch: rollout.epoch || "-",
      Version: rollout.version,
      Clients: share ? createElement("b", {}, formatFraction(getFraction(share))) : "-",
      Kind: rollout.kind,
      State: describeState(rollout, share !== undefined),
      Started: formatTime(rollout.started.time),
      By: rollout.started.actor,
      Duration: rollout.ended ? `${((new Date(rollout.ended.time) - new Date(rollout.started.time)) / 1000).toFixed(1)} s` : "-",
      Reason: (rollout.state === "aborted" ? rollout.reason : rollout.options?.reason) || [],
    };
  });
  updateContent("history", createHeader(Object.keys(rows[0] ?? {})), ...rows.map((cells) => createElement("tbody", {}, createRow(cells))));
  updateContent("history-note", ...(omittedCount > 0 ? [`These are the latest ${rows.length} of ${rows.length + omittedCount}. \`gulmora rollout history\` lists all.`] : []));
}
