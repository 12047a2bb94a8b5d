// Package fake is an engine whose tokens are hashes of the staged bytes and the
// prompt, so that anyone who has the original files can recompute them:
//
//	weights_digest = SHA256(SHA256(piece) for each 1 MiB piece of each file)
//	seed           = SHA256(weights_digest || prompt)
//	token[i]       = hex(SHA256(seed || uint32_big_endian(i))[:3]) + " "
package fake

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	pieceSize          = 1 << 20
	finishReasonLength = "length"
)

// Engine implements engine.Engine. Its instances share one decode loop and one prefill queue.
type Engine struct {
	config       Config
	getSlowdown  func() float64
	decoder      decoder
	prefillSlots *semaphore.Weighted
	// deviceOwner is the one awake process of an engine that can sleep, or nil.
	deviceOwner atomic.Pointer[deviceClaim]
}

// New returns an Engine. getSlowdown, unless nil, returns the current
// multiplier of prefill and decode times.
func New(config Config, getSlowdown func() float64) *Engine {
	e := &Engine{config: config, getSlowdown: getSlowdown, prefillSlots: newPrefillSlots(config.PrefillConcurrency)}
	e.decoder.getInterval = func() time.Duration { return e.scaleDuration(config.TokenInterval) }
	return e
}

// Load hashes each piece as soon as it is staged, so only the load delay
// follows the last block, unless Config.LoadsAfterStaging is set.
func (e *Engine) Load(ctx context.Context, weights *store.Version) (engine.Instance, error) {
	device, err := e.claimDevice()
	if err != nil {
		return nil, err
	}
	loaded, err := e.startInstance(ctx, weights)
	if err != nil {
		device.release()
		return nil, err
	}
	loaded.device.Store(device)
	return loaded, nil
}

func (e *Engine) startInstance(ctx context.Context, weights *store.Version) (*instance, error) {
	if e.config.LoadsAfterStaging {
		if _, err := weights.PrepareLoad(ctx); err != nil {
			return nil, err
		}
	}
	isStored, startTime := weights.IsReadable(), time.Now()
	loaded, err := e.readInstance(ctx, weights)
	if err != nil {
		return nil, err
	}
	// As with a real engine, the verification of a stored version overlaps its load.
	if !isStored {
		startTime = time.Now()
	}
	if err := backoff.Sleep(ctx, e.config.LoadDelay-time.Since(startTime)); err != nil {
		return nil, err
	}
	if loaded.defect == DefectStartFailure {
		return nil, errors.New("the version has the defect " + string(loaded.defect))
	}
	return loaded, nil
}

func (e *Engine) readInstance(ctx context.Context, weights *store.Version) (*instance, error) {
	weightsDigest, err := hashWeights(ctx, weights)
	if err != nil {
		return nil, fmt.Errorf("read weights: %w", err)
	}
	defect, err := readDefect(weights)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", DefectFileName, err)
	}
	return e.newInstance(weightsDigest, defect)
}

