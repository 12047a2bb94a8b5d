package engines

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestRequestThatHangsEnginesCostsTwoAndCanBeCleared(t *testing.T) {
	lab := startFleet(t, fleetOptions{server: enginetest.GetMockServer()})
	sendChat := func(routerIndex int, prompt string, options ...option.RequestOption) error {
		chat := newChat(4)
		chat.Messages = []openai.ChatCompletionMessageParamUnion{openai.UserMessage(prompt)}
		_, err := lab.clients[routerIndex%len(lab.clients)].Chat.Completions.New(t.Context(), chat, options...)
		return err
	}
	// Each retry goes to the other site, and the second starts before the first stall is detected.
	var refusal *openai.Error
	for attemptIndex := 0; refusal == nil; attemptIndex++ {
		require.Less(t, attemptIndex, 20)
		err := sendChat(attemptIndex, "fault=hang", option.WithRequestTimeout(3*time.Second), option.WithHeader("X-Request-Id", "guilty"))
		require.Error(t, err)
		refusal, _ = errors.AsType[*openai.Error](err)
	}
	require.Equal(t, "request_quarantined", refusal.Code)
	require.Equal(t, 2, countLogLines(t, lab, core.RoleWorker, "engine progress changed"))
	for index := range 8 {
		require.NoError(t, sendChat(index, fmt.Sprint("valid ", index)))
	}

	var listed struct {
		Requests []struct {
			Fingerprint string `json:"fingerprint"`
			RequestID   string `json:"request_id"`
		} `json:"requests"`
	}
	require.NoError(t, json.Unmarshal([]byte(lab.Run(t, "quarantine", "list", "--json")), &listed))
	require.Len(t, listed.Requests, 1)
	require.Equal(t, "guilty", listed.Requests[0].RequestID)
	require.Contains(t, refusal.Message, listed.Requests[0].Fingerprint)
	lab.Run(t, "quarantine", "clear", listed.Requests[0].Fingerprint)
	for _, router := range lab.routers {
		require.Zero(t, labtest.ReadMetric(t, router, "gulmora_router_quarantined_requests"))
	}
}
