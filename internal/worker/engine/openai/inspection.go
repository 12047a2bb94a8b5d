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
func (c *client) inspectServer(ctx context.Context, logger *slog.Logger) {
	engineDialect := dialects[c.model.Owner]
	if engineDialect == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	inspection := &call{client: c, request: &workerv1.Request{ResponseId: "inspection"}}
	c.hasPlugin = c.model.Owner == vllmOwner && inspection.detectPlugin(ctx)
	defaults, err := engineDialect.fetchDefaults(inspection, ctx)
	if err != nil {
		logger.Warn("the engine's default settings are unknown, so its streams cannot resume or migrate", "error", err)
		return
	}
	if !defaults.allowsContinuation {
		logger.Warn("the engine has a default grammar, stop sequence or Mirostat, so its streams cannot resume or migrate")
	}
	c.defaults = defaults
}

// detectPlugin reports whether a short stream has the plugin's event.
func (c *call) detectPlugin(ctx context.Context) bool {
	c.pluginMode = vllmplugin.ModeUsage
	defer func() { c.pluginMode = "" }()
	body := openaiwire.AppendEditedObject(nil, `{"prompt":[0],"max_tokens":1,"stream":true}`, c.listIdentityChanges()...)
	events, _ := c.fetchBody(ctx, openaiwire.GetPath(workerv1.Endpoint_ENDPOINT_COMPLETIONS), body) // A failure has no events.
	return strings.Contains(events, "event: "+vllmplugin.UsageEvent+"\n")
}
