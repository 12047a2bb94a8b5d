package origin

import (
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/synthetic"
)

func TestPushIsCodedAgainstALocalCopyOfARegisteredVersion(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, expectedShare := range map[string]float64{"history": 0.44, "flag": 0.44, "deleted directory": 0.70, "overwritten directory": 0.70, "corrupt origin": 0} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
				base := newRequest(t, "v1", synthetic.Options{Recipe: &synthetic.Recipe{}})
				tuned := newRequest(t, "v2", synthetic.Options{From: base.Directory, Seed: 2, Recipe: &synthetic.Recipe{Drift: 1e-3}})
				base.History = push.History(t.TempDir())
				tuned.History = base.History
				baseDigest := f.publishVersion(t, base)
				switch name {
				case "flag":
					tuned.History, tuned.BaseDirectory = "", base.Directory
				case "deleted directory":
					require.NoError(t, os.RemoveAll(base.Directory))
				case "overwritten directory":
					require.NoError(t, os.RemoveAll(base.Directory))
					require.NoError(t, os.CopyFS(base.Directory, os.DirFS(tuned.Directory)))
				case "corrupt origin":
					require.NoError(t, faultdisk.CorruptVersion(f.origins[0].node.Config.DataDir, baseDigest, 10))
				}
				var mutex sync.Mutex
				var last push.Progress
				tuned.ReportProgress = func(progress push.Progress) {
					mutex.Lock()
					defer mutex.Unlock()
					last = progress
				}
				require.True(t, f.origins[0].hasCopy(f.publishVersion(t, tuned)))
				require.Equal(t, name == "history" || name == "flag", last.Base == "v1")
				if expectedShare > 0 {
					require.InDelta(t, expectedShare, float64(last.WireBytes)/modelSize, 0.02)
				}
			})
		})
	}
}
