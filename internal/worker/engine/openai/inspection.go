package openai

import (
	"context"
	"log/slog"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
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
