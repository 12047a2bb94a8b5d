// Draws the fleet's rates. One unit of x is a second, and y runs from 100 up to 0.
import { updateContent } from "./dom.js";
import { formatCount, isTrafficComplete } from "./format.js";

const windowMs = 120000;
const rateNames = ["request_rate", "error_rate", "rejection_rate"];

// Oldest first.
let samples = [];

export function addTrafficSample(time, traffic) {
  samples.push({ time, ...traffic, isComplete: isTrafficComplete(traffic) });
}

// No line joins samples that are more than maxGapMs apart.
export function renderTraffic(now, maxGapMs, isStale) {
  samples = samples.filter((_, index) => (samples[index + 1]?.time ?? now) > now - windowMs);
  const highestRate = Math.max(1, ...samples.map((sample) => sample.request_rate ?? 0));
  const getX = (sample) => Math.max(sample.time - now + windowMs, 0) / 1000;
  const drawPath = (id, intervals, drawInterval) => document.getElementById(id).setAttribute("d", intervals.map(drawInterval).join(""));
  const intervals = samples.map((start, index) => {
    const end = samples[index + 1] ?? { ...(isStale ? {} : start), time: now };
    const isContinuous = end.time - start.time <= maxGapMs;
    return { start, end, isContinuous, isKnown: isContinuous && start.isComplete && end.isComplete };
  });
  const { true: knownIntervals = [], false: unknownIntervals = [] } = Object.groupBy(intervals, ({ isKnown }) => isKnown);
  drawPath("unknown-area", unknownIntervals, ({ start, end }) => `M${getX(start)} 0V100H${getX(end)}V0Z`);
  for (const name of rateNames) {
    const formatPoint = (sample) => `${getX(sample)} ${100 - (100 * sample[name]) / highestRate}`;
    const drawLine = ({ start, end }) => `M${formatPoint(start)}L${formatPoint(end)}`;
    const hasLowerBound = ({ start, end, isContinuous }) => isContinuous && start[name] > 0 && end[name] > 0;
    drawPath(name, knownIntervals, drawLine);
    drawPath(`partial_${name}`, unknownIntervals.filter(hasLowerBound), drawLine);
  }
  updateContent("traffic-scale", `${formatCount(highestRate)}/s`);
}
