package origin

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/synthetic"
)

func TestFlagOverrulesASuspicionButNoDefect(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		request := push.Request{Directory: t.TempDir(), Name: "v1", Manifest: manifestOptions}
		require.NoError(t, os.WriteFile(filepath.Join(request.Directory, "config.json"), []byte(`{"architectures": ["LlamaForCausalLM"]}`), 0o600))
		f.requireRefusal(t, request, "(?s)no file beside it has weights.*--accept-suspected-defects")

		var warning error
		request.AcceptsSuspectedDefects, request.ReportWarning = true, func(err error) { warning = err }
		require.True(t, f.origins[0].hasCopy(f.publishVersion(t, request)))
		require.ErrorContains(t, warning, "no file beside it has weights")

		request.Name = "v2"
		require.NoError(t, os.WriteFile(filepath.Join(request.Directory, "model.gguf"), []byte("GGUF"), 0o600))
		f.requireRefusal(t, request, "it is truncated")
	})
}

func TestStoredVersionWithHiddenFilesOrOutsideLinksStaysRepairableAndABase(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, name := range []string{".gitattributes", "link"} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
				base := newRequest(t, "v1", synthetic.Options{Recipe: &synthetic.Recipe{}})
				tuned := newRequest(t, "v2", synthetic.Options{From: base.Directory, Seed: 2, Recipe: &synthetic.Recipe{Drift: 1e-3}})
				outsidePath := filepath.Join(t.TempDir(), "outside")
				require.NoError(t, os.WriteFile(outsidePath, []byte("text"), 0o600))
				require.NoError(t, os.Symlink(outsidePath, filepath.Join(base.Directory, name)))
				storage, err := manifest.OpenDirectory(base.Directory)
				require.NoError(t, err)
				source, err := manifest.Scan(storage, manifest.SelectLegacy)
				require.NoError(t, err)
				stored, err := source.BuildManifest(t.Context(), manifestOptions, func(int64) {})
				require.NoError(t, err)
				require.NoError(t, f.control.RegisterVersion(t.Context(), "v1", stored.Digest(), stored.TotalBytes()))
				require.Equal(t, stored.Digest(), f.publishVersion(t, base))

				var isCoded atomic.Bool
				tuned.BaseDirectory, tuned.ReportProgress = base.Directory, func(progress push.Progress) { isCoded.Store(progress.Base == "v1") }
				f.publishVersion(t, tuned)
				require.True(t, isCoded.Load())

				require.NoError(t, os.WriteFile(outsidePath, []byte("else"), 0o600))
				f.requireRefusal(t, base, "a name never changes its content|outside the directory")
				if base.Name = "copy"; name == "link" {
					f.requireRefusal(t, base, "outside the directory")
				} else {
					pushed, err := f.client.Publish(t.Context(), base)
					require.NoError(t, err)
					require.Len(t, pushed.Files(), len(stored.Files())-1)
				}
			})
		})
	}
}
