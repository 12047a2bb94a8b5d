// Package deploymenttest installs fleets on loopback with the scripts in deploy/, through stand-ins for SSH and systemd.
// Its callers are in the directories directly below test/.
package deploymenttest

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

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/net/loopback"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

const addressLimit = 32

var addressPattern = regexp.MustCompile(`[a-z0-9.-]*:(7400|7401|443)\b`)

// Workstation is the operator's directory, and the machines that its stand-in for ssh reaches.
type Workstation struct {
	T            *testing.T
	Directory    string
	Environment  []string
	addresses    *loopback.Reservation
	addressCount int
	Client       *http.Client // Trusts client.crt.
}

// NewWorkstation has the working tree's binary and deploy/, and kills its nodes when the test ends.
func NewWorkstation(t *testing.T) *Workstation {
	t.Helper()
	slowtest.SkipIfShort(t)
	addresses, err := loopback.Reserve(addressLimit, 1, true)
	require.NoError(t, err)
	t.Cleanup(addresses.Release)
	standIns, err := filepath.Abs("../deployment/testdata/bin")
	require.NoError(t, err)
	w := &Workstation{T: t, Directory: t.TempDir(), addresses: addresses}
	searchPath := strings.Join([]string{standIns, filepath.Dir(labtest.BuildExecutable(t)), os.Getenv("PATH")}, ":")
	w.Environment = append(os.Environ(), "PATH="+searchPath, "MACHINES="+w.GetPath("machines"))
	t.Cleanup(w.stopMachines)

	require.NoError(t, os.CopyFS(w.GetPath("deploy"), os.DirFS("../../deploy")))
	w.WriteFile("deploy/fleet.yaml", []byte(w.Localize(ReadFile(t, "../../deploy/fleet.yaml"))))

	// httptest has a certificate for 127.0.0.1, and a client that trusts it.
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	key, err := x509.MarshalPKCS8PrivateKey(issuer.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	w.WriteFile("client.key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	w.WriteFile("client.crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Certificate().Raw}))
	w.Client = issuer.Client()
	return w
}

// ReadFile returns the content at path without surrounding white space.
func ReadFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return strings.TrimSpace(string(content))
}

// GetPath resolves name in the operator's directory.
func (w *Workstation) GetPath(name string) string { return filepath.Join(w.Directory, name) }

// WriteFile writes name in the operator's directory.
func (w *Workstation) WriteFile(name string, content []byte) {
	require.NoError(w.T, os.WriteFile(w.GetPath(name), content, 0o600))
}

// Localize gives each address in text its own loopback port, and moves data_root into the test's directory.
func (w *Workstation) Localize(text string) string {
	text = addressPattern.ReplaceAllStringFunc(text, func(string) string {
		w.addressCount++
		return w.addresses.Address(w.addressCount, 0).String()
	})
	return strings.ReplaceAll(text, "/var/lib/gulmora", w.GetPath("data"))
}

// RunScript runs a localized Bash script that must succeed, and returns its standard output and standard error.
func (w *Workstation) RunScript(script string) string {
	ctx, cancel := context.WithTimeout(w.T.Context(), labtest.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euc", w.Localize(script))
	command.Dir, command.Env, command.WaitDelay = w.Directory, w.Environment, time.Minute
	output, err := command.CombinedOutput()
	require.NoError(w.T, err, "%s\n%s", script, output)
	return string(output)
}

func (w *Workstation) stopMachines() {
	machines, _ := filepath.Glob(w.GetPath("machines/*"))
	for _, machine := range machines {
		pidPath := filepath.Join(machine, "pid")
		if content, err := os.ReadFile(pidPath); err == nil {
			pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
			require.NoError(w.T, err)
			assert.NoError(w.T, syscall.Kill(pid, syscall.SIGKILL))
			assert.Eventually(w.T, func() bool { _, err := os.Stat(pidPath); return err != nil }, labtest.Timeout, 10*time.Millisecond)
		}
		if log, err := os.ReadFile(filepath.Join(machine, "log")); err == nil && w.T.Failed() {
			w.T.Logf("end of the log of %s:\n%s", filepath.Base(machine), log[max(0, len(log)-1500):])
		}
	}
}

// LoadCluster reads fleet/cluster.json.
func (w *Workstation) LoadCluster() *clusterfile.File {
	cluster, err := clusterfile.Load(w.GetPath("fleet/cluster.json"))
	require.NoError(w.T, err)
	return cluster
}

// GetURL returns router's client address.
func (w *Workstation) GetURL(router string) string {
	for _, node := range w.LoadCluster().Nodes {
		if string(node.Name) == router {
			return node.URL
		}
	}
	w.T.Fatalf("cluster.json has no node %s", router)
	return ""
}

// RequestCompletion returns an error unless url serves a complete stream.
func (w *Workstation) RequestCompletion(url, apiKey string) error {
	request, err := http.NewRequest(http.MethodPost, url+"/v1/completions", strings.NewReader(`{"model":"gulmora","prompt":"a","max_tokens":4,"stream":true}`))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+apiKey)
	response, err := w.Client.Do(request)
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

// WaitUntilServing returns once router completes a request with apiKey.
func (w *Workstation) WaitUntilServing(router, apiKey string) {
	url := w.GetURL(router)
	require.EventuallyWithT(w.T, func(collect *assert.CollectT) {
		assert.NoError(collect, w.RequestCompletion(url, apiKey))
	}, labtest.Timeout, 100*time.Millisecond)
}
