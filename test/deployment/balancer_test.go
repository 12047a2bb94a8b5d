package deployment_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// balancer is a load balancer without retries or health checks, so it hides no failure.
type balancer struct {
	url string
	// admissions is read-locked from the choice of a router until its response begins.
	admissions sync.RWMutex
	withdrawn  string
}

func startBalancer(w *workstation) *balancer {
	b, routers := &balancer{}, w.loadCluster().NodesWithRole(core.RoleRouter)
	for _, router := range routers {
		w.waitUntilServing(string(router.Name), w.loadCluster().APIKey)
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		b.admissions.RLock()
		endAdmission := sync.OnceFunc(b.admissions.RUnlock)
		defer endAdmission()
		candidates := slices.DeleteFunc(slices.Clone(routers), func(router clusterfile.Node) bool { return string(router.Name) == b.withdrawn })
		target, _ := url.Parse(candidates[rand.IntN(len(candidates))].URL)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.Transport = w.client.Transport
		proxy.ModifyResponse = func(*http.Response) error { endAdmission(); return nil }
		// Otherwise the server closes the request's body at the first response byte, while the transport may still read it.
		_ = http.NewResponseController(writer).EnableFullDuplex()
		proxy.ServeHTTP(writer, request)
	}))
	w.t.Cleanup(server.Close)
	b.url = server.URL
	return b
}

// withdrawRouter returns once no new request can reach name. It returns the previously withdrawn router to service.
func (b *balancer) withdrawRouter(name string) {
	b.admissions.Lock()
	defer b.admissions.Unlock()
	b.withdrawn = name
}

const upgradeTraffic = `
rate: 30
probes: 1
mix:
  - {weight: 3, prompt_tokens: {mean: 100}, output_tokens: {mean: 40, cv: 0.5, max: 100}}
  - {weight: 1, prompt_tokens: {mean: 100}, output_tokens: {mean: 20}, completions_api: true}
  - {weight: 1, prompt_tokens: {mean: 100}, output_tokens: {mean: 10}, unstreamed: true}
`

// onlyProbeTimeouts matches a report's table of failed attempts if it has no other cause. A probe
// cancels its request after a fixed 2 s, which measures the host's load and is no failure of the fleet.
var onlyProbeTimeouts = regexp.MustCompile(`Failed attempts\n +CAUSE +COUNT\n +probe:timed_out +\d+\n\n`)

// startCheckedTraffic runs the earlier release's load generator. The returned function
// stops it, and requires that no request failed and that its checker finds no violation.
func (f *upgradedFleet) startCheckedTraffic(b *balancer) (check func()) {
	var balanced clusterfile.File
	require.NoError(f.t, json.Unmarshal([]byte(readFile(f.t, f.getPath("fleet/cluster.json"))), &balanced))
	for index := range balanced.Nodes {
		balanced.Nodes[index].URL = b.url
	}
	require.NoError(f.t, balanced.Save(f.getPath("balanced.json")))
	f.writeFile("traffic.yaml", []byte(upgradeTraffic))
	var output bytes.Buffer
	generator := exec.CommandContext(f.t.Context(), filepath.Join(f.releaseDirectory, "bin/gulmora"),
		"lab", "load", "--cluster", "balanced.json", "--traffic", "traffic.yaml", "--duration", "0")
	generator.Dir, generator.Stdout, generator.Stderr = f.directory, &output, &output
	require.NoError(f.t, generator.Start())
	return func() {
		require.NoError(f.t, generator.Process.Signal(os.Interrupt))
		require.NoError(f.t, generator.Wait(), "%s", &output)
		script := "gulmora lab check history.jsonl --run run.yaml"
		for number := 1; number <= f.versionCount; number++ {
			script += fmt.Sprintf(" --weights v%d=v%[1]d", number)
		}
		f.writeFile("run.yaml", []byte("windows: [{name: upgrade, max_failed: 0}]"))
		report := f.runWithRelease(script)
		f.t.Log(report)
		require.NotContains(f.t, onlyProbeTimeouts.ReplaceAllString(report, ""), "Failed attempts")
	}
}
