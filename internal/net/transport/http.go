package transport

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
)

// ServeHTTP serves handler on listener until ctx ends, then closes every
// connection and returns nil. Requests' contexts derive from ctx.
func ServeHTTP(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	server := &http.Server{
		Handler:           handler,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       2 * idleTimeout,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: idleTimeout},
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	err := server.Serve(listener)
	if ctx.Err() != nil {
		_ = server.Close()
		return nil
	}
	return err
}

// maxReasonSize bounds StatusError.Reason, in bytes.
const maxReasonSize = 1024

// StatusError is a response with a status other than 200.
type StatusError struct {
	Path       string
	StatusCode int
	// Reason is the start of the body, as valid UTF-8.
	Reason string
}

func (e StatusError) Error() string {
	return fmt.Sprintf("%s returned status %d: %q", e.Path, e.StatusCode, e.Reason)
}

// FetchBody sends a GET request to one of a node's diagnostic endpoints.
func FetchBody(ctx context.Context, client *http.Client, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxReasonSize)) // The status stands even without it.
		return nil, StatusError{request.URL.Path, response.StatusCode, strings.TrimSpace(strings.ToValidUTF8(string(reason), ""))}
	}
	return io.ReadAll(response.Body)
}
