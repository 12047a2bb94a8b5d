package worker

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestTargetStopsCountingWhileItsFilesAreDamaged(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, string){
		"deleted": func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
		"modified": func(t *testing.T, path string) {
			enginetest.CorruptFile(t, path)
			// In real time the write can fall in the same tick as the download.
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, limitToOneVersion, func(t *testing.T, f *fixture) {
				f.activateVersion(f.pushVersion("v1"))
				target := f.pushVersion("v2")
				f.stageVersion(target)
				time.Sleep(3 * time.Second)
				// The origin must neither repair the file, nor find the damage by fetching it.
				f.seeder.SetDesiredState(relay.DesiredState{Members: f.members})
				time.Sleep(time.Second)
				require.NoError(t, f.seed.RemoveExcept())
				_, directory, err := store.InspectVersion(f.workerNode.Config.DataDir, controlapi.GetDigest(target))
				require.NoError(t, err)
				damage(t, filepath.Join(directory, "weights"))
				time.Sleep(5 * time.Second)
				require.False(t, controlapi.HasCompleteCopy(f.getVersionReport(target)))
				f.waitForState(f.pushVersion("v2"), stateVerified)
			})
		})
	}
}
