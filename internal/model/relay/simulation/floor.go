package simulation

import (
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/relay/mincut"
)

func (s *Site) getName() core.SiteName { return core.SiteName(fmt.Sprintf("site%02d", s.index)) }

// RecordNetwork makes ComputeFloor use the current caps and running origins from now on.
func (f *Fleet) RecordNetwork() {
	network := mincut.Network{Links: map[mincut.Link]units.Bandwidth{}}
	for _, site := range f.Sites {
		caps := mincut.Site{Name: site.getName(), Ingress: site.Ingress.Bandwidth, Egress: site.Egress.Bandwidth, WorkerCount: len(site.Workers)}
		for _, worker := range site.Workers {
			caps.WorkerBandwidth = max(caps.WorkerBandwidth, worker.Ingress.Bandwidth)
		}
		for _, origin := range site.Origins {
			if origin.isRunning() {
				caps.Origins = append(caps.Origins, origin.Egress.Bandwidth)
			}
		}
		for index, link := range site.Links {
			network.Links[mincut.Link{From: caps.Name, To: f.Sites[index].getName()}] = link.Bandwidth
		}
		network.Sites = append(network.Sites, caps)
	}
	f.phases = append(f.phases, mincut.Phase{Start: f.now - f.rolloutStartedAt, Network: network})
}

// ComputeFloor returns the time in which the minimum cut of the recorded networks carries the model.
func (f *Fleet) ComputeFloor() time.Duration {
	var requiredSites []core.SiteName
	for _, site := range f.Sites {
		if len(site.Workers) > 0 {
			requiredSites = append(requiredSites, site.getName())
		}
	}
	return mincut.ComputeTransferTime(f.phases, units.Bytes(f.model.GetTotalBytes()), requiredSites)
}

// ScaleCaps multiplies every cap by the factor that makes the floor of a rollout without faults equal to floor.
func (f *Fleet) ScaleCaps(floor time.Duration) {
	f.rolloutStartedAt = f.now
	f.RecordNetwork()
	factor := units.Bandwidth(f.ComputeFloor().Seconds() / floor.Seconds())
	f.phases = nil
	for _, site := range f.Sites {
		site.Ingress.Bandwidth *= factor
		site.Egress.Bandwidth *= factor
		for index := range site.Links {
			site.Links[index].Bandwidth *= factor
		}
	}
	for _, node := range f.nodes {
		node.Ingress.Bandwidth *= factor
		node.Egress.Bandwidth *= factor
	}
}
