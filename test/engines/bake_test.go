package engines

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestABakeRollsBackAContextThatIsTooShortForProduction(t *testing.T) {
	t.Parallel()
	server := enginetest.GetLlamaServer(t)
	lab := startFleet(t, fleetOptions{
		server: server, residentVersionLimit: 2, sites: newSites(2),
		workerSettings: yamlfile.Settings{}.With("engine.openai.allowed_arguments", release.Allowlist{"--ctx-size": `\d+`}),
	})
	files := server.GenerateModel(3)
	files[release.FileName] = []byte("arguments: [--ctx-size, 512]")
	lab.pushVersion(t, "short", files)
	sendProductionChat := func() error {
		time.Sleep(50 * time.Millisecond)
		_, err := sendChat(t, lab.clients[0], strings.Repeat("x", 400))
		return err
	}
	for range 10 {
		require.NoError(t, sendProductionChat())
	}

	exited := make(chan error, 1)
	go func() { exited <- lab.NewCommand(t.Context(), "rollout", "start", "short", "--bake", "1m").Run() }()
	for len(exited) == 0 {
		_ = sendProductionChat()
	}
	var exitErr *exec.ExitError
	require.ErrorAs(t, <-exited, &exitErr)
	require.Equal(t, 1, exitErr.ExitCode())
	require.NoError(t, sendProductionChat())
	require.Regexp(t, `(?s)short \(epoch 2\) was rolled back.*regression engine rejections.*v1 is active as epoch 3`, lab.Run(t, "rollout", "history"))
}
