package worker

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestKernelLocksTheTargetAndThePreviousVersionWhereTheyFit(t *testing.T) {
	runWithFixture(t, func(config *Config) { enableSwaps(config); config.HostMemoryLimit = new(units.Bytes(3 * versionSize)) }, func(t *testing.T, f *fixture) {
		previous := f.startSwappableVersion()
		current, target := f.activateVersion(f.pushConfirmedVersion("v2")), f.pushVersion("v3")
		f.stageVersion(target)
		mappings, err := os.ReadFile("/proc/self/smaps")
		require.NoError(t, err)
		for _, version := range []*controlv1.Version{previous, current, target} {
			match := regexp.MustCompile(regexp.QuoteMeta(f.getWeightsPath(version)) + `\n(?s:.*?)VmFlags:(.*)`).FindSubmatch(mappings)
			require.NotNil(t, match, "version %s is not mapped", version.GetName())
			require.Contains(t, string(match[1]), " lo ", "version %s is not locked", version.GetName())
		}
	})
}
