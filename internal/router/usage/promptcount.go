package usage

import (
	"context"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/promptcount"
)

const (
	countTimeout = 2 * time.Second
	// countBytesPerSecond is also the burst. With countTimeout it bounds the retained bodies to 48 MiB.
	countBytesPerSecond = promptcount.MaxRequestSize
	// minCountCost, in bytes, limits small prompts to 512 counts a second.
	minCountCost = countBytesPerSecond / 512
)

// UncountedPrompt is a request that was canceled on a worker, whose engine had not reported the prompt's token count.
type UncountedPrompt struct {
	Worker  core.Member
	Request *workerv1.Request
}

// storeWithPromptCount asks the worker for the token count of prompt in the background, and then stores
// request. Above the rate limit it does not ask, because clients cancel most when the fleet is overloaded.
func (r *Recorder) storeWithPromptCount(request Request, prompt UncountedPrompt) {
	isAllowed := r.countLimiter.AllowN(request.EndedAt, max(len(prompt.Request.GetBody()), minCountCost))
	if !isAllowed {
		r.storeRequest(request)
		return
	}
	r.counts.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), countTimeout)
		defer cancel()
		request.PromptTokenCount = promptcount.FetchCount(ctx, r.dialer, prompt.Worker, prompt.Request)
		r.storeRequest(request)
	})
}
