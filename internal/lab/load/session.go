package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// blocksPerPrompt separates the block IDs of two prompts that share nothing.
const blocksPerPrompt = history.MaxTokenCount / history.BlockTokenCount

// Session makes each arrival of a RequestClass the start of an agent's session. Each turn follows the previous response,
// and extends its prompt by that response's length and by a sample of RequestClass.PromptTokens.
type Session struct {
	// MeanTurnCount is the mean of a geometric distribution.
	MeanTurnCount float64 `yaml:"turns"`
	// MeanThinkTime is the mean of the exponential pause between a response and the next turn.
	MeanThinkTime time.Duration `yaml:"think_time"`
	// Each of the Applications, which all sites share, has a system prompt of SystemTokenCount, rounded down to whole blocks.
	Applications     Population `yaml:"applications"`
	SystemTokenCount int        `yaml:"system_tokens"`
	// MaxPromptTokenCount ends a session whose next prompt would be longer.
	MaxPromptTokenCount int `yaml:"max_prompt_tokens"`
}

func (s *Session) validate(key string) error {
	if s == nil {
		return nil
	}
	return errors.Join(
		core.CheckRange(key+".turns", s.MeanTurnCount, 1, 1e6),
		core.CheckRange(key+".think_time", s.MeanThinkTime, 0, time.Hour),
		s.Applications.validate(key+".applications"),
		core.CheckRange(key+".max_prompt_tokens", s.MaxPromptTokenCount, 1, history.MaxTokenCount),
		core.CheckRange(key+".system_tokens", s.SystemTokenCount, 0, s.MaxPromptTokenCount-1))
}

// startSession makes first the first turn of a session.
func (s *Session) startSession(random *rand.Rand, applicationWeights cumulativeWeights, first *request) {
	prompt := &first.Prompt
	prompt.SystemBlockCount = s.SystemTokenCount / history.BlockTokenCount
	prompt.TokenCount = min(prompt.TokenCount+prompt.SystemBlockCount*history.BlockTokenCount, s.MaxPromptTokenCount)
	prompt.Blocks = []history.BlockRun{
		{FirstID: uint64(applicationWeights.sampleIndex(random)) * blocksPerPrompt, Count: prompt.SystemBlockCount},
		{FirstID: random.Uint64(), Count: blocksPerPrompt},
	}
	first.sessionRandom = rand.New(rand.NewPCG(random.Uint64(), 0))
}

// waitForNextTurn returns nil unless a session continues after previous, whatever its outcome, and before ctx ends.
func (g *Generator) waitForNextTurn(ctx context.Context, previous *request) *request {
	random := previous.sessionRandom
	if random == nil {
		return nil
	}
	next, class := *previous, previous.class
	next.Prompt.Turn = random.Uint32()
	next.Prompt.TokenCount += previous.MaxTokens + class.PromptTokens.sampleTokenCount(random)
	next.MaxTokens = class.OutputTokens.sampleTokenCount(random)
	if random.Float64()*class.Session.MeanTurnCount < 1 || next.Prompt.TokenCount > class.Session.MaxPromptTokenCount {
		return nil
	}
	g.sampleCancellation(random, &next)
	thinkTime := time.Duration(random.ExpFloat64() * float64(class.Session.MeanThinkTime))
	next.ScheduledAt = g.clock.now().Add(thinkTime)
	if backoff.Sleep(ctx, thinkTime) != nil || ctx.Err() != nil {
		return nil
	}
	next.ID = g.lastRequestID.Add(1)
	return &next
}
