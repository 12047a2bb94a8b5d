// Package deployment_test follows docs/deployment.md and docs/access.md on loopback.
package deployment_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/net/loopback"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

const addressLimit = 32

var (
	shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")
	addressPattern    = regexp.MustCompile(`[a-z0-9.-]*:(7400|7401|443)\b`)
)

// workstation is the operator's directory, and the machines that its stand-in for ssh reaches.
type workstation struct {
	t            *testing.T
	directory    string
	environment  []string
	addresses    *loopback.Reservation
	addressCount int
	client       *http.Client // Trusts client.crt.
}

func newWorkstation(t *testing.T) *workstation {
	t.Helper()
	addresses, err := loopback.Reserve(addressLimit, 1, true)
	require.NoError(t, err)
	t.Cleanup(addresses.Release)
	standIns, err := filepath.Abs("testdata/bin")
	require.NoError(t, err)
	w := &workstation{t: t, directory: t.TempDir(), addresses: addresses}
	searchPath := strings.Join([]string{standIns, filepath.Dir(labtest.BuildExecutable(t)), os.Getenv("PATH")}, ":")
	w.environment = append(os.Environ(), "PATH="+searchPath, "MACHINES="+w.getPath("machines"))
	t.Cleanup(w.stopMachines)

	require.NoError(t, os.CopyFS(w.getPath("deploy"), os.DirFS("../../deploy")))
	w.writeFile("deploy/fleet.yaml", []byte(w.localize(readFile(t, "../../deploy/fleet.yaml"))))

	// httptest has a certificate for 127.0.0.1, and a client that trusts it.
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	key, err := x509.MarshalPKCS8PrivateKey(issuer.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	w.writeFile("client.key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	w.writeFile("client.crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Certificate().Raw}))
	w.client = issuer.Client()
	return w
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return strings.TrimSpace(string(content))
}

func (w *workstation) getPath(name string) string { return filepath.Join(w.directory, name) }

func (w *workstation) writeFile(name string, content []byte) {
	require.NoError(w.t, os.WriteFile(w.getPath(name), content, 0o600))
}

// localize gives each address in text its own loopback port, and moves data_root into the test's directory.
func (w *workstation) localize(text string) string {
	text = addressPattern.ReplaceAllStringFunc(text, func(string) string {
		w.addressCount++
		return w.addresses.Address(w.addressCount, 0).String()
	})
	return strings.ReplaceAll(text, "/var/lib/gulmora", w.getPath("data"))
}

func (w *workstation) runScript(script string) string {
	ctx, cancel := context.WithTimeout(w.t.Context(), labtest.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euc", w.localize(script))
	command.Dir, command.Env, command.WaitDelay = w.directory, w.environment, time.Minute
	output, err := command.CombinedOutput()
	require.NoError(w.t, err, "%s\n%s", script, output)
	return string(output)
}

func (w *workstation) stopMachines() {
	machines, _ := filepath.Glob(w.getPath("machines/*"))
	for _, machine := range machines {
		pidPath := filepath.Join(machine, "pid")
		if content, err := os.ReadFile(pidPath); err == nil {
			pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
			require.NoError(w.t, err)
			assert.NoError(w.t, syscall.Kill(pid, syscall.SIGKILL))
			assert.Eventually(w.t, func() bool { _, err := os.Stat(pidPath); return err != nil }, labtest.Timeout, 10*time.Millisecond)
		}
		if log, err := os.ReadFile(filepath.Join(machine, "log")); err == nil && w.t.Failed() {
			w.t.Logf("end of the log of %s:\n%s", filepath.Base(machine), log[max(0, len(log)-1500):])
		}
	}
}

func (w *workstation) loadCluster() *clusterfile.File {
	cluster, err := clusterfile.Load(w.getPath("fleet/cluster.json"))
	require.NoError(w.t, err)
	return cluster
}

func (w *workstation) getURL(router string) string {
	for _, node := range w.loadCluster().Nodes {
		if string(node.Name) == router {
			return node.URL
		}
	}
	w.t.Fatalf("cluster.json has no node %s", router)
	return ""
}

func (w *workstation) requestCompletion(url, apiKey string) error {
	request, err := http.NewRequest(http.MethodPost, url+"/v1/completions", strings.NewReader(`{"model":"gulmora","prompt":"a","max_tokens":4,"stream":true}`))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+apiKey)
	response, err := w.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && !strings.Contains(string(body), "data: [DONE]") {
		err = fmt.Errorf("status %d: %s", response.StatusCode, body)
	}
	return err
}

