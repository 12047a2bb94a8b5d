// Package health turns the fleet's status into one list of problems, which
// `gulmora status`, the dashboard and the leader's metrics all show. It has no I/O.
package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxListedCount is the number of names in a message. Problem.Sites and Problem.Nodes have them all.
const maxListedCount = 4

// Limits is the health section of a control node's configuration. Those on traffic apply to each site's own.
type Limits struct {
	ErrorShare     units.Share   `yaml:"error_share"`
	RejectionShare units.Share   `yaml:"rejection_share"`
	FirstTokenP95  time.Duration `yaml:"first_token_p95"`
	InterTokenP95  time.Duration `yaml:"inter_token_p95"`
	// WorkerSpeed is the share of comparable workers' token rate below which a worker is slow.
	WorkerSpeed units.Share `yaml:"worker_speed"`
}

// DefaultLimits suit interactive chat.
func DefaultLimits() Limits {
	return Limits{ErrorShare: 0.01, RejectionShare: 0.1, FirstTokenP95: 3 * time.Second, InterTokenP95: 100 * time.Millisecond, WorkerSpeed: 0.7}
}

// Validate reports the first invalid key.
func (l Limits) Validate() error {
	switch {
	case l.FirstTokenP95 <= 0:
		return fmt.Errorf("first_token_p95 %v must be positive", l.FirstTokenP95)
	case l.InterTokenP95 <= 0:
		return fmt.Errorf("inter_token_p95 %v must be positive", l.InterTokenP95)
	}
	return nil
}

// diagnosis collects the problems of one status.
type diagnosis struct {
	status   *controlv1.Status
	limits   Limits
	problems []*controlv1.Problem
}

// DiagnoseFleet requires a status with its nodes, after RateWorkerSpeeds.
func DiagnoseFleet(status *controlv1.Status, limits Limits) *controlv1.Health {
	d := &diagnosis{status: status, limits: limits}
	d.checkControlGroup()
	d.checkOrigins()
	d.checkRollout()
	d.checkSites()
	d.checkRegions()
	d.checkWorkers()
	d.checkIdentities()
	d.checkCapacity()
	d.checkTraffic()
	slices.SortFunc(d.problems, func(a, b *controlv1.Problem) int { return cmp.Compare(findCodeIndex(a), findCodeIndex(b)) })
	return &controlv1.Health{Problems: d.problems}
}

// checkRegions leaves a region whose sites are all lost or drained to the problems of those sites.
func (d *diagnosis) checkRegions() {
	unserved := slices.DeleteFunc(slices.Clone(d.status.GetKeyRegions()), func(region string) bool {
		return slices.ContainsFunc(d.status.GetSites(), func(site *controlv1.SiteStatus) bool { return site.GetRegion() == region })
	})
	if len(unserved) > 0 {
		d.addProblem(regionUnserved, "No site has the region of some API keys, so every router refuses them: %s.", joinFirst(unserved))
	}
}

func (d *diagnosis) addProblem(code Code, format string, arguments ...any) *controlv1.Problem {
	problem := code.newProblem(format, arguments...)
	d.problems = append(d.problems, problem)
	return problem
}

// addSiteProblem reports the sites for which check returns true, each with its detail.
func (d *diagnosis) addSiteProblem(code Code, summary string, check func(*controlv1.SiteStatus) (detail string, isAffected bool)) {
	var names, descriptions []string
	for _, site := range d.status.GetSites() {
		if detail, isAffected := check(site); isAffected {
			names, descriptions = append(names, site.GetName()), append(descriptions, appendDetail(site.GetName(), detail))
		}
	}
	if len(names) > 0 {
		d.addProblem(code, "%s: %s.", summary, joinFirst(descriptions)).Sites = names
	}
}

// addNodeProblem reports nodes, if there are any, with the reason of the first that has one.
func (d *diagnosis) addNodeProblem(code Code, summary string, nodes []*controlv1.NodeStatus) {
	if len(nodes) > 0 {
		d.problems = append(d.problems, code.newNodeProblem(summary, nodes))
	}
}

func appendDetail(text, detail string) string {
	if detail == "" {
		return text
	}
	return text + " (" + detail + ")"
}

func joinFirst(items []string) string {
	if len(items) <= maxListedCount {
		return strings.Join(items, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(items[:maxListedCount], ", "), len(items)-maxListedCount)
}
