package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// routerBucketWidth is coarse, so that the routers' figures add little to a summary.
const routerBucketWidth = 5 * time.Second

// routerBucket holds the attempts that began at one router in one routerBucketWidth. It omits probes.
type routerBucket struct {
	AttemptCount int       `json:"attempts"`
	FailedCount  int       `json:"failed,omitempty"`
	FirstToken   histogram `json:"first_token,omitzero"`
}

func (b *routerBucket) merge(other *routerBucket) {
	b.AttemptCount += other.AttemptCount
	b.FailedCount += other.FailedCount
	b.FirstToken.merge(other.FirstToken)
}

// RouterTraffic holds the figures of one router in one window, whose bounds are rounded to 5 s.
type RouterTraffic struct {
	Name         core.NodeName `json:"name"`
	AttemptCount int           `json:"attempts"`
	FailedCount  int           `json:"failed_attempts"`
	// FirstToken counts from the scheduled arrival, or from the start of a retry.
	FirstToken Percentiles `json:"first_token"`
}

func (s *statistics) ensureRouterBucket(router core.NodeName, bucketIndex int64) *routerBucket {
	if s.Routers == nil {
		s.Routers = map[core.NodeName]map[int64]*routerBucket{}
	}
	if s.Routers[router] == nil {
		s.Routers[router] = map[int64]*routerBucket{}
	}
	return ensureEntry(s.Routers[router], bucketIndex)
}

func (s *statistics) observeRouter(record *history.Record) {
	if record.Router == "" || record.IsProbe {
		return
	}
	beganAt := record.ScheduledAt
	if record.AttemptIndex > 0 {
		beganAt = record.StartedAt
	}
	began := s.ensureRouterBucket(record.Router, int64(beganAt)/int64(routerBucketWidth))
	began.AttemptCount++
	if record.Outcome.IsFailure() {
		began.FailedCount++
	}
	if record.FirstTokenAt != 0 {
		began.FirstToken.observe(record.FirstTokenAt.Sub(beganAt))
	}
}

func (s *statistics) mergeRouters(other *statistics) {
	for router, buckets := range other.Routers {
		for bucketIndex := range buckets {
			s.ensureRouterBucket(router, bucketIndex).merge(ensureEntry(buckets, bucketIndex))
		}
	}
}

// measureRouters sums the buckets whose midpoints lie in [from, to), and omits the routers without any.
func (s *statistics) measureRouters(from, to history.Time) (routers []RouterTraffic) {
	for _, name := range slices.Sorted(maps.Keys(s.Routers)) {
		var total routerBucket
		for bucketIndex, added := range s.Routers[name] {
			if midpoint := history.Time(bucketIndex * int64(routerBucketWidth)).Add(routerBucketWidth / 2); midpoint >= from && midpoint < to {
				total.merge(added)
			}
		}
		if total.AttemptCount > 0 {
			routers = append(routers, RouterTraffic{name, total.AttemptCount, total.FailedCount, total.FirstToken.computePercentiles()})
		}
	}
	return routers
}

func (r *Report) buildRouterTable() table {
	section := newTable("Routers", "ROUTER", "ATTEMPTS", "FAILED", "FIRST TOKEN P50", "P99", "MAX")
	for _, router := range r.Traffic.Routers {
		section.addRow(router.Name, router.AttemptCount, router.FailedCount, router.FirstToken.P50, router.FirstToken.P99, router.FirstToken.Max)
	}
	return section
}

func (r *Report) buildRouterSpreadTable() table {
	section := newTable("Routers in each window", "WINDOW", "WITH FAILURES", "LOWEST FIRST TOKEN P99", "MEDIAN", "HIGHEST", "AT")
	for _, window := range r.Windows {
		if len(window.Routers) < 2 {
			continue
		}
		routers := slices.SortedFunc(slices.Values(window.Routers), func(a, b RouterTraffic) int { return cmp.Compare(a.FirstToken.P99, b.FirstToken.P99) })
		slowest, failingCount := routers[len(routers)-1], 0
		for _, router := range routers {
			failingCount += min(router.FailedCount, 1)
		}
		section.addRow(window.Name, fmt.Sprintf("%d of %d", failingCount, len(routers)),
			routers[0].FirstToken.P99, routers[len(routers)/2].FirstToken.P99, slowest.FirstToken.P99, slowest.Name)
	}
	return section
}
