package openai

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/gulmora/gulmora/internal/core/backoff"
)

// waitUntilReady binds the instance to its server's listeners once they are healthy.
func (i *instance) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, i.config.StartTimeout)
	defer cancel()
	for {
		candidate, healthError := findEndpoint(i.endpoint.port)
		if healthError == nil {
			_, healthError = queryPath(ctx, candidate, i.config.HealthPath)
		}
		if healthError == nil {
			return i.bindEndpoint(ctx, candidate)
		}
		select {
		case <-i.process.Exited():
			return i.process.describeExit()
		default:
		}
		if err := backoff.Sleep(ctx, startPollInterval); err != nil {
			return i.process.output.annotateError(fmt.Errorf("engine is not healthy within start_timeout %v: %w", i.config.StartTimeout, healthError))
		}
	}
}

// bindEndpoint accepts candidate if the process tree has its listeners open. A
// server in a container is outside the tree, and must list the model name that
// only this start was given.
func (i *instance) bindEndpoint(ctx context.Context, candidate endpoint) error {
	models, err := listModels(ctx, candidate)
	if err != nil {
		return err
	}
	var names []string
	for _, model := range models {
		names = append(names, model.Name)
	}
	hasName := slices.Contains(names, i.model.Name)
	if isIdentified := hasName && len(candidate.listeners) == 1; !isIdentified && !candidate.isSubsetOf(i.process.ListSockets()) {
		return fmt.Errorf("another server listens on the engine's port %d: it does not descend from the command, and its /v1/models lists %q, not %s",
			candidate.port, names, modelPlaceholder)
	}
	if !hasName && (len(names) == 0 || i.config.hasPlaceholder(modelPlaceholder)) {
		return fmt.Errorf("/v1/models lists %q, expected %q", names, i.model.Name)
	}
	i.model = models[max(slices.Index(names, i.model.Name), 0)]
	i.endpoint, i.dial, i.transport.DialContext = candidate, candidate.dial, candidate.dialHTTP
	return nil
}

func listModels(ctx context.Context, server endpoint) ([]modelEntry, error) {
	body, err := queryPath(ctx, server, "/v1/models")
	if err != nil {
		return nil, err
	}
	var models struct {
		Data []modelEntry `json:"data"`
	}
	if err := json.Unmarshal(body, &models); err != nil {
		return nil, fmt.Errorf("decode /v1/models: %w", err)
	}
	return models.Data, nil
}

// queryPath sends a GET request on a connection of its own.
func queryPath(ctx context.Context, server endpoint, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+server.getAddress()+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{DialContext: server.dialHTTP, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("GET %s: %w", path, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %d", path, response.StatusCode)
	}
	return io.ReadAll(io.LimitReader(response.Body, responseSizeLimit))
}
