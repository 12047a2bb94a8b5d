package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/control/state/goldenlog"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/released"
	"github.com/gulmora/gulmora/internal/core/slowtest"
)

// A failure means that members of two releases would diverge. Make the change depend on the latest cluster version.
func TestEntriesOfReleasedClusterVersionsKeepTheirResults(t *testing.T) {
	slowtest.SkipIfShort(t)
	require.Equal(t, core.LatestClusterVersion-1, released.Binaries[len(released.Binaries)-1].ClusterVersion, "record the golden log of the previous cluster version")
	for _, binary := range released.Binaries {
		t.Run(binary.Tag, func(t *testing.T) {
			t.Parallel()
			steps, err := goldenlog.ReadFile("testdata/" + binary.Tag + ".log.gz")
			require.NoError(t, err)
			require.NotEmpty(t, steps)
			var machine *state.State
			for _, step := range steps {
				if step.Snapshot != nil {
					machine, err = state.DecodeSnapshot(step.Snapshot)
					require.NoError(t, err)
					continue
				}
				result, err := goldenlog.ApplyStep(machine, step)
				require.NoError(t, err)
				checksum, err := goldenlog.Release(binary).ComputeChecksum(result)
				require.NoError(t, err)
				if checksum != step.Checksum {
					entry, _ := state.DecodeEntry(step.Entry)
					t.Fatalf("at cluster version %d, entry %d has another result than in the release: %v\n`go run ./internal/control/state/goldenlog/record -tag %s` prints both states",
						machine.GetClusterVersion(), step.Index, entry, binary.Tag)
				}
			}
		})
	}
}
