package launch

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// handleNonFatalSignals discards SIGPIPE, and logs each SIGHUP until ctx ends. By default,
// either would end the process. Log rotation and a closed terminal send SIGHUP, and a write
// to a piped log whose reader has exited raises SIGPIPE. Unlike signal.Ignore, a handler
// is not inherited by engines.
func handleNonFatalSignals(ctx context.Context) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for {
			select {
			case <-hangups:
				slog.Info("SIGHUP ignored: a changed configuration takes effect at the next start")
			case <-ctx.Done():
				return
			}
		}
	}()
}
