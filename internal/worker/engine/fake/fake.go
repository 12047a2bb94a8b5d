// Package fake is an engine whose tokens are hashes of the staged bytes and the
// prompt, so that anyone who has the original files can recompute them:
//
//	weights_digest = SHA256(SHA256(piece) for each 1 MiB piece of each file)
//	seed           = SHA256(weights_digest || prompt)
//	token[i]       = hex(SHA256(seed || uint32_big_endian(i))[:3]) + " "
package fake

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const pieceSize = 1 << 20

// Engine implements engine.Engine. Its instances share one decode loop.
type Engine struct {
	config      Config
	getSlowdown func() float64
	decoder     decoder
}

// New returns an Engine. getSlowdown, unless nil, returns the current
// multiplier of prefill and decode times.
func New(config Config, getSlowdown func() float64) *Engine {
	e := &Engine{config: config, getSlowdown: getSlowdown}
	e.decoder.getInterval = func() time.Duration { return e.scaleDuration(config.TokenInterval) }
	return e
}

// Load hashes each piece as soon as it is staged, so only the load delay
// follows the last block.
func (e *Engine) Load(ctx context.Context, weights *store.Version) (engine.Instance, error) {
	weightsDigest, err := hashWeights(ctx, weights)
	if err != nil {
		return nil, fmt.Errorf("read weights: %w", err)
	}
	if err := backoff.Sleep(ctx, e.config.LoadDelay); err != nil {
		return nil, err
	}
	cache, err := newPrefixCache(int(e.config.PrefixCacheTokens))
	if err != nil {
		return nil, err
	}
	return &instance{engine: e, weightsDigest: weightsDigest, cache: cache}, nil
}

func hashWeights(ctx context.Context, weights *store.Version) ([sha256.Size]byte, error) {
	files := weights.Manifest().Files()
	pieceDigests := make([][]byte, len(files))
	for index, file := range files {
		pieceDigests[index] = make([]byte, (file.Size+pieceSize-1)/pieceSize*sha256.Size)
	}
	err := weights.ReadPieces(ctx, pieceSize, func(piece store.Piece) error {
		digest := sha256.Sum256(piece.Data)
		copy(pieceDigests[piece.FileIndex][piece.Offset/pieceSize*sha256.Size:], digest[:])
		return nil
	})
	hash := sha256.New()
	for _, digests := range pieceDigests {
		hash.Write(digests)
	}
	return [sha256.Size]byte(hash.Sum(nil)), err
}

func (e *Engine) scaleDuration(duration time.Duration) time.Duration {
	if e.getSlowdown == nil {
		return duration
	}
	return time.Duration(float64(duration) * max(e.getSlowdown(), 1))
}

func (e *Engine) computePrefillTime(uncachedTokenCount uint32) time.Duration {
	duration := e.config.FirstTokenDelay
	if e.config.PrefillRate > 0 {
		duration += time.Duration(float64(uncachedTokenCount) / e.config.PrefillRate * float64(time.Second))
	}
	return e.scaleDuration(duration)
}

type instance struct {
	engine        *Engine
	weightsDigest [sha256.Size]byte
	cache         *prefixCache
}

func (*instance) Failed() <-chan error { return nil }

func (*instance) Close() {}

func (i *instance) StartStream(ctx context.Context, request *workerv1.Request, sink engine.Sink) {
	go i.runPrefill(ctx, request, sink)
}

// runPrefill emits the first token without waiting for a decode step, then
// passes the sequence to the decoder.
func (i *instance) runPrefill(ctx context.Context, request *workerv1.Request, sink engine.Sink) {
	startTime := time.Now()
	prompt, err := parsePrompt(request.Endpoint, request.Body)
	if err != nil {
		sink.End(streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST, err.Error()))
		sink.Flush()
		return
	}
	end := &workerv1.End{
		FinishReason:         "length",
		PromptTokenCount:     countTokens(len(prompt)),
		CachedTokenCount:     countTokens(i.cache.insertPrompt(prompt)),
		CompletionTokenCount: request.MaxTokens,
	}
	if request.MaxTokens == 0 {
		end.FinishReason, end.CompletionTokenCount = "stop", i.engine.config.DefaultMaxTokens
	}
	next := &sequence{ctx: ctx, sink: sink, end: end, tokenIndex: request.ResumeTokenCount}
	hash := sha256.New()
	hash.Write(i.weightsDigest[:])
	hash.Write(prompt)
	hash.Sum(next.hashInput[:0])

	prefillTime := i.engine.computePrefillTime(end.PromptTokenCount - end.CachedTokenCount + request.ResumeTokenCount)
	if backoff.Sleep(ctx, prefillTime-time.Since(startTime)) != nil {
		return
	}
	finished := next.emitToken()
	sink.Flush()
	if !finished {
		i.engine.decoder.addSequence(next)
	}
}
