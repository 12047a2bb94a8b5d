package worker

import (
	"context"
	"sync"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/promptcount"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// promptCounters answers routers' requests for the token count of a canceled prompt.
type promptCounters struct {
	// byDigest maps a core.Digest to its engine.PromptCounter.
	byDigest sync.Map
}

func newPromptCounters(server *transport.Server) *promptCounters {
	counters := &promptCounters{}
	promptcount.RegisterHandler(server, counters.countTokens)
	return counters
}

// addInstance makes instance count the prompts of digest, if it can, until remove is called.
func (c *promptCounters) addInstance(digest core.Digest, instance engine.Instance) (remove func()) {
	if counter, canCount := instance.(engine.PromptCounter); canCount {
		c.byDigest.Store(digest, counter)
	}
	return func() { c.byDigest.Delete(digest) }
}

func (c *promptCounters) countTokens(ctx context.Context, request *workerv1.Request) uint32 {
	digest, _ := core.DigestFromBytes(request.GetDigest()) // No version has the zero digest.
	if counter, found := c.byDigest.Load(digest); found {
		return counter.(engine.PromptCounter).CountPromptTokens(ctx, request)
	}
	return 0
}
