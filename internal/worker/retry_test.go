package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestWrongAnswerDoesNotAwaitARetry(t *testing.T) {
	runWithFixture(t, limitToOneVersion, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		wrong := f.pushFiles("wrong", enginetest.Files{
			"weights": make([]byte, versionSize), release.FileName: []byte("checks: [{name: sum, request: {prompt: Hi}, expect: xyz}]"),
		})
		f.setTarget(wrong, workerName)
		f.waitForState(wrong, stateFailed)
		f.setTarget(wrong)
		f.waitForState(v1, stateReady)
		require.Contains(t, f.getVersionReport(wrong).GetError(), "check `sum`")
		require.False(t, f.getVersionReport(wrong).GetAwaitsRetry())
	})
}
