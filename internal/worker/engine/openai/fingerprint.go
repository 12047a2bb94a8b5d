package openai

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

// The reference table stores fingerprints, so a change of these constants or of the plugin's digests needs a new cluster version.
const (
	// The fingerprint's prompt spans several blocks of the KV cache, and its decode steps have kernels and graphs of their own.
	fingerprintPromptLength = 160
	fingerprintDecodeCount  = 16
	// A shorter request precedes it. What differs between the two is a scratch buffer.
	precedingPromptLength = 8
	precedingDecodeCount  = 1
	// Every vocabulary has the IDs below fingerprintTokenLimit.
	fingerprintTokenLimit = 251
)

// TakeFingerprint implements engine.Fingerprinter.
func (s *server) TakeFingerprint(ctx context.Context) (*controlv1.Fingerprint, error) {
	if s.model.Owner == sglangOwner {
		return s.takeSGLangFingerprint(ctx)
	}
	// vLLM fails a request if a corrupt parameter makes a logprob NaN.
	_, precedingError := s.computeLogprobs(ctx, precedingPromptLength, precedingDecodeCount)
	if precedingError != nil {
		if _, err := s.computeEmbedding(ctx, precedingPromptLength); err == nil {
			return s.takeDigestsAround(ctx, 0, nil, func() ([]float32, error) { return s.computeEmbedding(ctx, fingerprintPromptLength) })
		}
	}
	return s.takeDigestsAround(ctx, fingerprintDecodeCount, precedingError, func() ([]float32, error) {
		return s.computeLogprobs(ctx, fingerprintPromptLength, fingerprintDecodeCount)
	})
}

// takeDigestsAround returns the fingerprint whose logprobs are the result of compute. A shorter request must have preceded it.
func (s *server) takeDigestsAround(ctx context.Context, decodeCount uint32, precedingError error, compute func() ([]float32, error)) (*controlv1.Fingerprint, error) {
	if _, err := s.callExtension(ctx, "gulmora_observe"); err != nil {
		return nil, cmp.Or(precedingError, err)
	}
	logprobs, logprobsError := compute()
	replies, err := s.callExtension(ctx, "gulmora_get_digests")
	if err != nil {
		return nil, cmp.Or(logprobsError, err)
	}
	return &controlv1.Fingerprint{
		ParameterDigest: combineDigests(replies, func(reply rankReply) string { return reply.Parameters }),
		DerivedDigest:   combineDigests(replies, func(reply rankReply) string { return reply.Derived }),
		Logprobs:        logprobs, DecodeLogprobCount: decodeCount,
	}, logprobsError
}

func combineDigests(replies []rankReply, getDigest func(rankReply) string) []byte {
	hash := sha256.New()
	for _, reply := range replies {
		hash.Write([]byte(getDigest(reply)))
	}
	return hash.Sum(nil)
}

func buildFingerprintPrompt(length int) []int {
	prompt := make([]int, length)
	for index := range prompt {
		prompt[index] = (length + index*37) % fingerprintTokenLimit
	}
	return prompt
}

// computeLogprobs forces every token, so that a rounding error changes only its own logprob.
// The prompt's first token has no logprob, and the prefill computes that of the first output token.
// No generation default may apply, because a reference keeps those of its start.
func (s *server) computeLogprobs(ctx context.Context, promptLength, decodeCount int) ([]float32, error) {
	body, err := json.Marshal(map[string]any{
		"model": s.model.Name, "prompt": buildFingerprintPrompt(promptLength), "echo": true, "logprobs": 0, "cache_salt": rand.Text(),
		"temperature": 0, "repetition_penalty": 1, "max_tokens": 1 + decodeCount, "ignore_eos": true, "allowed_token_ids": []int{fingerprintTokenLimit - 1},
	})
	if err != nil {
		return nil, err
	}
	response, err := s.postWithPluginMode(ctx, openaiwire.GetPath(workerv1.Endpoint_ENDPOINT_COMPLETIONS), body, vllmplugin.ModeFingerprint)
	if err != nil {
		return nil, err
	}
	return extractLogprobs(gjson.Get(response, "choices.0.logprobs.token_logprobs"), promptLength+decodeCount)
}

// computeEmbedding stands for the logprobs of a pooling model, which is compared only with itself, after a wake.
// The values are scaled to a mean square of 1, because the tolerance of logprobs would accept any long unit vector.
func (s *server) computeEmbedding(ctx context.Context, promptLength int) (values []float32, _ error) {
	body, err := json.Marshal(map[string]any{"model": s.model.Name, "input": buildFingerprintPrompt(promptLength), "encoding_format": "float"})
	if err != nil {
		return nil, err
	}
	response, err := s.postJSON(ctx, openaiwire.GetPath(workerv1.Endpoint_ENDPOINT_EMBEDDINGS), body)
	if err != nil {
		return nil, err
	}
	embedding, squareSum := gjson.Get(response, "data.0.embedding").Array(), 0.0
	for _, value := range embedding {
		squareSum += value.Num * value.Num
	}
	if !(squareSum > 0) {
		return nil, errors.New("the engine returned no embedding")
	}
	for _, value := range embedding {
		values = append(values, float32(value.Num/math.Sqrt(squareSum/float64(len(embedding)))))
	}
	return values, nil
}

func extractLogprobs(values gjson.Result, expectedCount int) (logprobs []float32, _ error) {
	for _, value := range values.Array() {
		if value.Type == gjson.Number {
			logprobs = append(logprobs, float32(value.Num))
		}
	}
	if len(logprobs) != expectedCount {
		return nil, fmt.Errorf("the engine returned %d logprobs, expected %d", len(logprobs), expectedCount)
	}
	return logprobs, nil
}
