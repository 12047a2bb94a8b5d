package monitoring_test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

const (
	alertsPath   = "../../deploy/prometheus/alerts.yaml"
	grafanaPath  = "../../deploy/grafana/gulmora.json"
	pollInterval = 250 * time.Millisecond
)

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// startPrometheus returns the address of a server that scrapes every node and evaluates the alerts.
func startPrometheus(t *testing.T, lab *labtest.Lab) string {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("prometheus is not on PATH")
	}
	var targets []string
	for _, node := range lab.File.Nodes {
		targets = append(targets, fmt.Sprintf("%q", strings.TrimPrefix(node.AdminURL, "http://")))
	}
	rulePath, err := filepath.Abs(alertsPath)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "prometheus.yml"), fmt.Appendf(nil, `
global: {scrape_interval: 2s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs: [{job_name: gulmora, static_configs: [{targets: [%s]}]}]
`, rulePath, strings.Join(targets, ", ")), 0o600))
	address := nodetest.ReserveAddresses(t, 1)[0]
	command := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address)
	command.Dir, command.Stderr = directory, t.Output()
	startProcess(t, command)
	return address
}

// waitForResult waits until expression has at least one series, and only finite values.
func waitForResult(t *testing.T, address, expression string) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {expression}})
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		values := gjson.GetBytes(body, "data.result.#.value.1")
		require.NotEmpty(t, values.Array(), "%s", body)
		require.NotRegexp(t, "NaN|Inf", values.Raw)
	}, labtest.Timeout, pollInterval, expression)
}

func TestMetrics(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Topology: labtest.NewTopology()})
	startLoad(t, lab)

	t.Run("nodes export each name in the alerts and docs", func(t *testing.T) {
		names := regexp.MustCompile(`gulmora_\w+`).FindAllString(readText(t, alertsPath)+readText(t, "../../docs/monitoring.md"), -1)
		require.NotEmpty(t, names)
		// Only a router with client_tls has a certificate for clients.
		secure := labtest.NewTopology()
		secure.HasClientTLS = true
		nodes := slices.Concat(lab.File.Nodes, labtest.Start(t, labtest.Options{Topology: secure}).File.Nodes)
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			var exported strings.Builder
			for _, node := range nodes {
				text, err := cluster.ReadEndpoint(t.Context(), node, "/healthz")
				require.NoError(attempt, err)
				require.Equal(attempt, "ok\n", string(text))
				text, err = cluster.ReadEndpoint(t.Context(), node, "/metrics")
				require.NoError(attempt, err)
				exported.Write(text)
			}
			for _, name := range names {
				assert.True(attempt, strings.Contains(exported.String(), "# TYPE "+name+" "), "no node exports %s", name)
			}
		}, labtest.Timeout, pollInterval)
	})

	t.Run("Prometheus answers each Grafana query and raises alerts", func(t *testing.T) {
		address := startPrometheus(t, lab)
		expressions := gjson.Get(readText(t, grafanaPath), "panels.#.targets.#.expr|@flatten").Array()
		require.NotEmpty(t, expressions)
		for _, expression := range expressions {
			waitForResult(t, address, strings.ReplaceAll(expression.String(), "$__rate_interval", "1m"))
		}
		// Every response has 4 tokens, 25 ms apart.
		waitForResult(t, address, `abs(sum(gulmora_router_usage_tokens_total{key="default",version="initial",kind="output"})
			/ sum(gulmora_router_requests_total{key="default",version="initial",code="ok"}) - 4) < 0.1`)
		waitForResult(t, address, `abs(histogram_quantile(0.5, sum by (le) (rate(gulmora_router_inter_token_seconds_bucket[10s]))) - 0.025) < 0.005`)

		applyAction(t, lab, cluster.ActionKill, "origin1", "site2-worker1")
		waitForResult(t, address, `ALERTS{alertname="GulmoraHealthProblem",code="origin_down",severity="warning"}`)
		waitForResult(t, address, `ALERTS{alertname="GulmoraSiteCapacityLow",site="site2"}`)
	})
}

// After a recovery an epoch is about 1.8e9, so an axis from 0 shows neither a cutover nor a router that lags.
func TestGrafanaEpochAxisFollowsItsValues(t *testing.T) {
	defaults := gjson.Get(readText(t, grafanaPath), `panels.#(title=="Epoch").fieldConfig.defaults`)
	require.Equal(t, "none", defaults.Get("unit").String())
	require.False(t, defaults.Get("min").Exists())
}
