// Package planner plans the cutovers that docs/rollouts.md describes.
//
// Each version keeps a margin of slots above its streams. A shortage lasts until more
// workers have reloaded, and requests queue meanwhile. To delay none by more than D during a
// shortage of duration T, a version must serve T / (T + D) of its demand. Brief reloads
// therefore need little margin. The preferred margin is the largest of these:
//
//   - minSlackShare, for the slots that migrations hold twice.
//   - deviationCount standard deviations of random arrivals, within half of the idle slots.
//   - Enough workers to keep their prefill within maxPrefillUtilization.
//   - Policy.SlackShare for changes of the load, within maxIdleShareForSlack of the idle slots.
//   - The slots of the largest site whose loss leaves enough for the whole load.
//
// The fallback margin omits the last two, and lets random arrivals use half of the queue timeout.
// A bake, a pause or a stall has no known end, so it adds holdDuration to T for Policy.SlackShare.
//
// Large cohorts move whenever they fit. Small ones move in a shuffled order, because a
// choice by measured demand would underestimate the chosen ones.
package planner
