// Package loadbalancer_test runs deploy/haproxy.cfg and nginx in front of a cluster of real processes.
package loadbalancer_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v4"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/process"
	"github.com/gulmora/gulmora/internal/net/resolver/resolvertest"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

// balancedFleet has HAProxy in front of site1, with the routers of site2 as backups.
type balancedFleet struct {
	*labtest.Lab
	client   *http.Client
	url      string
	proxyPID int
}

// saveTestCertificate writes the certificate and key of package httptest into one file, and returns a client that trusts it.
func saveTestCertificate(t *testing.T, path string) *http.Client {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})), 0o600))
	return server.Client()
}

func findProxy(t *testing.T, name string) string {
	slowtest.SkipIfShort(t)
	executable, err := exec.LookPath(name)
	if err != nil {
		t.Skip(name + " is not installed")
	}
	return executable
}

// startProxy returns the ID of a process that ends with the test.
func startProxy(t *testing.T, executable string, arguments ...string) int {
	logPath := filepath.Join(t.TempDir(), "log")
	child, err := process.Start(process.Command{Executable: executable, Arguments: arguments, LogPath: logPath})
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, child.Kill())
		log, _ := os.ReadFile(logPath)
		t.Logf("The log of %s:\n%s", executable, log)
	})
	return child.PID()
}

// startBalancedFleet applies extraReplacements, which are pairs of an old and a new text, to the configuration.
func startBalancedFleet(t *testing.T, workerSettings string, extraReplacements ...string) balancedFleet {
	t.Parallel()
	executable, directory := findProxy(t, "haproxy"), t.TempDir()
	certificatePath, configPath := filepath.Join(directory, "api.pem"), filepath.Join(directory, "haproxy.cfg")
	client := saveTestCertificate(t, certificatePath)
	topology := labtest.NewTopology()
	topology.RouterCount = 2
	require.NoError(t, yaml.Unmarshal(fmt.Appendf(nil, "router: {client_tls: {certificate: %[1]q, key: %[1]q}}\nworker: %s", certificatePath, workerSettings), &topology.Settings))
	lab := labtest.Start(t, labtest.Options{Topology: topology})
	address := nodetest.ReserveAddresses(t, 1)[0]

	// HAProxy shares connections within a thread.
	replacements := []string{"\nglobal\n", "\nglobal\n    nbthread 1\n", "bind :443", "bind " + address, "/etc/haproxy/api.pem", certificatePath, "/etc/ssl/certs/ca-certificates.crt", certificatePath}
	for i, name := range []string{"east-router-1", "east-router-2", "west-router-1", "west-router-2"} {
		routerURL, err := url.Parse(lab.File.NodesWithRole(core.RoleRouter)[i].URL)
		require.NoError(t, err)
		replacements = append(replacements, name+".example.com:443", routerURL.Host)
	}
	example, err := os.ReadFile("../../deploy/haproxy.cfg")
	require.NoError(t, err)
	config := strings.NewReplacer(slices.Concat(replacements, extraReplacements)...).Replace(string(example))
	require.NotContains(t, config, ".example.com:", "every server must be one of the lab's")
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	proxyPID := startProxy(t, executable, "-db", "-f", configPath)
	fleet := balancedFleet{Lab: lab, client: client, url: "https://" + address + "/v1/chat/completions", proxyPID: proxyPID}
	require.Eventually(t, func() bool { return fleet.sendChat("") == "served by site1" }, time.Minute, 100*time.Millisecond)
	return fleet
}

// sendChat returns "served by SITE", or a description of the failure.
func (f balancedFleet) sendChat(cookie string) string {
	response, err := f.openStream(f.client, 8, cookie)
	if err != nil {
		return err.Error()
	}
	return describeOutcome(response)
}

func (f balancedFleet) openStream(client *http.Client, tokenCount int, cookie string) (*http.Response, error) {
	body := fmt.Sprintf(`{"stream":true,"max_tokens":%d,"messages":[{"role":"user","content":"hi"}]}`, tokenCount)
	request, err := http.NewRequest(http.MethodPost, f.url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + f.File.APIKey}, "Cookie": {cookie}}
	return client.Do(request)
}

func describeOutcome(response *http.Response) string {
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if !strings.HasSuffix(string(content), "data: [DONE]\n\n") {
		return fmt.Sprintf("status %d, error %v, body %.200q", response.StatusCode, err, content)
	}
	return "served by " + response.Header.Get("Gulmora-Site")
}

