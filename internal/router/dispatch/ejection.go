package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/router/balance"
)

// ejectSlowWorkers compares only workers of the same version, because versions differ in speed.
func (p *workerPool) ejectSlowWorkers(now time.Time) (ejected []core.NodeName) {
	groups := map[core.Digest][]*balance.Health{}
	for _, listed := range p.members {
		if pace := listed.client.TakePace(); pace != nil {
			listed.health.SetPace(balance.Pace{
				Interval:    time.Duration(float64(pace.GetTokenIntervalSeconds()) * float64(time.Second)).Round(time.Microsecond),
				StreamCount: float64(pace.GetStreamCount()), ContextSize: float64(pace.GetContextSize()), PrefillSize: float64(pace.GetPrefillSize()),
			})
		}
		// A worker that has two versions reports the current one first.
		digest := cmp.Or(cmp.Or(listed.status.readyDigests...), cmp.Or(listed.status.drainingDigests...))
		groups[digest] = append(groups[digest], &listed.health)
	}
	outliers := balance.EjectOutliers(now, slices.Collect(maps.Values(groups)), p.config.EjectionFactor)
	for _, listed := range p.members {
		if slices.Contains(outliers, &listed.health) {
			ejected = append(ejected, listed.member.Name)
		}
	}
	return ejected
}
