package workerview_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/workerview"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
)

func TestViewHasTheOwnSiteAndTheFirstWorkersOfOthers(t *testing.T) {
	var members, expected []core.Member
	for site, workerCount := range map[core.SiteName]int{"own": 200, "large": 200, "small": 5} {
		var workers []core.Member
		for index := range workerCount {
			workers = append(workers, core.Member{Name: core.NodeName(fmt.Sprint(site, "-worker", index)), Role: core.RoleWorker, Site: site})
		}
		slices.SortFunc(workers, func(a, b core.Member) int { return scheduler.CompareRank(&a, &b) })
		members = append(members, workers...)
		if site == "large" {
			workers = workers[:scheduler.MaxRemoteWorkerCount]
		}
		expected = append(expected, workers...)
		for _, role := range []core.Role{core.RoleControl, core.RoleOrigin, core.RoleRouter} {
			other := core.Member{Name: core.NodeName(fmt.Sprint(site, "-", role)), Role: role, Site: site}
			if members = append(members, other); role != core.RoleRouter || site == "own" {
				expected = append(expected, other)
			}
		}
	}
	registry := &controlv1.Registry{LogIndex: 7, Members: controlapi.EncodeMembers(members), DrainedSites: []string{"large"}}
	original := proto.CloneOf(registry)

	view := workerview.SelectMembers(registry, "own")
	require.ElementsMatch(t, expected, controlapi.ListMembers(view))
	require.True(t, proto.Equal(original, registry))
	require.True(t, proto.Equal(view, workerview.SelectMembers(view, "own")))
	view.Members = registry.GetMembers()
	require.True(t, proto.Equal(original, view))
	require.Nil(t, workerview.SelectMembers(nil, "own"))
}
