package openai

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

// CanSwapDefaults implements engine.Fingerprinter.
func (s *server) CanSwapDefaults() bool { return s.plugin.swapsDefaults }

// swapDefaults gives vLLM the chat template and the generation defaults of weights, to which its link points.
func (s *server) swapDefaults(ctx context.Context, weights *store.Version) error {
	_, next, err := s.adapter.computeProfile(weights)
	if err != nil || s.profile.HasSameDefaults(next) {
		return err
	}
	if err := s.compareDefaults(ctx, vllmplugin.ModeReloadDefaults); err != nil {
		return fmt.Errorf("the chat template or the generation defaults differ from those of a start: %w", err)
	}
	s.profile = next
	s.inspectDefaults(ctx)
	return nil
}

// compareDefaults fails unless requests without sampling parameters get the template and the defaults that a start
// would read now. The server must have no other request.
func (s *server) compareDefaults(ctx context.Context, mode string) error {
	// The requests have no token limit, so only the plugin may get them.
	if !s.plugin.reportsUsage {
		return errors.New("the gulmora plugin has not wrapped the API server")
	}
	probe := s.newInspectionCall()
	probe.pluginMode = mode
	for endpoint, body := range map[workerv1.Endpoint]string{
		workerv1.Endpoint_ENDPOINT_COMPLETIONS:      `{"prompt":[0]}`,
		workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS: `{"messages":[{"role":"user","content":"a"}]}`,
	} {
		path := openaiwire.GetPath(endpoint)
		response, failure := probe.fetchBody(ctx, path, openaiwire.AppendEditedObject(nil, body, probe.listIdentityChanges()...))
		data, hasEvent := strings.CutPrefix(response, "event: "+vllmplugin.DefaultsEvent+"\ndata: ")
		if !hasEvent {
			return fmt.Errorf("the gulmora plugin has not answered %s: %s", path, failure.GetErrorMessage())
		}
		if difference := gjson.Parse(data).Str; difference != "" {
			return fmt.Errorf("%s: %.500s", path, difference)
		}
	}
	return nil
}
