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
	var controls []clusterfile.Node
	for _, site := range sites {
		controls = append(controls, clusterfile.Node{Member: core.Member{Name: core.NodeName("control-" + site), Site: site}})
	}
	newRecord := func(spec fault.Spec, siteIndex int, fromSecond, toSecond int64) *faultRecord {
		injection := &cluster.Injection{Spec: spec, Nodes: controls[siteIndex:][:1], Sites: sites[siteIndex:][:1]}
		return &faultRecord{injection: injection, from: time.Unix(fromSecond, 0), to: time.Unix(toSecond, 0)}
	}
	newInterval := func(site core.SiteName, fromSecond, toSecond int64) checker.SiteInterval {
		return checker.SiteInterval{Site: site, From: time.Unix(fromSecond, 0), To: time.Unix(toSecond, 0)}
	}
	crash, oneWay := fault.Spec{Kind: fault.Crash}, fault.Spec{Kind: fault.Partition, Direction: fault.Inbound}
	for name, test := range map[string]struct {
		faults   []*faultRecord
		expected []checker.SiteInterval
	}{
		"minority crash": {faults: []*faultRecord{newRecord(crash, 0, 1, 9)}},
		"one link cut":   {faults: []*faultRecord{newRecord(fault.Spec{Kind: fault.Partition, Peers: sites[1:2]}, 0, 1, 9)}},
		"overlapping one-way partitions": {
			faults:   []*faultRecord{newRecord(oneWay, 0, 1, 5), newRecord(oneWay, 0, 4, 9)},
			expected: []checker.SiteInterval{newInterval("a", 1, 9)},
		},
		"partition and crash leave no majority": {
			faults:   []*faultRecord{newRecord(oneWay, 0, 1, 9), newRecord(crash, 1, 3, 5)},
			expected: []checker.SiteInterval{newInterval("a", 1, 9), newInterval("b", 3, 5), newInterval("c", 3, 5)},
		},
	} {
		require.Equal(t, test.expected, listIsolations(test.faults, sites, controls), name)
	}
}
