package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// Limits of a topology.
const (
	MaxSiteCount    = 64
	MaxNodeCount    = 8192
	MaxControlCount = 9
	MaxSlotCount    = 1 << 20
	MaxDelay        = 10 * time.Second
)

// Validate checks the limits, the names and every reference to a site.
func (t Topology) Validate() error {
	// The counts bound the allocations of the later checks.
	if err := t.validateCounts(); err != nil {
		return err
	}
	sites := t.SiteNames()
	for role := range t.Settings {
		if !role.IsNode() {
			return fmt.Errorf("settings: key %q is not control, router, worker or origin", role)
		}
	}
	if t.LeaseTTL < 0 {
		return fmt.Errorf("lease_ttl is %s, must not be negative", t.LeaseTTL)
	}
	return errors.Join(
		checkSitesExist("control_sites", sites, t.ControlSites...),
		checkSitesExist("origin_sites", sites, t.OriginSites...),
		checkSitesExist("operator_site", sites, cmp.Or(t.OperatorSite, sites[0])),
		t.validateNames(),
		t.Network.validate(sites),
	)
}

func (t Topology) validateCounts() error {
	problems := []error{
		core.CheckRange("router_cores", t.RouterCoreCount, 0, 1024),
		core.CheckRange("site_count", t.SiteCount, 1, MaxSiteCount),
		core.CheckRange("length of sites", len(t.Sites), 0, MaxSiteCount),
		core.CheckRange("workers", t.WorkerCount, 1, MaxNodeCount),
		core.CheckRange("routers", t.RouterCount, 1, MaxNodeCount),
		core.CheckRange("slots", t.SlotCount, 1, MaxSlotCount),
		core.CheckRange("controls", t.ControlCount, 1, MaxControlCount),
		core.CheckRange("length of control_sites", len(t.ControlSites), 0, MaxControlCount),
	}
	for index, site := range t.Sites {
		field := fmt.Sprintf("sites[%d].", index)
		problems = append(problems,
			core.CheckRange(field+"workers", site.WorkerCount, 0, MaxNodeCount),
			core.CheckRange(field+"routers", site.RouterCount, 0, MaxNodeCount),
			core.CheckRange(field+"slots", site.SlotCount, 0, MaxSlotCount))
		for _, slotCount := range site.WorkerSlots {
			problems = append(problems, core.CheckRange(field+"worker_slots", slotCount, 1, MaxSlotCount))
		}
		if len(site.WorkerSlots) > 0 && (site.WorkerCount != 0 || site.SlotCount != 0) {
			problems = append(problems, fmt.Errorf("%sworker_slots excludes workers and slots", field))
		}
	}
	return errors.Join(problems...)
}

// validateNames checks that sites and nodes share one namespace without
// duplicates, because a fault's target may be either.
func (t Topology) validateNames() error {
	nodes := t.Nodes()
	if err := core.CheckRange("node count", len(nodes), 1, MaxNodeCount); err != nil {
		return err
	}
	var names []string
	for _, site := range t.SiteNames() {
		names = append(names, string(site))
	}
	for _, node := range nodes {
		names = append(names, string(node.Name))
	}
	seen := make(map[string]bool)
	for _, name := range names {
		if err := core.ValidateName(name); err != nil {
			return fmt.Errorf("sites: %w", err)
		}
		if seen[name] {
			return fmt.Errorf("sites: two sites or nodes are named %q", name)
		}
		seen[name] = true
	}
	return nil
}

func (n Network) validate(sites []core.SiteName) error {
	problems := []error{
		core.CheckRange("network.min_round_trip", n.MinRoundTrip, 0, MaxDelay),
		core.CheckRange("network.max_round_trip", n.MaxRoundTrip, n.MinRoundTrip, MaxDelay),
		core.CheckRange("network.jitter", n.Jitter, 0, MaxDelay),
		n.RoundTrips.validate("network.round_trips", sites),
		n.LinkBandwidths.validate("network.link_bandwidths", sites),
	}
	for from, row := range n.RoundTrips {
		for to, roundTrip := range row {
			field := fmt.Sprintf("network.round_trips.%s.%s", from, to)
			problems = append(problems, core.CheckRange(field, roundTrip, 0, MaxDelay))
			if reverse, ok := n.RoundTrips[to][from]; ok && from < to && reverse != roundTrip {
				problems = append(problems, fmt.Errorf("%s is %s, but the reverse entry is %s", field, roundTrip, reverse))
			}
		}
	}
	return errors.Join(problems...)
}

func (m Matrix[Value]) validate(field string, sites []core.SiteName) error {
	for from, row := range m {
		for to := range row {
			if from == to {
				return fmt.Errorf("%s: site %q has an entry for itself", field, from)
			}
			if err := checkSitesExist(field, sites, from, to); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkSitesExist(field string, sites []core.SiteName, references ...core.SiteName) error {
	for _, reference := range references {
		if !slices.Contains(sites, reference) {
			return fmt.Errorf("%s: site %q is not one of %v", field, reference, sites)
		}
	}
	return nil
}
