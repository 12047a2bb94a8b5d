// Polls the fleet's state and renders it. The age of the figures has its own
// timer, because a stalled request neither succeeds nor fails.
import { addTrafficSample, renderTraffic } from "./chart.js";
import { renderAge, renderProblems, renderState } from "./render.js";
import { renderSites, toggleSite } from "./sites.js";

const pollIntervalMs = 1000;
const staleAgeMs = 4000;
// Longer than the server's diagnosis of a missing leader.
const requestTimeoutMs = 15000;

const openedAt = Date.now();
let state = null;
// When the request for state was sent. The state is no older than that.
let requestedAt = null;
// The problem that the latest request ended with, or null if it succeeded.
let failure = null;

const newAddressAdvice = "Each start of `gulmora dashboard` prints a new address: open that one.";

const createStaleProblem = (cause, advice = "Check that `gulmora dashboard` can reach the fleet, or run `gulmora status`.") => ({
  code: "data_stale",
  severity: "critical",
  message: `The fleet's state is unknown: ${cause}.`,
  advice,
});

function renderFreshness() {
  const ageMs = Date.now() - (requestedAt ?? openedAt);
  const problem = failure ?? (ageMs > staleAgeMs ? createStaleProblem("the latest query has no response yet") : null);
  renderProblems(problem ? [problem] : state?.status.health.problems);
  renderAge(problem ? ageMs : null);
  renderTraffic(Date.now(), staleAgeMs, problem !== null);
}

// Returns the fleet's state, or an object with only a problem.
async function fetchState() {
  try {
    const response = await fetch("state.json", { signal: AbortSignal.timeout(requestTimeoutMs) });
    if (response.status === 404) return { problem: createStaleProblem("`gulmora dashboard` has restarted, and this page's address has expired", newAddressAdvice) };
    return response.ok ? await response.json() : { problem: createStaleProblem((await response.text()).trim()) };
  } catch (error) {
    // A refused or closed connection is a TypeError.
    return { problem: error instanceof TypeError ? createStaleProblem("`gulmora dashboard` has stopped or restarted", newAddressAdvice) : createStaleProblem(error.message) };
  }
}

async function pollState() {
  const startedAt = Date.now();
  const result = await fetchState();
  setTimeout(pollState, Math.min(startedAt + pollIntervalMs - Date.now(), pollIntervalMs));
  failure = result.problem ?? null;
  if (!failure) {
    renderState(result);
    [state, requestedAt] = [result, startedAt];
    addTrafficSample(startedAt, state.status.traffic);
  }
  renderFreshness();
}

document.getElementById("sites").addEventListener("click", ({ target }) => {
  if (!target.matches("button")) return;
  toggleSite(target.value);
  renderSites(state);
});
setInterval(renderFreshness, pollIntervalMs / 2);
renderFreshness();
pollState();
