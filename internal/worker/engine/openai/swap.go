package openai

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	maxResetAttemptCount = 100
	resetRetryDelay      = 20 * time.Millisecond
	vllmResetCachePath   = "/reset_prefix_cache"
)

// rankReply is one rank's result of a method of vllmplugin.SwapExtension.
type rankReply struct {
	Nonce         string   `json:"nonce"`
	Platform      string   `json:"platform"`
	NoSwapReasons []string `json:"no_swap_reasons"`
	// DirectoryInode identifies the directory that the rank has read.
	DirectoryInode uint64 `json:"directory_inode"`
	// Error is why a reference has not built its model, or why Device is unknown.
	Error  string    `json:"error"`
	Device deviceUse `json:"device"`
	// These are digests.
	Parameters string `json:"parameters"`
	Derived    string `json:"derived"`
	// These are names of parameters.
	Unwritten []string `json:"unwritten"`
	Moved     []string `json:"moved"`
}

func (r rankReply) checkLoad(expectedInode uint64) error {
	switch {
	case r.Error != "":
		return fmt.Errorf("failed: %.500s", r.Error)
	case r.DirectoryInode != expectedInode:
		return errors.New("read another directory than the version's")
	case len(r.Unwritten) > 0:
		return fmt.Errorf("did not overwrite %s (%d parameters in all)", r.Unwritten[0], len(r.Unwritten))
	case len(r.Moved) > 0:
		return fmt.Errorf("moved %s, so compiled graphs may read its old memory", r.Moved[0])
	default:
		return nil
	}
}

func (s *server) postJSON(ctx context.Context, path string, body []byte) (string, error) {
	return s.postWithPluginMode(ctx, path, body, "")
}

// postWithPluginMode also supervises the server, which has no instance during a swap. If its engine core dies,
// vLLM closes its listener, but neither answers an open /collective_rpc nor exits before it ends.
func (s *server) postWithPluginMode(ctx context.Context, path string, body []byte, pluginMode string) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	serverError := make(chan error, 1)
	go func() {
		serverError <- s.waitForFailure(ctx, func() error { return nil })
		cancel()
	}()
	response, failure := (&call{client: &s.client, request: &workerv1.Request{ResponseId: "swap"}, pluginMode: pluginMode}).fetchBody(ctx, path, body)
	cancel()
	if err := <-serverError; err != nil {
		return "", err
	}
	if failure != nil {
		return "", s.process.output.annotateError(errors.New(engine.DescribeFailure(failure)))
	}
	return response, nil
}

// callExtension returns every rank's reply to this call, and never one to an earlier call.
func (s *server) callExtension(ctx context.Context, method string) ([]rankReply, error) {
	nonce := rand.Text()
	response, err := s.postJSON(ctx, "/collective_rpc", fmt.Appendf(nil, `{"method":%q,"args":[%q]}`, method, nonce))
	var decoded struct {
		Results []rankReply `json:"results"`
	}
	if err == nil {
		err = json.Unmarshal([]byte(response), &decoded)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", method, err)
	}
	if len(decoded.Results) == 0 || slices.ContainsFunc(decoded.Results, func(reply rankReply) bool { return reply.Nonce != nonce }) {
		return nil, fmt.Errorf("%s: the engine's reply belongs to another call", method)
	}
	return decoded.Results, nil
}

// GetPlatform implements engine.Swappable.
func (s *server) GetPlatform(ctx context.Context) (string, error) {
	if s.linkError != nil {
		return "", fmt.Errorf("the engine cannot swap without its symbolic link: %w", s.linkError)
	}
	replies, err := s.callExtension(ctx, "gulmora_describe")
	if err != nil {
		return "", fmt.Errorf("the engine does not support swaps: %w", err)
	}
	if reasons := replies[0].NoSwapReasons; len(reasons) > 0 {
		return replies[0].Platform, fmt.Errorf("the engine cannot swap: %s", strings.Join(reasons, "; "))
	}
	return replies[0].Platform, nil
}

// loadInPlace points the link at weights, and makes every rank read them with method.
func (s *server) loadInPlace(ctx context.Context, weights *store.Version, method string) error {
	var directory unix.Stat_t
	if err := errors.Join(replaceLink(s.link, weights.Directory()), unix.Stat(weights.Directory(), &directory)); err != nil {
		return err
	}
	replies, err := s.callExtension(ctx, method)
	for rank, reply := range replies {
		if err := reply.checkLoad(directory.Ino); err != nil {
			return fmt.Errorf("the load on rank %d %w", rank, err)
		}
	}
	return err
}

// Swap implements engine.Process.
func (s *server) Swap(ctx context.Context, weights *store.Version, files *store.Snapshot) (engine.Swappable, error) {
	if err := s.loadInPlace(ctx, weights, "gulmora_swap"); err != nil {
		return nil, err
	}
	if err := s.invalidatePrefixCache(ctx, vllmResetCachePath); err != nil {
		return nil, err
	}
	if err := s.swapDefaults(ctx, weights); err != nil {
		return nil, err
	}
	return newInstance(s, files), nil
}

// invalidatePrefixCache uses both a new salt and a reset. Beam search ignores the salt, and
// without the plugin a reset fails silently while vLLM has yet to notice a cancellation.
func (s *server) invalidatePrefixCache(ctx context.Context, resetPath string) error {
	s.cacheSalt.Store(new(rand.Text()))
	for attemptCount := 1; ; attemptCount++ {
		_, err := s.postJSON(ctx, resetPath, nil)
		if err == nil {
			return nil
		}
		if attemptCount == maxResetAttemptCount || ctx.Err() != nil {
			return fmt.Errorf("reset the prefix cache: %w", err)
		}
		_ = backoff.Sleep(ctx, resetRetryDelay) // The next attempt fails too.
	}
}
