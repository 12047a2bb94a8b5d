package runner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

func TestListIsolations(t *testing.T) {
	sites := []core.SiteName{"a", "b", "c"}
	var controls, routers []clusterfile.Node
	for _, site := range sites {
		controls = append(controls, clusterfile.Node{Member: core.Member{Name: core.NodeName("control-" + site), Site: site}})
		routers = append(routers, clusterfile.Node{Member: core.Member{Name: core.NodeName("router-" + site), Site: site}})
	}
	newRecord := func(spec fault.Spec, siteIndex int, fromSecond, toSecond int64) *FaultRecord {
		injection := &cluster.Injection{Spec: spec, Nodes: controls[siteIndex:][:1], Sites: sites[siteIndex:][:1]}
		return &FaultRecord{Injection: injection, From: time.Unix(fromSecond, 0), To: time.Unix(toSecond, 0)}
	}
	newInterval := func(site core.SiteName, fromSecond, toSecond int64) checker.SiteInterval {
		return checker.SiteInterval{Site: site, From: time.Unix(fromSecond, 0), To: time.Unix(toSecond, 0)}
	}
	crash, oneWay := fault.Spec{Kind: fault.Crash}, fault.Spec{Kind: fault.Partition, Direction: fault.Inbound}
	routerCrash := &FaultRecord{Injection: &cluster.Injection{Spec: crash, Nodes: routers[1:]}, From: time.Unix(4, 0), To: time.Unix(6, 0)}
	isolateAll := func(fromSecond, toSecond int64) []checker.SiteInterval {
		return []checker.SiteInterval{newInterval("a", fromSecond, toSecond), newInterval("b", fromSecond, toSecond), newInterval("c", fromSecond, toSecond)}
	}
	for name, test := range map[string]struct {
		faults []*FaultRecord
		// expected is without witnesses, and expectedWithWitnesses is for an extension limit of 10 s.
		expected, expectedWithWitnesses []checker.SiteInterval
	}{
		"minority crash": {faults: []*FaultRecord{newRecord(crash, 0, 1, 9)}},
		"one link cut":   {faults: []*FaultRecord{newRecord(fault.Spec{Kind: fault.Partition, Peers: sites[1:2]}, 0, 1, 9)}},
		"overlapping one-way partitions": {
			faults:                []*FaultRecord{newRecord(oneWay, 0, 1, 5), newRecord(oneWay, 0, 4, 9)},
			expected:              []checker.SiteInterval{newInterval("a", 1, 9)},
			expectedWithWitnesses: []checker.SiteInterval{newInterval("a", 1, 9)},
		},
		"partition and crash leave no majority": {
			faults:                []*FaultRecord{newRecord(oneWay, 0, 1, 9), newRecord(crash, 1, 3, 5)},
			expected:              []checker.SiteInterval{newInterval("a", 1, 9), newInterval("b", 3, 5), newInterval("c", 3, 5)},
			expectedWithWitnesses: []checker.SiteInterval{newInterval("a", 1, 9)},
		},
		"an outage outlasts the extensions": {
			faults:                []*FaultRecord{newRecord(crash, 0, 1, 30), newRecord(crash, 1, 3, 20)},
			expected:              isolateAll(3, 20),
			expectedWithWitnesses: isolateAll(13, 20),
		},
		"both majorities crash": {
			faults:                []*FaultRecord{newRecord(crash, 0, 1, 9), newRecord(crash, 1, 1, 9), routerCrash},
			expected:              isolateAll(1, 9),
			expectedWithWitnesses: isolateAll(4, 6),
		},
	} {
		require.Equal(t, test.expected, listIsolations(test.faults, sites, leaseSources{controls, routers, 0}), name)
		require.Equal(t, test.expected, listIsolations(test.faults, sites, leaseSources{controls, routers[:2], time.Hour}), name)
		require.Equal(t, test.expectedWithWitnesses, listIsolations(test.faults, sites, leaseSources{controls, routers, 10 * time.Second}), name)
	}
}
