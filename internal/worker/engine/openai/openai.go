// Package openai runs an OpenAI-compatible server as a child process for each
// version. Separate processes keep one version's weights and KV cache out of
// another's responses, and let old streams finish during a cutover.
package openai

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	startPollInterval = 20 * time.Millisecond
	monitorInterval   = 500 * time.Millisecond
	// queryTimeout bounds a health or model list request.
	queryTimeout = 5 * time.Second
	// healthFailureLimit is the number of consecutive failed health checks that
	// fails an instance.
	healthFailureLimit = 3
	// responseSizeLimit bounds, in bytes, an unstreamed body or one line of a stream.
	responseSizeLimit   = 1 << 20
	idleConnectionLimit = 1024
	// idleConnectionTimeout is below the 5 s keep-alive of llama-server and uvicorn.
	idleConnectionTimeout = 2 * time.Second
)

// Engine implements engine.Engine.
type Engine struct {
	config Config
	logger *slog.Logger
}

// New returns an Engine for a valid config.
func New(config Config, logger *slog.Logger) *Engine { return &Engine{config, logger} }

// Load starts a server on the staged directory, and hashes the files again
// while the server reads them.
func (e *Engine) Load(ctx context.Context, weights *store.Version) (engine.Instance, error) {
	files, err := weights.PrepareLoad(ctx)
	if err != nil {
		return nil, err
	}
	server, err := e.startServer(weights, files)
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
	go func() { server.failed <- server.monitorHealth() }()
	return server, nil
}

func (e *Engine) startServer(weights *store.Version, files *store.Snapshot) (*instance, error) {
	address, err := findFreeAddress()
	if err != nil {
		return nil, fmt.Errorf("find a free port: %w", err)
	}
	modelName := "gulmora-" + weights.Manifest().Digest().Short()
	replacer := strings.NewReplacer(
		directoryPlaceholder, weights.Directory(), portPlaceholder, strconv.Itoa(address.Port), modelPlaceholder, modelName)
	child, err := startProcess(expandTemplates(e.config.Command, replacer), expandTemplates(e.config.Environment, replacer),
		e.logger.With("digest", weights.Manifest().Digest()))
	if err != nil {
		return nil, err
	}
	return &instance{
		config:    e.config,
		process:   child,
		files:     files,
		baseURL:   "http://" + address.String(),
		modelName: modelName,
		transport: &http.Transport{
			DisableCompression: true, MaxIdleConnsPerHost: idleConnectionLimit, IdleConnTimeout: idleConnectionTimeout,
		},
		failed: make(chan error, 1),
	}, nil
}

func findFreeAddress() (*net.TCPAddr, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	return listener.Addr().(*net.TCPAddr), listener.Close()
}

// instance is one server process.
type instance struct {
	config    Config
	process   *process
	files     *store.Snapshot
	baseURL   string
	modelName string
	transport *http.Transport
	failed    chan error
}

func (i *instance) Failed() <-chan error { return i.failed }

func (i *instance) Close() {
	i.transport.CloseIdleConnections()
	i.process.stop(i.config.StopTimeout)
}

func (i *instance) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, i.config.StartTimeout)
	defer cancel()
	for {
		_, healthError := i.queryPath(ctx, i.config.HealthPath)
		if healthError == nil {
			return i.resolveModelName(ctx)
		}
		select {
		case <-i.process.exited:
			return i.process.exitError
		default:
		}
		if err := backoff.Sleep(ctx, startPollInterval); err != nil {
			return fmt.Errorf("engine is not healthy within start_timeout %v: %w", i.config.StartTimeout, healthError)
		}
	}
}

// resolveModelName sets the model name of requests. With {model} in the command
// it also detects that another version's server took the port first.
func (i *instance) resolveModelName(ctx context.Context) error {
	body, err := i.queryPath(ctx, "/v1/models")
	if err != nil {
		return err
	}
	var models struct {
		Data []struct {
			ID string `json:"id"`
		} `json:"data"`
	}
	if err := json.Unmarshal(body, &models); err != nil {
		return fmt.Errorf("decode /v1/models: %w", err)
	}
	for _, model := range models.Data {
		if model.ID == i.modelName || !i.config.hasPlaceholder(modelPlaceholder) {
			i.modelName = model.ID
			return nil
		}
	}
	return fmt.Errorf("%s/v1/models lists %v, expected %q", i.baseURL, models.Data, i.modelName)
}

// monitorHealth blocks until the instance is unusable or closed, and returns the cause.
func (i *instance) monitorHealth() error {
	for failureCount := 0; ; {
		select {
		case <-i.process.exited:
			return i.process.exitError
		case <-time.After(monitorInterval):
		}
		if err := i.files.CheckUnchanged(); err != nil {
			return err
		}
		if _, err := i.queryPath(context.Background(), i.config.HealthPath); err == nil {
			failureCount = 0
		} else if failureCount++; failureCount == healthFailureLimit {
			return fmt.Errorf("%d health checks failed: %w", failureCount, err)
		}
	}
}

func (i *instance) queryPath(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, i.baseURL+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := i.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("GET %s: %w", path, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %d", path, response.StatusCode)
	}
	return io.ReadAll(io.LimitReader(response.Body, responseSizeLimit))
}
