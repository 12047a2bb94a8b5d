package transport

import (
	"context"
	"log/slog"
	"net"
	"net/http"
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
