package labcli

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

func executeCommandLine(ctx context.Context, command *cobra.Command, line string) (string, error) {
	var output bytes.Buffer
	command.SetOut(&output)
	command.SilenceErrors, command.SilenceUsage = true, true
	command.SetArgs(strings.Fields(line))
	err := command.ExecuteContext(ctx)
	return output.String(), err
}

// recordConstantAnswers runs `lab load` in a new working directory, against a
// router that answers each prompt with the same token.
func recordConstantAnswers(t *testing.T) {
	t.Chdir(t.TempDir())
	ctx, stopArrivals := context.WithCancel(t.Context())
	defer stopArrivals()
	router := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		stopArrivals()
		writer.Header().Set("Gulmora-Epoch", "1")
		writer.Header().Set("Gulmora-Version", "v1")
		writer.Header().Set("Gulmora-Site", "east")
		fmt.Fprint(writer, `data: {"epoch":1,"choices":[{"delta":{"content":"000000 "},"finish_reason":"length"}]}`+"\n\ndata: [DONE]\n\n")
	}))
	defer router.Close()
	file := clusterfile.File{Nodes: []clusterfile.Node{
		{Member: core.Member{Name: "r1", Role: core.RoleRouter, Site: "east"}, URL: router.URL},
		{Member: core.Member{Name: "w1", Role: core.RoleWorker, Site: "east", SlotCount: 8}},
	}}
	require.NoError(t, file.Save("cluster.json"))
	for path, content := range map[string]string{
		"weights/model": "weights",
		"logs/w1.log":   "",
		"run.yaml":      "commits: [{epoch: 1, version: v1, earliest: 2020-01-01T00:00:00Z, latest: 2020-01-01T00:00:01Z, live_sites: [east]}]",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	}
	_, err := executeCommandLine(ctx, newLoadCommand(), "--cluster cluster.json --site east --rate 0 --duration 0")
	require.NoError(t, err)
}

func TestCheckEvaluatesTheHistoryOfLoad(t *testing.T) {
	recordConstantAnswers(t)
	runCheck := func(line string) error {
		_, err := executeCommandLine(t.Context(), newCheckCommand(), line)
		return err
	}
	digest, err := executeCommandLine(t.Context(), newDigestCommand(), "weights")
	require.NoError(t, err)

	require.NoError(t, runCheck("history.jsonl --skip-token-check --json"))
	require.ErrorContains(t, runCheck("history.jsonl --weights v1=weights"), "wrong_tokens")
	require.ErrorContains(t, runCheck("history.jsonl --summary a.summary --weights v1="+digest), "wrong_tokens")
	require.ErrorContains(t, runCheck("a.summary --clock-uncertainty 50ms --output report"), "wrong_tokens")
	require.FileExists(t, "report/report.html")
	require.ErrorContains(t, runCheck("a.summary --run run.yaml --worker-logs logs --cluster cluster.json"), "gate_not_met")
	for _, line := range []string{"history.jsonl", "a.summary --summary b.json", "a.summary --run run.yaml", "a.summary --clock-uncertainty -1s"} {
		require.ErrorAs(t, runCheck(line), new(cliutil.UsageError), line)
	}
}

func TestIsolationOfAnUnknownSiteIsNotReportedAsChecked(t *testing.T) {
	recordConstantAnswers(t)
	const interval = "from: 2020-01-01T00:00:00Z, to: 2020-01-01T00:01:00Z"
	run := fmt.Sprintf("{lease_ttl: 10s, isolations: [{site: east, %s}, {site: west, %[1]s}]}", interval)
	require.NoError(t, os.WriteFile("run.yaml", []byte(run), 0o644))
	output, err := executeCommandLine(t.Context(), newCheckCommand(), "history.jsonl --skip-token-check --run run.yaml")
	require.NoError(t, err)
	require.Contains(t, output, "site isolations 1")
}
