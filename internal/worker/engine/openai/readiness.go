package openai

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/gulmora/gulmora/internal/core/backoff"
)

// waitUntilReady binds s to its listeners once they are healthy.
func (s *server) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.config.StartTimeout)
	defer cancel()
	for {
		candidate, healthError := s.endpoint.findListeners()
		if err := s.endpoint.checkPrivate(); err != nil {
			return err
		}
		if healthError == nil {
			_, healthError = queryPath(ctx, candidate, s.config.HealthPath)
		}
		if healthError == nil {
			return cmp.Or(s.bindEndpoint(ctx, candidate), s.checkOtherListeners())
		}
		select {
		case <-s.process.Exited():
			return s.process.describeExit()
		default:
		}
		if err := backoff.Sleep(ctx, startPollInterval); err != nil {
			return s.process.output.annotateError(fmt.Errorf("engine is not healthy within start_timeout %v: %w", s.config.StartTimeout, healthError))
		}
	}
}

// bindEndpoint accepts candidate if the server owns its listeners, and lists the model.
func (s *server) bindEndpoint(ctx context.Context, candidate endpoint) error {
	models, err := listModels(ctx, candidate)
	if err != nil {
		return err
	}
	var names []string
	for _, model := range models {
		names = append(names, model.Name)
	}
	hasName := slices.Contains(names, s.model.Name)
	if err := candidate.checkOwner(s.process.Tree, hasName); err != nil {
		return err
	}
	if !hasName && (len(names) == 0 || s.config.hasPlaceholder(modelPlaceholder)) {
		return fmt.Errorf("/v1/models lists %q, expected %q", names, s.model.Name)
	}
	if err := candidate.excludeLaterListeners(); err != nil {
		s.logger.Warn("cannot keep connections from other listeners of the engine's port, so they are only detected", "error", err)
	}
	s.model = models[max(slices.Index(names, s.model.Name), 0)]
	// A LoRA adapter's entry has no context length. It has that of the model that it adapts.
	for _, model := range models {
		s.model.ContextLength = cmp.Or(s.model.ContextLength, model.ContextLength)
	}
	s.endpoint, s.dial, s.transport = candidate, candidate.dial, newTransport(candidate)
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
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+server.getHost()+path, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := newTransport(server).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("GET %s: %w", path, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %d", path, response.StatusCode)
	}
	return io.ReadAll(io.LimitReader(response.Body, responseSizeLimit))
}
