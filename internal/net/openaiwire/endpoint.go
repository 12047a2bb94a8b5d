// Package openaiwire reads what the fleet needs from the requests of the OpenAI
// API, labels its responses, and defines the compact form of its events. It has no I/O.
package openaiwire

import (
	"maps"
	"slices"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

var endpoints = map[workerv1.Endpoint]struct{ path, idPrefix, creationTimeName string }{
	workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS: {"/v1/chat/completions", "chatcmpl-", "created"},
	workerv1.Endpoint_ENDPOINT_COMPLETIONS:      {"/v1/completions", "cmpl-", "created"},
	workerv1.Endpoint_ENDPOINT_RESPONSES:        {"/v1/responses", "resp_", "created_at"},
	workerv1.Endpoint_ENDPOINT_EMBEDDINGS:       {"/v1/embeddings", "embd-", "created"},
}

// ListEndpoints returns the endpoints that engines serve.
func ListEndpoints() []workerv1.Endpoint { return slices.Sorted(maps.Keys(endpoints)) }

// GetPath returns endpoint's URL path, at routers and at engines.
func GetPath(endpoint workerv1.Endpoint) string { return endpoints[endpoint].path }