func (w *workstation) waitUntilServing(router, apiKey string) {
	url := w.getURL(router)
	require.EventuallyWithT(w.t, func(collect *assert.CollectT) {
		assert.NoError(collect, w.requestCompletion(url, apiKey))
	}, labtest.Timeout, 100*time.Millisecond)
}

// startTraffic sends requests until the returned function is called, and fails the test if one fails.
func (w *workstation) startTraffic(apiKey string) (stop func()) {
	w.waitUntilServing("east-router-1", apiKey)
	url := w.getURL("east-router-1")
	return nodetest.Start(w.t, func(ctx context.Context) (err error) {
		for err == nil && backoff.Sleep(ctx, 20*time.Millisecond) == nil {
			err = w.requestCompletion(url, apiKey)
		}
		return err
	})
}

func TestDeploymentGuide(t *testing.T) {
	w := newWorkstation(t)
	var apiKey string
	var stopTraffic func()
	// Each check runs after the block that contains its key.
	checks := map[string]func(){
		"export GULMORA_CLUSTER=$PWD/fleet/cluster.json": func() {
			w.environment = append(w.environment, "GULMORA_CLUSTER="+w.getPath("fleet/cluster.json"))
			w.runScript("cp -r fleet fleet-backup")
		},
		"rollout start v1": func() {
			// The backup still has the founding state, which must not replace the node's log.
			w.runScript(`ln data/east-control/raft.db linked.db
				deploy/install-node fleet-backup east-control
				test data/east-control/raft.db -ef linked.db`)
			apiKey = w.loadCluster().APIKey
			stopTraffic = w.startTraffic(apiKey)
		},
		"key create": func() {
			apiKey = readFile(t, w.getPath("web-2.secret"))
			w.startTraffic(apiKey)
			stopTraffic()
		},
		"key revoke": func() {
			url, revokedKey := w.getURL("west-router-2"), w.loadCluster().APIKey
			require.EventuallyWithT(t, func(collect *assert.CollectT) {
				assert.ErrorContains(collect, w.requestCompletion(url, revokedKey), "status 401")
			}, labtest.Timeout, 100*time.Millisecond)
		},
		"gulmora node update": func() {
			require.NotContains(t, w.runScript("gulmora node list"), "differs")
			require.Contains(t, readFile(t, w.getPath("machines/east-worker-1/etc/gulmora/worker/config.yaml")), "retained_versions: 4")
			require.Contains(t, w.runScript(`head -c 100000 "$(command -v gulmora)" > truncated
				process_ids=$(cat machines/*/pid)
				gulmora node update --binary truncated --timeout 30s && exit 1
				test "$(cat machines/*/pid)" = "$process_ids"`), "the binary does not run")
		},
		"--name east-worker-3": func() {
			require.Regexp(t, `east-worker-3 .*differs`, w.runScript(`gulmora node wait east-worker-3
				sed -i 's/retained_versions: 4/retained_versions: 3/' fleet/provisioned.yaml
				gulmora init fleet/provisioned.yaml --dir fleet
				until gulmora node list | grep 'east-worker-3 .*ready'; do sleep 0.2; done`))
			require.Contains(t, w.runScript("gulmora node update"), "updated: 3, failed: 0")
			require.Contains(t, readFile(t, w.getPath("machines/east-worker-3/etc/gulmora/worker/config.yaml")), "retained_versions: 3")
		},
		"--ephemeral":             func() { require.NotContains(t, w.runScript("gulmora node list"), "east-spot-1") },
		"node add south-router-1": func() { w.waitUntilServing("south-router-1", apiKey) },
	}
	for _, block := range shellBlockPattern.FindAllStringSubmatch(readFile(t, "../../docs/deployment.md")+readFile(t, "../../docs/access.md"), -1) {
		w.runScript(block[1])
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
		nodes = w.runScript("gulmora node list")
	}
	require.Regexp(t, readyWorker, nodes)
	require.Contains(t, nodes, "north-control-2")
	require.NotRegexp(t, `east-worker-[24]|south|north-control `, nodes)
	require.NotRegexp(t, `(?m)^v1 `, w.runScript("gulmora model list"))
	require.Contains(t, w.runScript("gulmora rollout undo --cluster alice/cluster.json && gulmora rollout history"), "by alice")
}
