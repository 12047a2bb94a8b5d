// Package deployment_test follows docs/deployment.md and docs/access.md on loopback.
package deployment_test

import (
	"context"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/test/deployment/deploymenttest"
)

var shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

// startTraffic sends requests until the returned function is called, and fails the test if one fails.
func startTraffic(w *deploymenttest.Workstation, apiKey string) (stop func()) {
	w.WaitUntilServing("east-router-1", apiKey)
	url := w.GetURL("east-router-1")
	return nodetest.Start(w.T, func(ctx context.Context) (err error) {
		for err == nil && backoff.Sleep(ctx, 20*time.Millisecond) == nil {
			err = w.RequestCompletion(url, apiKey)
		}
		return err
	})
}

func TestDeploymentGuide(t *testing.T) {
	w := deploymenttest.NewWorkstation(t)
	var apiKey string
	var stopTraffic func()
	// Each check runs after the block that contains its key.
	checks := map[string]func(){
		"export GULMORA_CLUSTER=$PWD/fleet/cluster.json": func() {
			w.Environment = append(w.Environment, "GULMORA_CLUSTER="+w.GetPath("fleet/cluster.json"))
			w.RunScript("cp -r fleet fleet-backup")
		},
		"rollout start v1": func() {
			// The backup still has the founding state, which must not replace the node's log.
			w.RunScript(`ln data/east-control/raft.db linked.db
				deploy/install-node fleet-backup east-control
				test data/east-control/raft.db -ef linked.db`)
			apiKey = w.LoadCluster().APIKey
			stopTraffic = startTraffic(w, apiKey)
		},
		"key create": func() {
			apiKey = deploymenttest.ReadFile(t, w.GetPath("web-2.secret"))
			startTraffic(w, apiKey)
			stopTraffic()
		},
		"key revoke": func() {
			url, revokedKey := w.GetURL("west-router-2"), w.LoadCluster().APIKey
			require.EventuallyWithT(t, func(collect *assert.CollectT) {
				assert.ErrorContains(collect, w.RequestCompletion(url, revokedKey), "status 401")
			}, labtest.Timeout, 100*time.Millisecond)
		},
		"gulmora node update": func() {
			require.NotContains(t, w.RunScript("gulmora node list"), "differs")
			require.Contains(t, deploymenttest.ReadFile(t, w.GetPath("machines/east-worker-1/etc/gulmora/worker/config.yaml")), "retained_versions: 4")
			require.Contains(t, w.RunScript(`head -c 100000 "$(command -v gulmora)" > truncated
				process_ids=$(cat machines/*/pid)
				gulmora node update --binary truncated --timeout 30s && exit 1
				test "$(cat machines/*/pid)" = "$process_ids"`), "the binary does not run")
		},
		"--name east-worker-3": func() {
			require.Regexp(t, `east-worker-3 .*differs`, w.RunScript(`gulmora node wait east-worker-3
				sed -i 's/retained_versions: 4/retained_versions: 3/' fleet/provisioned.yaml
				gulmora init fleet/provisioned.yaml --dir fleet
				until gulmora node list | grep 'east-worker-3 .*ready'; do sleep 0.2; done`))
			require.Contains(t, w.RunScript("gulmora node update"), "updated: 3, failed: 0")
			require.Contains(t, deploymenttest.ReadFile(t, w.GetPath("machines/east-worker-3/etc/gulmora/worker/config.yaml")), "retained_versions: 3")
		},
		"--ephemeral":             func() { require.NotContains(t, w.RunScript("gulmora node list"), "east-spot-1") },
		"node add south-router-1": func() { w.WaitUntilServing("south-router-1", apiKey) },
	}
	for _, block := range shellBlockPattern.FindAllStringSubmatch(deploymenttest.ReadFile(t, "../../docs/deployment.md")+deploymenttest.ReadFile(t, "../../docs/access.md"), -1) {
		w.RunScript(block[1])
		for command, check := range checks {
			if strings.Contains(block[1], command) {
				check()
				delete(checks, command)
			}
		}
	}
	require.Empty(t, checks, "the guide no longer has these commands")

	// The guide has just restarted this worker, and the list lags behind it by a router's report.
	nodes, readyWorker := "", regexp.MustCompile(`east-worker-3 .* v3 ready`)
	for deadline := time.Now().Add(10 * time.Second); !readyWorker.MatchString(nodes) && time.Now().Before(deadline); {
		nodes = w.RunScript("gulmora node list")
	}
	require.Regexp(t, readyWorker, nodes)
	require.Contains(t, nodes, "north-control-2")
	require.NotRegexp(t, `east-worker-[24]|south|north-control `, nodes)
	require.NotRegexp(t, `(?m)^v1 `, w.RunScript("gulmora model list"))
	require.Contains(t, w.RunScript("gulmora rollout undo --cluster alice/cluster.json && gulmora rollout history"), "by alice")
}
