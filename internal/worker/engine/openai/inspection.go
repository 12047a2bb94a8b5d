package openai

import (
	"context"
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
func (s *server) inspectServer(ctx context.Context) {
	if s.model.Owner == vllmOwner {
		s.inspectPlugin(ctx)
	}
	s.inspectDefaults(ctx)
}

func (s *server) newInspectionCall() *call {
	return &call{client: &s.client, request: &workerv1.Request{ResponseId: "inspection"}}
}

func (s *server) inspectPlugin(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	switch s.plugin = s.newInspectionCall().detectPlugin(ctx); {
	case !s.plugin.replays:
		s.logger.Warn("the gulmora plugin does not work in this vLLM, so streams with tools or reasoning cannot resume or migrate")
	case !s.plugin.replaysGrammars:
		s.logger.Warn("the gulmora plugin cannot advance a grammar in this vLLM, so structured outputs cannot resume or migrate")
	}
	if !s.config.canSwap() {
		return
	}
	err := s.compareDefaults(ctx, vllmplugin.ModeCheckDefaults)
	if s.plugin.swapsDefaults = err == nil; err != nil {
		s.logger.Warn("the gulmora plugin cannot replace this vLLM's chat template and generation defaults, so a release that changes them needs a new engine", "error", err)
	}
}

// inspectDefaults sets s.defaults. The server must have no instance.
func (s *server) inspectDefaults(ctx context.Context) {
	s.defaults = s.fetchDialectDefaults(ctx)
	switch s.model.Owner {
	case llamaOwner:
		s.inspectTemplate(ctx)
	case vllmOwner:
		s.inspectReasoningParser()
		s.inspectStopOrder(ctx)
	}
}

func (s *server) fetchDialectDefaults(ctx context.Context) serverDefaults {
	engineDialect := dialects[s.model.Owner]
	if engineDialect == nil {
		return serverDefaults{}
	}
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	inspection := s.newInspectionCall()
	defaults, err := engineDialect.fetchDefaults(inspection, ctx)
	if err != nil {
		s.logger.Warn("the engine's default settings are unknown, so its streams cannot resume or migrate", "error", err)
		return serverDefaults{}
	}
	if !defaults.allowsContinuation {
		s.logger.Warn("the engine has a default grammar, stop sequence or Mirostat, so its streams cannot resume or migrate")
	}
	if s.model.Owner == llamaOwner && s.config.hasReasoningBudget() {
		defaults.forbidsChatContinuation = true
		s.logger.Warn("the engine has a reasoning budget, so its chats cannot resume or migrate")
	}
	if s.model.Owner == llamaOwner && !inspection.fetchLlamaRoundsEqually(ctx) {
		defaults.prefillRoundsDifferently = true
		s.logger.Info("the engine rounds differently in prefill and in decoding, so its streams at temperature 0 do not migrate, and resume from their first token")
	}
	return defaults
}

// pluginSupport is what package vllmplugin can do in a server.
type pluginSupport struct{ reportsUsage, replays, replaysGrammars, swapsDefaults bool }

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
