// Package access_test checks API keys, credentials and membership on a cluster of real processes.
package access_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// fleet has two sites, with one router and one worker each.
type fleet struct {
	*labtest.Lab
	t *testing.T
}

func startFleet(t *testing.T, controlCount int, options ...func(*topology.Topology)) fleet {
	layout := labtest.NewTopology()
	layout.WorkerCount, layout.ControlCount = 1, controlCount
	for _, option := range options {
		option(&layout)
	}
	return fleet{labtest.Start(t, labtest.Options{Topology: layout}), t}
}

func withSetting(role core.Role, key string, value any) func(*topology.Topology) {
	return func(layout *topology.Topology) {
		layout.Settings = layout.Settings.Merge(topology.Settings{role: yamlfile.Settings{}.With(key, value)})
	}
}

// run runs a command line that must succeed, and returns its standard output.
func (f fleet) run(format string, arguments ...any) string {
	f.t.Helper()
	return f.Run(f.t, strings.Fields(fmt.Sprintf(format, arguments...))...)
}

// requireFailure runs a command line that must exit with status 1 and print expected.
func (f fleet) requireFailure(expected, format string, arguments ...any) {
	f.t.Helper()
	output, err := f.NewCommand(f.t.Context(), strings.Fields(fmt.Sprintf(format, arguments...))...).CombinedOutput()
	require.EqualError(f.t, err, "exit status 1", "%s: %s", format, output)
	require.Contains(f.t, string(output), expected, format)
}

// start runs a command line until stop is called or the test ends.
func (f fleet) start(format string, arguments ...any) (stop func()) {
	var output bytes.Buffer
	command := exec.Command(f.Executable, strings.Fields(fmt.Sprintf(format, arguments...))...)
	command.Stderr = &output
	require.NoError(f.t, command.Start())
	return nodetest.Start(f.t, func(ctx context.Context) error {
		defer context.AfterFunc(ctx, func() { _ = command.Process.Signal(os.Interrupt) })()
		if err := command.Wait(); err != nil {
			return fmt.Errorf("%v: %w: %s", command.Args, err, &output)
		}
		return nil
	})
}

func (f fleet) waitUntil(check func(*assert.CollectT)) {
	f.t.Helper()
	require.EventuallyWithT(f.t, check, labtest.Timeout, 100*time.Millisecond)
}

func (f fleet) waitForNode(pattern string) {
	f.t.Helper()
	f.waitUntil(func(collect *assert.CollectT) { assert.Regexp(collect, pattern, f.run("node list")) })
}

func openStream(url, secret string, tokenCount int) (*http.Response, error) {
	body := fmt.Sprintf(`{"model":"gulmora","prompt":"a","max_tokens":%d,"stream":true}`, tokenCount)
	request, err := http.NewRequest(http.MethodPost, url+"/v1/completions", strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(secret))
	return http.DefaultClient.Do(request)
}

// requestCompletion returns the site that served a complete response.
func requestCompletion(url, secret string) (site string, err error) {
	response, err := openStream(url, secret, 4)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && !bytes.Contains(body, []byte("data: [DONE]")) {
		err = fmt.Errorf("status %d: %s", response.StatusCode, body)
	}
	return response.Header.Get("Gulmora-Site"), err
}

// waitForKey returns once every router serves secret, or refuses it with status 401.
func (f fleet) waitForKey(secret string, isValid bool) {
	f.t.Helper()
	for _, router := range f.File.NodesWithRole(core.RoleRouter) {
		f.waitUntil(func(collect *assert.CollectT) {
			if _, err := requestCompletion(router.URL, secret); isValid {
				assert.NoError(collect, err)
			} else {
				assert.ErrorContains(collect, err, "status 401")
			}
		})
	}
}

// issueCredential returns the path of the new credential's cluster file.
func (f fleet) issueCredential(name, role string) string {
	directory := f.t.TempDir()
	f.run("certificate operator %s %s --role %s", name, directory, role)
	return filepath.Join(directory, clusterfile.Name)
}

func (f fleet) generateWeights() string {
	weights := filepath.Join(f.t.TempDir(), "weights")
	f.run("model generate %s --size 2MB --seed 2", weights)
	return weights
}
