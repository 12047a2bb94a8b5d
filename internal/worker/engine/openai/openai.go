// Package openai runs an OpenAI-compatible server as a child process for each
// version. Separate processes keep one version's weights and KV cache out of
// another's responses, and let old streams finish during a cutover.
package openai

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	startPollInterval = 20 * time.Millisecond
	// queryTimeout bounds a health or model list request.
	queryTimeout = 5 * time.Second
	// repairTimeout bounds the time for which a version that was damaged while it
	// waited for the startGate delays other versions.
	repairTimeout = 30 * time.Second
	// responseSizeLimit bounds, in bytes, the response to a health or model list request.
	responseSizeLimit   = 1 << 20
	idleConnectionLimit = 1024
	// idleConnectionTimeout is below the 5 s keep-alive of llama-server and uvicorn.
	idleConnectionTimeout = 2 * time.Second
)

// Engine implements engine.Engine.
type Engine struct {
	config Config
	gate   *startGate
	logger *slog.Logger
}

// New returns an Engine for a valid config. It keeps a lock file in dataDirectory.
func New(config Config, dataDirectory string, logger *slog.Logger) *Engine {
	return &Engine{config, newStartGate(dataDirectory), logger}
}

// Inspect implements engine.Engine.
func (e *Engine) Inspect(weights *store.Version) error {
	config, err := e.selectConfig(weights)
	if err != nil || strings.Contains(config.Command[0], directoryPlaceholder) {
		return err
	}
	if _, err := exec.LookPath(config.Command[0]); err != nil {
		return fmt.Errorf("the engine's program is missing: %w", err)
	}
	return nil
}

// selectConfig returns the configuration that the release file of weights selects.
func (e *Engine) selectConfig(weights *store.Version) (Config, error) {
	settings, err := engine.ReadRelease(weights)
	if err != nil {
		return Config{}, err
	}
	return e.config.applyRelease(settings)
}

// Load starts a server on the staged directory, and hashes the files again
// while the server reads them.
func (e *Engine) Load(ctx context.Context, weights *store.Version) (engine.Instance, error) {
	// A version that is still being staged must not hold the gate.
	if _, err := weights.PrepareLoad(ctx); err != nil {
		return nil, err
	}
	if err := e.gate.beginStart(ctx); err != nil {
		return nil, err
	}
	defer e.gate.endStart()
	prepareCtx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	files, err := weights.PrepareLoad(prepareCtx)
	if err != nil {
		return nil, fmt.Errorf("check the staged files: %w", err)
	}
	server, err := e.startServer(weights)
	if err != nil {
		return nil, err
	}
	// If a corrupt file crashes the server, Verify must still find the block, or
	// it is never repaired.
	var group errgroup.Group
	group.Go(func() error { return server.waitUntilReady(ctx) })
	err = errors.Join(files.Verify(ctx), group.Wait(), files.CheckLoaded())
	if err != nil {
		server.Close()
		return nil, err
	}
	server.inspectServer(ctx, e.logger.With("digest", weights.Manifest().Digest()))
	server.process.output.beginRedaction()
	return newInstance(server, files), nil
}
