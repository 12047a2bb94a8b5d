// Package clients tests unmodified client programs against a cluster of real processes.
package clients

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/lab/labtest"
)

// singleWorkerLab has one worker, so that its loss leaves nowhere to resume.
type singleWorkerLab struct {
	*labtest.Lab
	test    *testing.T
	baseURL string
}

func startLab(t *testing.T, program string) singleWorkerLab {
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("%s is not on PATH", program)
	}
	topology := labtest.NewTopology()
	topology.SiteCount, topology.WorkerCount = 1, 1
	lab := labtest.Start(t, labtest.Options{Topology: topology})
	return singleWorkerLab{lab, t, lab.File.NodesWithRole(core.RoleRouter)[0].URL + "/v1"}
}

// reaction applies `lab fault ACTION` to the worker at the first output line
// that contains marker.
type reaction struct{ marker, action string }

// runClient runs a program that must succeed, and returns its combined output.
func (l singleWorkerLab) runClient(pending *reaction, program string, arguments ...string) string {
	l.test.Helper()
	ctx, cancel := context.WithTimeout(l.test.Context(), labtest.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, program, arguments...)
	command.Env = append(os.Environ(), "OPENAI_BASE_URL="+l.baseURL, "OPENAI_API_KEY="+l.File.APIKey)
	pipe, err := command.StdoutPipe()
	require.NoError(l.test, err)
	command.Stderr = command.Stdout
	require.NoError(l.test, command.Start())
	var output strings.Builder
	for scanner := bufio.NewScanner(pipe); scanner.Scan(); {
		output.WriteString(scanner.Text() + "\n")
		if pending != nil && strings.Contains(scanner.Text(), pending.marker) {
			l.Run(l.test, "lab", "fault", pending.action, "site1-worker1")
			pending = nil
		}
	}
	require.NoError(l.test, command.Wait(), output.String())
	require.Nil(l.test, pending, "the marker is not in the output:\n%s", &output)
	return output.String()
}

func TestNodeClient(t *testing.T) {
	if _, err := os.Stat("testdata/node/node_modules/openai"); err != nil {
		t.Skip("the openai package is absent; run: npm install --prefix test/clients/testdata/node")
	}
	const script = "testdata/node/client.js"
	lab := startLab(t, "node")
	lab.runClient(nil, "node", script, "testRequests")
	lab.runClient(&reaction{"token", "kill"}, "node", script, "testMidStreamError")
	lab.runClient(&reaction{"status 503", "start"}, "node", script, "testRetry")
}

func TestCurl(t *testing.T) {
	slowtest.SkipIfShort(t)
	lab := startLab(t, "curl")
	postChat := func(pending *reaction, fields string, flags ...string) string {
		return lab.runClient(pending, "curl", append(flags, "--silent", "--show-error", "--no-buffer", "--include",
			"--header", "Authorization: Bearer "+lab.File.APIKey, "--header", "Content-Type: application/json",
			"--data", `{"model":"gulmora","messages":[{"role":"user","content":"Hi"}],`+fields+`}`, lab.baseURL+"/chat/completions")...)
	}
	const threeTokens = `"content":"([0-9a-f]{6} ){3}"`

	for _, flags := range [][]string{
		nil, {"--http1.0"}, {"--compressed"}, {"--header", "Expect: 100-continue"}, {"--header", "Transfer-Encoding: chunked"},
	} {
		require.Regexp(t, `(?s)Gulmora-Epoch: 1\n.*`+threeTokens, postChat(nil, `"max_tokens":3`, flags...), flags)
		require.Regexp(t, `"finish_reason":"length".*\n\ndata: \[DONE\]\n\n$`, postChat(nil, `"max_tokens":3,"stream":true`, flags...), flags)
	}

	failed := postChat(&reaction{"data:", "kill"}, `"max_tokens":3000,"stream":true`)
	require.Regexp(t, `\ndata: \{"error":\{.*\}\n\n$`, failed)
	require.NotContains(t, failed, "[DONE]")

	retried := postChat(&reaction{"Retry-After:", "start"}, `"max_tokens":3`, "--retry", "100")
	require.Regexp(t, `(?s)^HTTP/1.1 503 .*HTTP/1.1 200 .*`+threeTokens, retried)
}
