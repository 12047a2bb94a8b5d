// Renders the evidence of the latest rollout's bake, or of the bake that it rolls back.
import { createElement, createHeader, updateContent } from "./dom.js";
import { formatCount, formatFraction } from "./format.js";

const signalLabels = {
  rejections: "Engine 4xx",
  errors: "Engine 5xx",
  crashes: "Crashes",
  hangs: "Hung streams",
  unanswered: "No output",
  first_token: "First token",
  response_time: "Unstreamed response",
  token_interval: "Token interval",
};

function hasBake(rollout) {
  const isPlanned = rollout?.kind === "rollout" && !rollout.ended && !rollout.options?.urgent && (rollout.options?.bake ?? "0s") !== "0s";
  return isPlanned || Boolean(rollout?.bake_started);
}

// Returns a class of the style sheet, a heading and its detail.
function describeVerdict(rollout, isRolledBack) {
  const evidence = rollout.bake_evidence;
  const hasRegression = evidence?.comparisons.some(({ regression }) => regression);
  const answers = `complete answers for ${formatCount(evidence?.answered_count ?? 0)} sampled clients`;
  const timeLeft = rollout.bake_time_left ? ` ${rollout.bake_time_left} of ${rollout.options.bake} left.` : "";
  if (!rollout.bake_started) return ["", "Not started", `it will last ${rollout.options.bake} from the first wave.`];
  if (hasRegression) return ["critical", isRolledBack ? "Failed" : "Failing", isRolledBack ? "a regression was confirmed." : "it rolls back if this lasts."];
  if (rollout.bake_waived) return ["warning", "Waived", `${rollout.bake_passed.actor} promoted it without evidence.`];
  if (rollout.bake_passed) return ["healthy", "Passed", `no regression, with ${answers}.`];
  if (isRolledBack || rollout.ended) return ["warning", "No verdict", `${evidence?.deficiency || "the bake was ended early"}.`];
  if (!evidence || evidence.deficiency) return ["warning", "Not enough evidence", `${evidence?.deficiency ?? "no router has reported"}.${timeLeft}`];
  return ["healthy", "Healthy so far", `no regression, with ${answers}.${timeLeft}`];
}

function createComparisonRow(comparison, hasBothGroups) {
  const isLatency = comparison.limit_milliseconds > 0;
  const formatFigure = (share, median, sampleCount) =>
    sampleCount > 0 ? [isLatency ? `${formatCount(median)} ms` : formatFraction(share), createElement("small", {}, ` n=${formatCount(sampleCount)}`)] : ["-"];
  const [style, result] = comparison.regression ? ["errors", "regression"] : comparison.suspected ? ["rejections", "suspected"] : ["", "ok"];
  return createElement(
    "tr",
    { class: style },
    createElement("td", {}, `${signalLabels[comparison.signal] ?? comparison.signal}${hasBothGroups && comparison.anonymous ? ", no ID" : ""}`),
    createElement("td", {}, ...formatFigure(comparison.share, comparison.median_milliseconds, comparison.sample_count)),
    createElement("td", {}, ...formatFigure(comparison.baseline_share, comparison.baseline_median_milliseconds, comparison.baseline_sample_count)),
    createElement("td", {}, result),
  );
}

export function renderBake(status) {
  const rollout = status.rolled_back ?? status.rollout;
  const isShown = hasBake(rollout);
  document.getElementById("bake").hidden = !isShown;
  document.getElementById("release").classList.toggle("wide", !isShown);
  if (!isShown) return;
  const [style, heading, detail] = describeVerdict(rollout, rollout === status.rolled_back);
  document.getElementById("bake-verdict").className = `notice ${style}`;
  updateContent("bake-subject", `of ${rollout.version}; latencies are medians`);
  updateContent("bake-verdict", createElement("b", {}, heading), `: ${detail}`);
  const comparisons = rollout.bake_evidence?.comparisons ?? [];
  const hasBothGroups = new Set(comparisons.map(({ anonymous }) => anonymous)).size > 1;
  // Errors stand for the other failures while neither version has any.
  const isInformative = ({ signal, share, baseline_share: baselineShare, limit_milliseconds: limit }) => signal === "errors" || share > 0 || baselineShare > 0 || limit > 0;
  const rankResult = ({ regression, suspected }) => (regression ? 0 : suspected ? 1 : 2);
  const rows = comparisons
    .filter(isInformative)
    .toSorted((first, second) => rankResult(first) - rankResult(second))
    .map((comparison) => createElement("tbody", {}, createComparisonRow(comparison, hasBothGroups)));
  updateContent("bake-evidence", ...(rows.length > 0 ? [createHeader(["Signal", rollout.version, "Previous", "Result"]), ...rows] : []));
}
