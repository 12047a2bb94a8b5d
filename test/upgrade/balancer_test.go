package upgrade_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
	"github.com/gulmora/gulmora/test/deployment/deploymenttest"
)

// balancer is a load balancer without retries or health checks, so it hides no failure.
type balancer struct {
	url       string
	transport *http.Transport
	// admissions has a lock for each router. A request holds it for reading until its response begins.
	admissions map[string]*sync.RWMutex
}

func startBalancer(w *deploymenttest.Workstation) *balancer {
	b, routers := &balancer{admissions: map[string]*sync.RWMutex{}}, w.LoadCluster().NodesWithRole(core.RoleRouter)
	// With the default of 2, each delay causes more TLS handshakes, which then take the CPU that the streams need.
	b.transport = w.Client.Transport.(*http.Transport).Clone()
	b.transport.MaxIdleConnsPerHost = 1000
	w.T.Cleanup(b.transport.CloseIdleConnections)
	for _, router := range routers {
		w.WaitUntilServing(string(router.Name), w.LoadCluster().APIKey)
		b.admissions[string(router.Name)] = &sync.RWMutex{}
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// The transport may read a body after the handler has returned, which the server's own body does not permit.
		body, err := io.ReadAll(request.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		router := routers[rand.IntN(len(routers))]
		for !b.admissions[string(router.Name)].TryRLock() {
			router = routers[rand.IntN(len(routers))]
		}
		endAdmission := sync.OnceFunc(b.admissions[string(router.Name)].RUnlock)
		defer endAdmission()
		target, _ := url.Parse(router.URL)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.Transport = b.transport
		proxy.ModifyResponse = func(*http.Response) error { endAdmission(); return nil }
		proxy.ServeHTTP(writer, request)
	}))
	w.T.Cleanup(server.Close)
	b.url = server.URL
	return b
}

// withdrawDuring calls update while no new request can reach node. It delays no request to another router.
func (b *balancer) withdrawDuring(node string, update func()) {
	if admissions := b.admissions[node]; admissions != nil {
		admissions.Lock()
		defer admissions.Unlock()
		defer b.transport.CloseIdleConnections() // The transport may not have noticed yet that node has closed them.
	}
	update()
}

const upgradeTraffic = `
rate: 30
probes: 1
mix:
  - {weight: 3, prompt_tokens: {mean: 100}, output_tokens: {mean: 40, cv: 0.5, max: 100}}
  - {weight: 1, prompt_tokens: {mean: 100}, output_tokens: {mean: 20}, completions_api: true}
  - {weight: 1, prompt_tokens: {mean: 100}, output_tokens: {mean: 10}, unstreamed: true}
`

// startCheckedTraffic runs the earlier release's load generator. The returned function
// stops it, and requires that no request failed and that its checker finds no violation.
func startCheckedTraffic(f *deploymenttest.UpgradedFleet, b *balancer) (check func()) {
	var balanced clusterfile.File
	require.NoError(f.T, json.Unmarshal([]byte(deploymenttest.ReadFile(f.T, f.GetPath("fleet/cluster.json"))), &balanced))
	for index := range balanced.Nodes {
		balanced.Nodes[index].URL = b.url
	}
	require.NoError(f.T, balanced.Save(f.GetPath("balanced.json")))
	f.WriteFile("traffic.yaml", []byte(upgradeTraffic))
	var output bytes.Buffer
	generator := exec.CommandContext(f.T.Context(), filepath.Join(f.ReleaseDirectory, "bin/gulmora"),
		"lab", "load", "--cluster", "balanced.json", "--traffic", "traffic.yaml", "--duration", "0")
	generator.Dir, generator.Stdout, generator.Stderr = f.Directory, &output, &output
	require.NoError(f.T, generator.Start())
	return func() {
		require.NoError(f.T, generator.Process.Signal(os.Interrupt))
		require.NoError(f.T, generator.Wait(), "%s", &output)
		script := "gulmora lab check history.jsonl --run run.yaml"
		for number := 1; number <= f.VersionCount; number++ {
			script += fmt.Sprintf(" --weights v%d=v%[1]d", number)
		}
		f.WriteFile("run.yaml", []byte("windows: [{name: upgrade, max_failed: 0, max_failed_attempts: 0}]"))
		f.T.Log(f.RunWithRelease(script))
	}
}
