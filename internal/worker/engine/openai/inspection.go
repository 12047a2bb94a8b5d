package openai

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

// inspectionTimeout bounds inspectServer, which generates a few tokens.
const inspectionTimeout = 2 * time.Minute

// inspectServer records how the ready server treats requests. It must precede
// the first request. A server that does not answer as expected still serves, but
// its streams do not resume.
func (c *client) inspectServer(ctx context.Context, config Config, logger *slog.Logger) {
	engineDialect := dialects[c.model.Owner]
	if engineDialect == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	inspection := &call{client: c, request: &workerv1.Request{ResponseId: "inspection"}}
	if c.model.Owner == vllmOwner {
		if c.plugin = inspection.detectPlugin(ctx); !c.plugin.replays {
			logger.Warn("the gulmora plugin does not work in this vLLM, so streams with tools or reasoning cannot resume or migrate")
		}
	}
	defaults, err := engineDialect.fetchDefaults(inspection, ctx)
	if err != nil {
		logger.Warn("the engine's default settings are unknown, so its streams cannot resume or migrate", "error", err)
		return
	}
	if !defaults.allowsContinuation {
		logger.Warn("the engine has a default grammar, stop sequence or Mirostat, so its streams cannot resume or migrate")
	}
	if c.model.Owner == llamaOwner && config.hasReasoningBudget() {
		defaults.forbidsChatContinuation = true
		logger.Warn("the engine has a reasoning budget, so its chats cannot resume or migrate")
	}
	if c.model.Owner == llamaOwner && !inspection.fetchLlamaRoundsEqually(ctx) {
		defaults.prefillRoundsDifferently = true
		logger.Info("the engine rounds differently in prefill and in decoding, so its streams at temperature 0 do not migrate, and resume from their first token")
	}
	c.defaults = defaults
}

// pluginSupport is what package vllmplugin can do in a server.
type pluginSupport struct{ reportsUsage, replays, replaysGrammars bool }

// detectPlugin runs a short stream in each mode, because the plugin depends on internals of vLLM.
func (c *call) detectPlugin(ctx context.Context) (support pluginSupport) {
	defer func() { c.pluginMode = "" }()
	fetchEvents := func(mode string, changes ...openaiwire.Member) (early, start, later string) {
		c.pluginMode = mode
		const body = `{"prompt":[0],"max_tokens":3,"ignore_eos":true,"stream":true,"stream_options":{"include_usage":true}}`
		request := openaiwire.AppendEditedObject(nil, body, append(c.listIdentityChanges(), changes...)...)
		response, _ := c.fetchBody(ctx, openaiwire.GetPath(workerv1.Endpoint_ENDPOINT_COMPLETIONS), request) // A failure has no events.
		early, later, _ = strings.Cut(response, "event: "+vllmplugin.StartEvent+"\ndata: ")
		start, later, _ = strings.Cut(later, "\n")
		return early, start, later
	}
	const expectedUsage = `"completion_tokens":3`
	_, _, later := fetchEvents(vllmplugin.ModeUsage)
	support.reportsUsage = strings.Contains(later, expectedUsage)
	early, encodedStart, later := fetchEvents(vllmplugin.ModeReplay, newReplayMember([]string{"0", "1"}))
	start := vllmplugin.ParseStart([]byte(encodedStart))
	support.replays = support.reportsUsage && start.IsReplayable && strings.Contains(early, `"token_ids":[0,1]`) && strings.Contains(later, expectedUsage)
	support.replaysGrammars = support.replays && start.ReplaysGrammars
	return support
}
