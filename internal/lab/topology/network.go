package topology

import (
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
)

// Matrix holds a value for some ordered pairs of sites: Matrix[from][to].
type Matrix[Value any] map[core.SiteName]map[core.SiteName]Value

// Network describes the emulated network. A bandwidth of 0 means no cap, and
// every cap applies to each direction separately.
type Network struct {
	// Sites lie on a ring in their listed order. Adjacent sites are
	// MinRoundTrip apart, and the most distant pair MaxRoundTrip.
	MinRoundTrip time.Duration `yaml:"min_round_trip"`
	MaxRoundTrip time.Duration `yaml:"max_round_trip"`
	// RoundTrips overrides the ring. An entry applies to both directions.
	RoundTrips Matrix[time.Duration] `yaml:"round_trips,omitempty"`
	// Jitter is the largest random addition to a round trip.
	Jitter time.Duration `yaml:"jitter,omitempty"`

	LinkBandwidth units.Bandwidth `yaml:"link_bandwidth,omitempty"`
	// LinkBandwidths overrides LinkBandwidth. An entry applies to one direction.
	LinkBandwidths   Matrix[units.Bandwidth] `yaml:"link_bandwidths,omitempty"`
	SiteBandwidth    units.Bandwidth         `yaml:"site_bandwidth,omitempty"`
	MachineBandwidth units.Bandwidth         `yaml:"machine_bandwidth,omitempty"`
	// RouterBandwidth and OriginBandwidth replace the machine cap for their roles.
	RouterBandwidth units.Bandwidth `yaml:"router_bandwidth,omitempty"`
	OriginBandwidth units.Bandwidth `yaml:"origin_bandwidth,omitempty"`
}

// Link is the directed path from one site to another.
type Link struct {
	From, To  core.SiteName
	RoundTrip time.Duration
	Bandwidth units.Bandwidth
}

// Links returns a link for every ordered pair of distinct sites.
func (t Topology) Links() []Link {
	names := t.SiteNames()
	var links []Link
	for fromIndex, from := range names {
		for toIndex, to := range names {
			if from == to {
				continue
			}
			link := Link{From: from, To: to, Bandwidth: t.Network.LinkBandwidth}
			if bandwidth, ok := t.Network.LinkBandwidths[from][to]; ok {
				link.Bandwidth = bandwidth
			}
			var ok bool
			if link.RoundTrip, ok = t.Network.lookUpRoundTrip(from, to); !ok {
				link.RoundTrip = t.Network.computeRingRoundTrip(fromIndex, toIndex, len(names))
			}
			links = append(links, link)
		}
	}
	return links
}

func (n Network) lookUpRoundTrip(from, to core.SiteName) (time.Duration, bool) {
	if roundTrip, ok := n.RoundTrips[from][to]; ok {
		return roundTrip, true
	}
	roundTrip, ok := n.RoundTrips[to][from]
	return roundTrip, ok
}

// computeRingRoundTrip interpolates by the distance between two site indexes.
// All pairs of a three-site ring are adjacent, so three sites lie on a line.
func (n Network) computeRingRoundTrip(fromIndex, toIndex, siteCount int) time.Duration {
	distance := max(fromIndex-toIndex, toIndex-fromIndex)
	if siteCount > 3 {
		distance = min(distance, siteCount-distance)
	}
	maxDistance := max(siteCount/2, 2)
	return n.MinRoundTrip + (n.MaxRoundTrip-n.MinRoundTrip)*time.Duration(distance-1)/time.Duration(maxDistance-1)
}
