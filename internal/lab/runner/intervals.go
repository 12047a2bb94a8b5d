package runner

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// FaultRecord is an interval throughout which a fault was in effect.
type FaultRecord struct {
	step      string
	Injection *cluster.Injection
	// To is zero if the fault did not end.
	From, To time.Time
}

// listOutages returns when a site had a frozen router, which cannot return errors.
func listOutages(faults []*FaultRecord) []checker.SiteInterval {
	var outages []checker.SiteInterval
	for _, record := range faults {
		kind := record.Injection.Spec.Kind
		for _, node := range record.Injection.Nodes {
			if node.Role == core.RoleRouter && (kind == fault.Pause || kind == fault.SilentCrash) {
				outages = append(outages, checker.SiteInterval{Site: node.Site, From: record.From, To: record.To})
			}
		}
	}
	return outages
}

// minWitnessCount is the number of sites with routers from which a fleet has witnesses.
const minWitnessCount = 3

// leaseSources is the nodes from which a site can get a lease.
type leaseSources struct {
	controls, routers []clusterfile.Node
	extensionLimit    time.Duration
}

// listIsolations returns when the injected faults left a site without a path to any majority of the control nodes,
// and without a majority of witnesses that may still extend its leases. It does not consult the system under test.
func listIsolations(faults []*FaultRecord, sites []core.SiteName, sources leaseSources) []checker.SiteInterval {
	var isolations []checker.SiteInterval
	openIndexes := make(map[core.SiteName]int)
	// extensionsEnd is zero while some site reaches a control majority.
	var extensionsEnd time.Time
	instants := listFaultChanges(faults)
	for _, record := range faults {
		instants = append(instants, record.From.Add(sources.extensionLimit))
	}
	slices.SortFunc(instants, time.Time.Compare)
	for _, instant := range instants {
		active := selectActiveFaults(faults, instant)
		reachesControl := func(site core.SiteName) bool { return active.reachesControlMajority(site, sources.controls) }
		if slices.ContainsFunc(sites, reachesControl) {
			extensionsEnd = time.Time{}
		} else if extensionsEnd.IsZero() {
			extensionsEnd = instant.Add(sources.extensionLimit)
		}
		mayExtend := sources.extensionLimit > 0 && (extensionsEnd.IsZero() || instant.Before(extensionsEnd))
		for _, site := range sites {
			index, wasIsolated := openIndexes[site]
			switch isIsolated := !reachesControl(site) && (!mayExtend || !active.reachesWitnessMajority(site, sources.routers)); {
			case isIsolated && !wasIsolated:
				openIndexes[site] = len(isolations)
				isolations = append(isolations, checker.SiteInterval{Site: site, From: instant})
			case !isIsolated && wasIsolated:
				isolations[index].To = instant
				delete(openIndexes, site)
			}
		}
	}
	return isolations
}

// listFaultChanges returns, in ascending order, when a fault began or ended.
func listFaultChanges(faults []*FaultRecord) []time.Time {
	var changes []time.Time
	for _, record := range faults {
		changes = append(changes, record.From, record.To)
	}
	slices.SortFunc(changes, time.Time.Compare)
	return slices.DeleteFunc(changes, time.Time.IsZero)
}

// faultSet is the faults in effect at one instant.
type faultSet []*cluster.Injection

func selectActiveFaults(faults []*FaultRecord, instant time.Time) (active faultSet) {
	for _, record := range faults {
		if !record.From.After(instant) && (record.To.IsZero() || record.To.After(instant)) {
			active = append(active, record.Injection)
		}
	}
	return active
}

// reachesControlMajority follows paths through any number of control nodes.
func (s faultSet) reachesControlMajority(site core.SiteName, controls []clusterfile.Node) bool {
	unreached, reachedCount := filterNodes(controls, s.isResponsive), 0
	for frontier := []core.SiteName{site}; len(frontier) > 0; frontier = frontier[1:] {
		unreached = slices.DeleteFunc(unreached, func(control clusterfile.Node) bool {
			isReached := s.areConnected(frontier[0], control.Site)
			if isReached {
				frontier = append(frontier, control.Site)
				reachedCount++
			}
			return isReached
		})
	}
	return 2*reachedCount > len(controls)
}

// reachesWitnessMajority counts only direct links. Any responsive router may be its site's witness.
func (s faultSet) reachesWitnessMajority(site core.SiteName, routers []clusterfile.Node) bool {
	witnessSites, reachedSites := map[core.SiteName]bool{}, map[core.SiteName]bool{}
	for _, router := range routers {
		witnessSites[router.Site] = true
		if s.isResponsive(router) && s.areConnected(site, router.Site) {
			reachedSites[router.Site] = true
		}
	}
	return len(witnessSites) >= minWitnessCount && 2*len(reachedSites) > len(witnessSites)
}

func (s faultSet) isResponsive(node clusterfile.Node) bool {
	silencingKinds := []fault.Kind{fault.Crash, fault.SilentCrash, fault.Pause, fault.Disconnect}
	return !slices.ContainsFunc(s, func(injection *cluster.Injection) bool {
		return slices.Contains(silencingKinds, injection.Spec.Kind) && injection.HasNode(node.Name)
	})
}

func (s faultSet) areConnected(first, second core.SiteName) bool {
	return !slices.ContainsFunc(s, func(injection *cluster.Injection) bool {
		return injection.Spec.Kind == fault.Partition && (injection.AffectsLink(first, second) || injection.AffectsLink(second, first))
	})
}
