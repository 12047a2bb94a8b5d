package core_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

func TestClientIDsSpreadOverAllCohortsButTheDefault(t *testing.T) {
	var clientCounts [core.CohortCount]int
	for index := range 1000 * core.ClientCohortCount {
		clientCounts[core.SelectCohort(core.HashClientID(fmt.Sprint("user-", index)))]++
	}
	require.Zero(t, clientCounts[core.DefaultCohort])
	require.Greater(t, slices.Min(clientCounts[1:]), 850)
	require.Less(t, slices.Max(clientCounts[1:]), 1150)
}

func TestCohortHashIsStable(t *testing.T) {
	// XXH64 of "a" is 0xd24ec4f1a98c6e5b.
	require.Equal(t, core.Cohort(1+0xd2), core.SelectCohort(core.HashClientID("a")))
}

func TestCohortSetSurvivesEncoding(t *testing.T) {
	expected := []core.Cohort{core.DefaultCohort, 7, 8, core.CohortCount - 1}
	var set core.CohortSet
	require.Empty(t, set.Encode())
	for _, cohort := range expected {
		set.Add(cohort)
	}
	require.Equal(t, expected, slices.Collect(core.DecodeCohortSet(set.Encode()).All()))
	require.Equal(t, core.CohortCount-len(expected), core.GetAllCohorts().Subtract(set).Len())
	require.Equal(t, core.GetAllCohorts(), core.DecodeCohortSet(bytes.Repeat([]byte{0xff}, 100)))
	require.False(t, core.GetAllCohorts().Contains(core.CohortCount))
}
