package checker

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

const (
	minVerifiedPercent = 70
	// maxReportAge is how stale the gate's knowledge of a worker may be: a report
	// counts workers that reported within 2 s, and stays fresh for 3 s.
	maxReportAge = 5 * time.Second
)

// checkCommit checks promises 3 and 4 for one commit from workers' own records.
func (c checkRun) checkCommit(commit Commit, workers []workerTimeline) {
	earliest := history.TimeOf(commit.Earliest).Add(-c.facts.ClockUncertainty)
	latest := history.TimeOf(commit.Latest)
	if served := c.evidence.Epochs[commit.Epoch]; served != nil && commit.WaveIndex == 0 {
		c.checkServingSites(commit, served, workers)
		firstByteAt := served.FindFirstByte()
		if firstByteAt < earliest {
			c.violations.add(ServedBeforeCommit, "epoch %d was served at %v and committed after %v", commit.Epoch, firstByteAt, earliest)
		}
		latest = min(latest, firstByteAt)
	}
	latest = latest.Add(c.facts.ClockUncertainty)

	liveSites := c.listLiveSites(commit, earliest, latest)
	if len(liveSites) == 0 && commit.WaveIndex == 0 {
		c.violations.add(GateNotMet, "epoch %d was committed with no live site", commit.Epoch)
	}
	for _, site := range liveSites {
		var readySlotCount, registeredSlotCount int
		for _, worker := range workers {
			if worker.Site == site {
				ready, registered := worker.countGateSlots(commit.Digest, earliest.Add(-maxReportAge), latest)
				readySlotCount, registeredSlotCount = readySlotCount+ready, registeredSlotCount+registered
			}
		}
		if readySlotCount*100 < registeredSlotCount*minVerifiedPercent {
			c.violations.add(GateNotMet, "epoch %d was committed between %v and %v with %d of %d slots of live site %s ready, below %d%%",
				commit.Epoch, earliest, latest, readySlotCount, registeredSlotCount, site, minVerifiedPercent)
		}
	}
}

func (c checkRun) checkServingSites(commit Commit, served *EpochEvidence, workers []workerTimeline) {
	for site, first := range iterateSorted(served.FirstTokens) {
		hadVerified := func(worker workerTimeline) bool {
			verifiedAt, isVerified := worker.firstVerifiedAt[commit.Digest]
			return worker.Site == site && isVerified && verifiedAt <= first.AnyAt.Add(c.facts.ClockUncertainty)
		}
		if !slices.ContainsFunc(workers, hadVerified) {
			c.violations.add(UnverifiedServing, "site %s served epoch %d at %v, before any of its workers had verified version %q",
				site, commit.Epoch, first.AnyAt, commit.Version)
		}
	}
}

// listLiveSites returns the sites claimed live, and those that admitted every
// request in each second from before the commit until after it.
func (c checkRun) listLiveSites(commit Commit, earliest, latest history.Time) []core.SiteName {
	sites := slices.Clone(commit.LiveSites)
	for site, seconds := range c.evidence.Seconds {
		isServing := true
		for unixSecond := min(earliest, latest).Unix() - 1; isServing && unixSecond <= latest.Unix()+1; unixSecond++ {
			isServing = seconds[unixSecond].LastSentAt != 0 && !seconds[unixSecond].HasRejection
		}
		if isServing {
			sites = append(sites, site)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}