func (e *Engine) newInstance(weightsDigest [sha256.Size]byte, defect Defect) (*instance, error) {
	cache, err := newPrefixCache(int(e.config.PrefixCacheTokens))
	if err != nil {
		return nil, err
	}
	loaded := &instance{engine: e, weightsDigest: weightsDigest, parameterDigest: weightsDigest, cache: cache, defect: defect, decoder: &e.decoder, failed: make(chan error, 1)}
	if e.config.Timing == TimingBatched {
		loaded.batcher = newBatcher(e.config.Batched, loaded.scaleDuration)
	}
	if defect == DefectSlow {
		loaded.decoder = &decoder{getInterval: func() time.Duration { return defect.scaleDuration(e.decoder.getInterval()) }}
	}
	return loaded, nil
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

type instance struct {
	engine *Engine
	// weightsDigest seeds the tokens. It equals parameterDigest, except after a swap with DefectStaleSwap.
	weightsDigest, parameterDigest [sha256.Size]byte

	cache   *prefixCache
	defect  Defect
	decoder *decoder
	// batcher, unless nil, replaces cache and decoder.
	batcher *batcher
	failed  chan error
	// device is nil once the instance has given up its process.
	device atomic.Pointer[deviceClaim]
}

func (i *instance) Failed() <-chan error { return i.failed }

func (i *instance) Close() { i.device.Swap(nil).release() }

func (i *instance) StartStream(ctx context.Context, request *workerv1.Request, sink engine.Sink) {
	go i.runPrefill(ctx, request, sink)
}

// runPrefill emits the first token without waiting for a decode step, then
// passes the sequence to the decoder.
func (i *instance) runPrefill(ctx context.Context, request *workerv1.Request, sink engine.Sink) {
	startTime := time.Now()
	next, refusal := i.newSequence(ctx, request, sink)
	if refusal != nil {
		sink.End(refusal)
		sink.Flush()
		return
	}
	if isReplaced := i.applyDefect(request, sink); isReplaced {
		return
	}
	if i.batcher != nil {
		i.batcher.addSequence(next)
		return
	}
	remainingDelay := i.scaleDuration(i.engine.config.FirstTokenDelay) - time.Since(startTime)
	if err := i.prefillSequence(ctx, next); err != nil {
		return
	}
	if err := backoff.Sleep(ctx, remainingDelay); err != nil {
		return
	}
	finished := next.emitToken()
	sink.Flush()
	if !finished {
		i.decoder.addSequence(next)
	}
}

// CountPromptTokens implements engine.PromptCounter.
func (i *instance) CountPromptTokens(_ context.Context, request *workerv1.Request) (tokenCount uint32) {
	_, prompts, err := parseRequest(request.Endpoint, request.Body)
	if err != nil {
		return 0
	}
	for _, prompt := range prompts {
		tokenCount += countTokens(len(prompt))
	}
	return tokenCount
}

// drawFraction returns a uniform value in [0, 1) that is equal for all attempts of request, as a property of its body would be.
func drawFraction(request *workerv1.Request) float64 {
	return float64(xxhash.Sum64String(request.ResponseId)>>11) / (1 << 53)
}

// newSequence returns the sequence of request, or the refusal.
func (i *instance) newSequence(ctx context.Context, request *workerv1.Request, sink engine.Sink) (*sequence, *workerv1.End) {
	resumableFraction := i.engine.config.getResumableFraction()
	if request.IsResumption && resumableFraction == 0 {
		return nil, streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE, "the fake engine has resumable: false or resumable_fraction: 0")
	}
	body, prompts, err := parseRequest(request.Endpoint, request.Body)
	if err := cmp.Or(err, i.defect.checkMessages(body.Messages)); err != nil {
		return nil, engine.NewEngineError(http.StatusBadRequest, openaiwire.Error{Message: err.Error(), Type: "invalid_request_error", Code: "invalid_request"}.EncodeBody())
	}
	isText := request.Endpoint != workerv1.Endpoint_ENDPOINT_EMBEDDINGS && request.Endpoint != workerv1.Endpoint_ENDPOINT_RESPONSES
	isResumable := isText && body.ChoiceCount <= 1 && (request.IsResumption || drawFraction(request) < resumableFraction)
	if request.OnlyIfResumable && !isResumable {
		return nil, streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE, "the request has only_if_resumable, and its stream could not resume")
	}
	usage := &workerv1.End{CachedTokenCount: new(uint32)}
	seeds, cacheKeys := make([]seed, len(prompts)), make([][]uint64, len(prompts))
	for index, prompt := range prompts {
		usage.PromptTokenCount += countTokens(len(prompt))
		cacheKeys[index] = i.listCacheKeys(prompt)
		hash := sha256.New()
		hash.Write(i.weightsDigest[:])
		hash.Write(prompt)
		hash.Sum(seeds[index][:0])
	}
	usage.FinishReason, usage.CompletionTokenCount = i.engine.getResponseLength(request)
	next := &sequence{ctx: ctx, sink: sink, isStreamed: request.IsStreamed, usage: usage, tokenIndex: request.ResumeTokenCount, cacheKeys: cacheKeys}
	next.needsStart = request.IsStreamed && !request.IsResumption
	switch choiceCount := max(int(body.ChoiceCount), 1); request.Endpoint {
	case workerv1.Endpoint_ENDPOINT_EMBEDDINGS:
		usage.CompletionTokenCount = 0
		next.writer = &embeddingWriter{relay: engine.NewRelay(request, sink, nil), seeds: seeds, isBase64: body.EncodingFormat == "base64"}
	case workerv1.Endpoint_ENDPOINT_RESPONSES:
		relay := engine.NewRelay(request, sink, nil)
		relay.SetPromptUsage(usage.PromptTokenCount, nil)
		next.writer = &messageWriter{relay: relay, request: request, seed: seeds[0]}
	default:
		writer := newCompletionWriter(request, sink, seeds[0], choiceCount, isResumable)
		writer.relay.SetPromptUsage(usage.PromptTokenCount, nil)
		next.writer = writer
	}
	return next, nil
}

func (e *Engine) getResponseLength(request *workerv1.Request) (finishReason string, tokenCount uint32) {
	switch {
	case request.MaxTokens > 0:
		return finishReasonLength, request.MaxTokens
	case request.TokenLimit > 0 && request.TokenLimit < e.config.DefaultMaxTokens:
		return finishReasonLength, request.TokenLimit
	default:
		return "stop", e.config.DefaultMaxTokens
	}
}
