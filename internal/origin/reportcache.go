package origin

import (
	"maps"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/push"
)

// maxSilentOriginCount is the number of origins that can be silent without hiding a confirmed push, which is on two of them.
const maxSilentOriginCount = 1

// reportCache has each origin's latest list of copies, which stands in for it while it is silent.
type reportCache struct {
	reports       map[core.NodeName]push.OriginReport
	recoveryIndex uint64
}

// update stores the answers among reports, which has one entry for each registered origin. With acceptsRefusals, a refusal is an empty list.
// missing are the origins without a usable answer. stale are those whose cached answers may omit a confirmed push that no other origin has.
func (c *reportCache) update(reports []push.OriginReport, recoveryIndex uint64, acceptsRefusals bool) (missing, stale []push.OriginReport) {
	answers := map[core.NodeName]push.OriginReport{}
	// A removed origin counts as silent until all others have answered, because a push may have been confirmed on it.
	origins := maps.Clone(c.reports)
	for _, report := range reports {
		origins[report.Origin] = report
		if report.Err == nil || report.IsRefused && acceptsRefusals {
			answers[report.Origin] = report
		}
	}
	mayHidePush := len(origins)-len(answers) > maxSilentOriginCount
	if len(answers) == len(reports) || mayHidePush && recoveryIndex != c.recoveryIndex {
		clear(c.reports)
	}
	maps.Copy(c.reports, answers)
	c.recoveryIndex = recoveryIndex
	for _, report := range reports {
		_, isCached := c.reports[report.Origin]
		if _, hasAnswered := answers[report.Origin]; !isCached {
			missing = append(missing, report)
		} else if !hasAnswered && mayHidePush {
			stale = append(stale, report)
		}
	}
	return missing, stale
}