func TestNoRequestFailsThroughMaintenanceBehindHAProxy(t *testing.T) {
	fleet := startBalancedFleet(t, "{}")
	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	var remoteCount atomic.Int64
	for range 16 {
		clients.Go(func() {
			for ctx.Err() == nil && !t.Failed() {
				outcome := fleet.sendChat("")
				assert.Contains(t, outcome, "served by")
				if outcome == "served by site2" {
					remoteCount.Add(1)
				}
			}
		})
	}

	// A refused request must not end a connection that other clients use.
	for range 50 {
		require.Contains(t, fleet.sendChat(strings.Repeat("x", 17_000)), "status 431")
		time.Sleep(10 * time.Millisecond)
	}
	_, err := fleet.InjectFault(fault.Spec{Kind: fault.Shutdown}, fleet.File.NodesWithRole(core.RoleRouter)[:1])
	require.NoError(t, err)
	require.Zero(t, remoteCount.Load(), "requests that left a site with a ready router")
	fleet.Run(t, "node", "drain", "site1-router2")
	require.Eventually(t, func() bool {
		status, err := fleet.Operator.GetStatus(t.Context(), &controlv1.GetStatusRequest{})
		return err == nil && !status.GetSites()[0].GetLive()
	}, labtest.Timeout, 100*time.Millisecond)
	require.Positive(t, remoteCount.Load())
}

func TestClientThatStopsReadingDelaysNoOtherBehindHAProxy(t *testing.T) {
	// A small HTTP/2 window stops the response long before the kernel's buffers would.
	fleet := startBalancedFleet(t, "{engine: {fake: {token_interval: 1ms}}}", " alpn http/1.1\n", " alpn h2,http/1.1\n")
	stalling := fleet.client.Transport.(*http.Transport).Clone()
	stalling.ForceAttemptHTTP2, stalling.HTTP2 = true, &http.HTTP2Config{MaxReceiveBufferPerStream: 1024}
	stalling.TLSClientConfig.NextProtos = []string{"h2"}
	defer stalling.CloseIdleConnections()
	for range 4 {
		stalled, err := fleet.openStream(&http.Client{Transport: stalling}, 100_000, "")
		require.NoError(t, err)
		defer stalled.Body.Close()
		require.Equal(t, "HTTP/2.0", stalled.Proto)
	}
	var clients sync.WaitGroup
	for range 24 {
		response, err := fleet.openStream(&http.Client{Transport: fleet.client.Transport, Timeout: time.Minute}, 3000, "")
		require.NoError(t, err)
		clients.Go(func() { assert.Equal(t, "served by site1", describeOutcome(response)) })
	}
	clients.Wait()
}

func TestRouterCrashIsAnErrorForAClientThatPrefersHTTP2BehindHAProxy(t *testing.T) {
	fleet := startBalancedFleet(t, "{}")
	transport := fleet.client.Transport.(*http.Transport).Clone()
	transport.ForceAttemptHTTP2, transport.TLSClientConfig.NextProtos = true, []string{"h2", "http/1.1"}
	defer transport.CloseIdleConnections()
	response, err := fleet.openStream(&http.Client{Transport: transport, Timeout: time.Minute}, 100_000, "")
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = fleet.InjectFault(fault.Spec{Kind: fault.Crash}, fleet.File.NodesWithRole(core.RoleRouter)[:2])
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestRequestWithALateBodyIsRetriedAfterARouterCrashBehindHAProxy(t *testing.T) {
	const body, bodyDelay = `{"max_tokens":100,"messages":[{"role":"user","content":"hi"}]}`, 500 * time.Millisecond
	fleet := startBalancedFleet(t, "{engine: {fake: {token_interval: 50ms}}}")
	var clients sync.WaitGroup
	defer clients.Wait()
	for range 4 {
		reader, writer := io.Pipe()
		request, err := http.NewRequest(http.MethodPost, fleet.url, reader)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+fleet.File.APIKey)
		request.ContentLength = int64(len(body))
		clients.Go(func() {
			time.Sleep(bodyDelay)
			_, _ = io.WriteString(writer, body)
			_ = writer.Close()
		})
		clients.Go(func() {
			if response, err := fleet.client.Do(request); assert.NoError(t, err) {
				defer response.Body.Close()
				assert.Equal(t, http.StatusOK, response.StatusCode)
			}
		})
	}
	time.Sleep(3 * bodyDelay)
	_, err := fleet.InjectFault(fault.Spec{Kind: fault.Crash}, fleet.File.NodesWithRole(core.RoleRouter)[:1])
	require.NoError(t, err)
}

