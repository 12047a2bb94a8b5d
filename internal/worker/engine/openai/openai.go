package openai

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
	"github.com/gulmora/gulmora/internal/worker/engine/profile"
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
	links  *linkDirectory
	logger *slog.Logger

	checkpoints checkpointChecker
	sleepers    sleeperLedger
}

// New returns an Engine for a valid config. It keeps a lock file and symbolic links in dataDirectory.
func New(config Config, dataDirectory string, logger *slog.Logger) *Engine {
	return &Engine{config: config, gate: newStartGate(dataDirectory), links: newLinkDirectory(dataDirectory), logger: logger}
}

// Inspect implements engine.Engine.
func (e *Engine) Inspect(weights *store.Version) (engine.Inspection, error) {
	config, computed, err := e.computeProfile(weights)
	if err != nil {
		return engine.Inspection{}, err
	}
	if _, err := exec.LookPath(config.Command[0]); err != nil && !strings.Contains(config.Command[0], directoryPlaceholder) {
		return engine.Inspection{}, fmt.Errorf("the engine's program is missing: %w", err)
	}
	if err := e.checkpoints.checkVersion(config, weights); err != nil {
		return engine.Inspection{}, err
	}
	inspection := engine.Inspection{Profile: computed}
	_, inspection.NoSleepReason = config.selectSleepProtocol()
	if !config.canSwap() {
		inspection.NoSwapReason = "the engine's command lacks vLLM's --worker-extension-cls " + vllmplugin.SwapExtension
	}
	return inspection, nil
}

// computeProfile also returns the configuration that the release file of weights selects.
func (e *Engine) computeProfile(weights *store.Version) (Config, profile.Profile, error) {
	settings, err := engine.ReadRelease(weights)
	if err != nil {
		return Config{}, profile.Profile{}, err
	}
	config, err := e.config.applyRelease(settings)
	if err != nil {
		return Config{}, profile.Profile{}, err
	}
	command := slices.Concat(config.Command, config.Environment, []string{fmt.Sprint("base_model=", settings.IsBaseModel)})
	computed, err := profile.Compute(weights, profile.Options{SwapsDefaults: config.canSwap(), Command: command})
	return config, computed, err
}

// Load starts a server on the staged directory, and hashes the files again
// once the server has read them.
func (e *Engine) Load(ctx context.Context, weights *store.Version) (engine.Instance, error) {
	server, files, err := e.startVerifiedServer(ctx, weights, false)
	if err != nil {
		return nil, err
	}
	server.inspectServer(ctx)
	server.inspectCapacity(ctx)
	server.process.output.beginRedaction()
	return newInstance(server, files), nil
}

// startVerifiedServer returns a ready server, which has read only verified files.
func (e *Engine) startVerifiedServer(ctx context.Context, weights *store.Version, isReference bool) (*server, *store.Snapshot, error) {
	// A version that is still being staged must not hold the gate.
	if _, err := weights.PrepareLoad(ctx); err != nil {
		return nil, nil, err
	}
	if err := e.gate.beginStart(ctx); err != nil {
		return nil, nil, err
	}
	defer e.gate.endStart()
	prepareCtx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	files, err := weights.PrepareLoad(prepareCtx)
	if err != nil {
		return nil, nil, fmt.Errorf("check the staged files: %w", err)
	}
	server, err := e.startServer(weights, isReference)
	if err != nil {
		return nil, nil, err
	}
	// If a corrupt file crashes the server, Verify must still find the block, or
	// it is never repaired.
	startError := server.waitUntilReady(ctx)
	if err := errors.Join(files.Verify(ctx), startError, files.CheckLoaded()); err != nil {
		server.Close()
		return nil, nil, err
	}
	for _, report := range server.process.output.listPluginReports() {
		server.logger.Warn("the gulmora plugin does not support all of this vLLM", "reason", report)
	}
	return server, files, nil
}
