export const unknown = "unknown";
export const formatCount = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const formatRounded = new Intl.NumberFormat("en", { maximumFractionDigits: 0, maximumSignificantDigits: 2, roundingPriority: "morePrecision" }).format;

// Percentages round down, so that only a whole is 100%.
export const getPercent = (part, total) => (total > 0 ? Math.floor((100 * part) / total) : 0);
export const formatFraction = (fraction) => `${Math.floor(1000 * fraction + 1e-6) / 10}%`;

export function formatShare(part, total) {
  if (part === null) return unknown;
  return total > 0 ? `${getPercent(part, total)}%` : "-";
}

export const formatTime = (time) => `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;

// Matches the durations in the state, which Go formats.
export function formatDuration(milliseconds) {
  const seconds = Math.max(Math.round(milliseconds / 1000), 0);
  const hourPart = seconds >= 3600 ? `${Math.floor(seconds / 3600)}h` : "";
  const minutePart = seconds >= 60 ? `${Math.floor(seconds / 60) % 60}m` : "";
  return `${hourPart}${minutePart}${seconds % 60}s`;
}

// An incomplete sum is a lower bound, and a lower bound of 0 says nothing.
export function formatSum(sum, isComplete) {
  if (isComplete) return formatRounded(sum);
  return sum > 0 ? `≥${formatRounded(sum)}` : unknown;
}

export const isTrafficComplete = (traffic) => traffic?.reporting_router_count > 0 && traffic.reporting_router_count === traffic.router_count;

// Returns the texts of a Traffic message by their labels.
export function describeTraffic(traffic) {
  const isComplete = isTrafficComplete(traffic);
  const hasNoRouter = traffic?.router_count === 0;
  const formatRate = (rate) => (hasNoRouter ? "-" : formatSum(rate, isComplete));
  const formatLatency = (latency) => {
    if (latency) return `${formatCount(1000 * latency.p95_seconds)} ms`;
    return isComplete || hasNoRouter ? "-" : unknown;
  };
  return {
    "Requests/s": formatRate(traffic?.request_rate),
    "Errors/s": formatRate(traffic?.error_rate),
    "4xx/s": formatRate(traffic?.rejection_rate),
    "First token p95": formatLatency(traffic?.first_token),
    "Inter-token p95": formatLatency(traffic?.inter_token),
  };
}
