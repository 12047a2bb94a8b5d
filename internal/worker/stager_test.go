package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
)

func TestEmptiedOriginRefillsFromRetainedVersions(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.RetainedVersionCount = 3 })
	var digests []core.Digest
	for _, name := range []string{"v1", "v2", "v3"} {
		digests = append(digests, controlapi.GetDigest(f.activateVersion(f.pushVersion(name))))
	}
	f.stopWorker()
	require.NoError(t, f.seed.RemoveExcept())
	f.startWorker()
	f.sendDesiredState()
	for _, digest := range digests {
		f.waitUntil(func() bool {
			version, found := f.seed.Lookup(digest)
			return found && version.GetStatus().Complete
		})
	}
}