func TestRequestWaitsForOneRolloutQueueTimeoutBehindHAProxy(t *testing.T) {
	const rolloutQueueTimeout = 20 * time.Second
	fleet := startBalancedFleet(t, "{engine: {fake: {first_token_delay: 1ms, token_interval: 500ms}}}")
	// Routers use rollout_queue_timeout while workers restart after a clean shutdown.
	_, err := fleet.InjectFault(fault.Spec{Kind: fault.Shutdown}, fleet.File.NodesWithRole(core.RoleWorker)[1:])
	require.NoError(t, err)
	for range labtest.NewTopology().SlotCount {
		response, err := fleet.openStream(fleet.client, 100_000, "")
		require.NoError(t, err)
		defer response.Body.Close()
		go func() { _, _ = io.Copy(io.Discard, response.Body) }()
	}

	startedAt := time.Now()
	response, err := fleet.openStream(fleet.client, 8, "")
	require.NoError(t, err)
	require.Contains(t, describeOutcome(response), "no_capacity")
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.NotEmpty(t, response.Header.Get("Retry-After"))
	require.Empty(t, response.Header.Get("Gulmora-Status"))
	require.GreaterOrEqual(t, time.Since(startedAt), rolloutQueueTimeout)
	require.Less(t, time.Since(startedAt), 2*rolloutQueueTimeout)
}

// Only a probe ends a connection to a machine that has lost power.
func TestHAProxyProbesSilentConnectionsToRouters(t *testing.T) {
	const keepAliveTimer, maxIdleTicks = 2, 10 * 100
	if runtime.GOOS != "linux" {
		t.Skip("the test reads /proc/net/tcp")
	}
	fleet := startBalancedFleet(t, "{engine: {fake: {token_interval: 200ms}}}")
	response, err := fleet.openStream(fleet.client, 100_000, "")
	require.NoError(t, err)
	defer response.Body.Close()
	// The test's own clients also probe their connections.
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", fleet.proxyPID))
	require.NoError(t, err)
	isProxySocket := map[string]bool{}
	for _, descriptor := range descriptors {
		target, _ := os.Readlink(descriptor)
		isProxySocket[target] = true
	}
	require.Eventually(t, func() bool {
		table, _ := os.ReadFile("/proc/net/tcp")
		for line := range strings.Lines(string(table)) {
			fields := strings.Fields(line)
			var timer, ticks int
			_, _ = fmt.Sscanf(fields[5], "%x:%x", &timer, &ticks)
			if isProxySocket["socket:["+fields[9]+"]"] && timer == keepAliveTimer && ticks <= maxIdleTicks {
				return true
			}
		}
		return false
	}, 30*time.Second, 200*time.Millisecond)
}

func TestHAProxyFollowsDNSAndOutlastsItsFailure(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// HAProxy's default for `hold timeout`, `hold refused` and `hold other`.
	const defaultHoldPeriod = 30 * time.Second
	executable, directory := findProxy(t, "haproxy"), t.TempDir()
	certificatePath, configPath := filepath.Join(directory, "api.pem"), filepath.Join(directory, "haproxy.cfg")
	client := saveTestCertificate(t, certificatePath)
	router := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer router.Close()
	nameserver, address := resolvertest.StartNameserver(t, resolvertest.Behavior{}), nodetest.ReserveAddresses(t, 1)[0]
	example, err := os.ReadFile("../../deploy/haproxy.cfg")
	require.NoError(t, err)
	// libc would ask the machine's own nameservers.
	require.Contains(t, string(example), "libc,")
	require.NoError(t, os.WriteFile(configPath, []byte(strings.NewReplacer(
		"libc,", "", "parse-resolv-conf", "nameserver test "+nameserver.Address, "bind :443", "bind "+address,
		"/etc/haproxy/api.pem", certificatePath, "/etc/ssl/certs/ca-certificates.crt", certificatePath,
		".example.com:443", fmt.Sprint(".fleet.test:", router.Listener.Addr().(*net.TCPAddr).Port),
	).Replace(string(example))), 0o600))
	startProxy(t, executable, "-db", "-f", configPath)
	waitForStatus := func(expected int) {
		require.Eventually(t, func() bool {
			response, err := client.Get("https://" + address)
			return err == nil && response.Body.Close() == nil && response.StatusCode == expected
		}, defaultHoldPeriod, 100*time.Millisecond, "expected status %d", expected)
	}

	waitForStatus(http.StatusServiceUnavailable)
	// Only the first address has a listener.
	for _, step := range []struct {
		routerIP       string
		expectedStatus int
	}{{"127.0.0.1", http.StatusOK}, {"127.0.0.2", http.StatusServiceUnavailable}, {"127.0.0.1", http.StatusOK}} {
		nameserver.SetBehavior(resolvertest.Behavior{Addresses: []string{step.routerIP}})
		waitForStatus(step.expectedStatus)
	}
	nameserver.SetBehavior(resolvertest.Behavior{IsSilent: true})
	time.Sleep(defaultHoldPeriod * 3 / 2)
	waitForStatus(http.StatusOK)
}
