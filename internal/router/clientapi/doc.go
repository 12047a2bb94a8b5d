// Package clientapi serves the OpenAI-compatible API over HTTP/1.1 and HTTP/2.
//
// One handler serves both versions. For a completion it takes over the response
// and returns, so that tokens go straight to the socket and an open stream holds
// no HTTP buffers. Packages http1server and http2server run the connections.
//
// The engine gets the client's body with these changes:
//
//   - model is the engine's own name. request_id and rid are removed, because engines use them as keys.
//   - A request without a token limit gets Limits.MaxTokens, unless the engine's context or default is lower. If the
//     engine rejects that limit for the prompt's length, the request is sent again without it. n_predict is lowered to
//     the limit.
//   - A stream asks for usage and token IDs, which the client gets only if it asked too.
//   - On an engine that swaps, cache_salt separates the prefix caches of versions.
//
// A stream ends when Limits.BacklogSize bytes wait for its client, or the client has read nothing for
// Limits.WriteTimeout. Writes of 64 KiB or more, up to 64 MiB of them, count against the request memory instead. A
// complete response continues while its client reads 32 KiB in each timeout. Linux accepts small writes without end for
// a client that does not read, so an HTTP/1.1 stream has 3 KiB of comment lines after each 128 KiB.
package clientapi
