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

const createStaleProblem = (cause) => ({
  code: "data_stale",
  severity: "critical",
  message: `The fleet's state is unknown: ${cause}.`,
  advice: "Check that `gulmora dashboard` runs and can reach the fleet, or run `gulmora status`.",
});

function renderFreshness() {
  const ageMs = Date.now() - (requestedAt ?? openedAt);
  const problem = failure ?? (ageMs > staleAgeMs ? createStaleProblem("the latest query has no response yet") : null);
  renderProblems(problem ? [problem] : state?.status.health.problems);
  renderAge(problem ? ageMs : null);
  renderTraffic(Date.now(), staleAgeMs, problem !== null);
}

async function pollState() {
  const startedAt = Date.now();
  try {
    const response = await fetch("state.json", { signal: AbortSignal.timeout(requestTimeoutMs) });
    if (!response.ok) throw new Error((await response.text()).trim());
    const result = await response.json();
    failure = result.problem ?? null;
    if (!failure) {
      [state, requestedAt] = [result, startedAt];
      addTrafficSample(startedAt, state.status.traffic);
      renderState(state);
    }
  } catch (error) {
    failure = createStaleProblem(error.message);
  }
  renderFreshness();
  setTimeout(pollState, Math.min(startedAt + pollIntervalMs - Date.now(), pollIntervalMs));
}

document.getElementById("sites").addEventListener("click", ({ target }) => {
  if (!target.matches("button")) return;
  toggleSite(target.value);
  renderSites(state);
});
setInterval(renderFreshness, pollIntervalMs / 2);
renderFreshness();
pollState();
