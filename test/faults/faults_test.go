// Package faults_test checks clusters of real processes under input and failures that no scenario can describe.
package faults_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/labtest"
)

const pollInterval = 100 * time.Millisecond

// startCompletion returns the body of a response with status 200.
func startCompletion(ctx context.Context, lab *labtest.Lab, routerIndex int, body string) (io.ReadCloser, error) {
	url := lab.File.NodesWithRole(core.RoleRouter)[routerIndex].URL + "/v1/completions"
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+lab.File.APIKey)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		message, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("status is %d: %s", response.StatusCode, message)
	}
	return response.Body, nil
}

func pushVersions(t *testing.T, lab *labtest.Lab, names ...string) {
	for index, name := range names {
		directory := filepath.Join(t.TempDir(), name)
		lab.Run(t, "model", "generate", directory, "--size", "1MB", "--seed", fmt.Sprint(100+index))
		lab.Run(t, "model", "push", directory, "--name", name)
	}
}

func TestIdleFleetServesABurstOfLargePrompts(t *testing.T) {
	const requestCount, promptSize = 100, 4_190_000
	topology := labtest.NewTopology()
	topology.SiteCount = 1
	lab := labtest.Start(t, labtest.Options{Topology: topology})
	for name, prompt := range map[string]string{
		"text":      `"` + strings.Repeat("x", promptSize) + `"`,
		"token IDs": "[" + strings.Repeat("1234, ", promptSize/len("1234, ")) + "1]",
	} {
		bodies := []string{`{"max_tokens":2,"prompt":` + prompt + "}", `{"max_tokens":2,"prompt":"small"}`}
		var requests errgroup.Group
		for index := range requestCount * len(bodies) {
			requests.Go(func() error {
				response, err := startCompletion(t.Context(), lab, 0, bodies[index%len(bodies)])
				if err != nil {
					return err
				}
				return response.Close()
			})
		}
		require.NoError(t, requests.Wait(), name)
	}
}

func TestOldestStreamsSurviveASiteLossWhileAThirdVersionIsStaged(t *testing.T) {
	for _, site := range []string{"site1", "site2"} {
		t.Run(site, func(t *testing.T) {
			t.Parallel()
			lab := labtest.Start(t, labtest.Options{Topology: labtest.NewTopology()})
			pushVersions(t, lab, "v2", "v3")
			var streams errgroup.Group
			for index := range 10 {
				response, err := startCompletion(t.Context(), lab, index%2, fmt.Sprintf(`{"stream":true,"max_tokens":600,"prompt":"%d"}`, index))
				require.NoError(t, err)
				streams.Go(func() error {
					defer response.Close()
					events, err := io.ReadAll(response)
					if err == nil && !strings.HasSuffix(string(events), "data: [DONE]\n\n") {
						return fmt.Errorf("stream %d ends with %q", index, events[max(len(events)-200, 0):])
					}
					return err
				})
			}
			lab.Run(t, "rollout", "start", "v2")
			lab.Run(t, "rollout", "start", "v3", "--stage-only", "--detach")
			require.Eventually(t, func() bool { return strings.Count(lab.Run(t, "node", "list"), "v3 ready") >= 2 }, labtest.Timeout, pollInterval)

			lab.Run(t, "lab", "fault", "kill", site+"-worker1")
			lab.Run(t, "lab", "fault", "kill", site+"-worker2")

			require.NoError(t, streams.Wait())
		})
	}
}

func TestEmptiedOriginsRefillFromWorkers(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Topology: labtest.NewTopology()})
	pushVersions(t, lab, "v2", "v3")
	// Workers retain the initial version, which is then neither current nor previous.
	lab.Run(t, "rollout", "start", "v2")
	lab.Run(t, "rollout", "start", "v3")
	origins := lab.File.NodesWithRole(core.RoleOrigin)
	for _, origin := range origins {
		lab.Run(t, "lab", "fault", "kill", string(origin.Name))
		require.NoError(t, os.RemoveAll(origin.DataDir))
	}

	for _, origin := range origins {
		lab.Run(t, "lab", "fault", "start", string(origin.Name))
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			body, err := cluster.ReadEndpoint(t.Context(), origin, "/readyz")
			require.NoError(attempt, err)
			require.Equal(attempt, "ok\n", string(body))
		}, labtest.Timeout, pollInterval)
	}
}
