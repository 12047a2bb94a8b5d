package engines

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestCanceledUnstreamedRequestHasItsPromptInTheUsageRecordOnRealServers(t *testing.T) {
	enginetest.RunOnRealServers(t, func(t *testing.T, server enginetest.Server) {
		lab := startFleet(t, fleetOptions{server: server, sites: newSites(1)})
		completion, err := lab.clients[0].Chat.Completions.New(t.Context(), newChat(1))
		require.NoError(t, err)

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		result := make(chan error, 1)
		go func() {
			// These lengths take either server about 3 s.
			_, err := lab.clients[0].Chat.Completions.New(ctx, newChat(map[bool]int64{true: 4000, false: 500}[strings.HasSuffix(t.Name(), "llama")]))
			result <- err
		}()
		waitUntil(t, func() error {
			if labtest.ReadMetric(t, lab.File.NodesWithRole(core.RoleWorker)[0], "gulmora_worker_open_streams") == 0 {
				return errors.New("the request has not reached the worker")
			}
			return nil
		})
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)

		var record gjson.Result
		waitUntil(t, func() error {
			records, err := os.ReadFile(filepath.Join(lab.routers[0].DataDir, "usage", "usage.jsonl"))
			if record = gjson.GetBytes(records, `..#(outcome=="canceled")`); !record.Exists() {
				return errors.Join(errors.New("no record has the outcome canceled"), err)
			}
			return nil
		})
		require.Equal(t, completion.Usage.PromptTokens, record.Get("prompt_tokens").Int(), record.Raw)
	})
}
