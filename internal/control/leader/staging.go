package leader

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	stagingRateWindow = 15 * time.Second
	// minStagingRateWindow spans a few renewals, each of which is a step in the staged share.
	minStagingRateWindow = 2 * time.Second
)

// stagedShare is a sample of a site's progress.
type stagedShare struct {
	sampledAt clock.Instant
	share     float64
}

func (p *siteProgress) recordStagedShare(latest stagedShare) {
	p.stagedShares = slices.DeleteFunc(p.stagedShares, func(sample stagedShare) bool {
		return latest.share == 0 || latest.sampledAt.Sub(sample.sampledAt) > stagingRateWindow
	})
	p.stagedShares = append(p.stagedShares, latest)
}

// estimateTimeLeft reports false if the site's rate is unknown or 0.
func (p *siteProgress) estimateTimeLeft() (time.Duration, bool) {
	if len(p.stagedShares) == 0 {
		return 0, false
	}
	first, last := p.stagedShares[0], p.stagedShares[len(p.stagedShares)-1]
	elapsed := last.sampledAt.Sub(first.sampledAt)
	if elapsed < minStagingRateWindow || last.share <= first.share {
		return 0, last.share >= 1
	}
	return time.Duration(float64(elapsed) * (1 - last.share) / (last.share - first.share)), true
}

func (a assessment) computeStagedShare(workers []siteWorker) float64 {
	var stagedBytes int64
	for _, worker := range workers {
		stagedBytes += worker.newest.GetStagedBytes()
	}
	totalBytes := int64(len(workers)) * controlapi.GetNewestVersion(a.state.GetDesiredState()).GetSizeBytes()
	return float64(stagedBytes) / float64(max(totalBytes, 1))
}

// estimateStaging returns nil unless a site blocks the first wave and lacks some bytes.
// The share of a site without reported workers is unknown.
func (a assessment) estimateStaging() *controlv1.StagingProgress {
	if a.rollout.GetEpoch() != 0 {
		return nil
	}
	staging := &controlv1.StagingProgress{SlowestSiteShare: 1}
	var fleetWorkers, blockingWorkers []siteWorker
	var longestTimeLeft time.Duration
	isEveryRateKnown := true
	for _, site := range a.gate.Sites {
		workers := a.listSiteWorkers(site.Site, a.now)
		fleetWorkers = append(fleetWorkers, workers...)
		if site.Passes() {
			continue
		}
		blockingWorkers = append(blockingWorkers, workers...)
		if share := a.computeStagedShare(workers); len(workers) > 0 && share < staging.GetSlowestSiteShare() {
			staging.SlowestSite, staging.SlowestSiteShare = site.Name, share
		}
		timeLeft, isKnown := a.getSiteProgress(site.Name).estimateTimeLeft()
		longestTimeLeft, isEveryRateKnown = max(longestTimeLeft, timeLeft), isEveryRateKnown && isKnown && len(workers) > 0
	}
	if staging.GetSlowestSite() == "" {
		return nil
	}
	staging.StagedShare, staging.LimitedBy = a.computeStagedShare(fleetWorkers), describePacketLoss(blockingWorkers)
	if isEveryRateKnown {
		staging.TimeLeft = durationpb.New(longestTimeLeft.Round(time.Second))
	}
	return staging
}

// describePacketLoss names the sources of workers that packet loss limits, or returns "".
func describePacketLoss(workers []siteWorker) string {
	var sources []string
	for _, worker := range workers {
		if source := worker.newest.GetLossLimitedSource(); source != "" {
			sources = append(sources, source)
		}
	}
	if len(sources) == 0 {
		return ""
	}
	slices.Sort(sources)
	return fmt.Sprintf("packet loss, because BBR is not permitted on %s: load tcp_bbr, add bbr to net.ipv4.tcp_allowed_congestion_control and restart the node",
		joinFirst(slices.Compact(sources), ", "))
}
