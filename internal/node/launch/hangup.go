package launch

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// ignoreHangups logs each SIGHUP until ctx ends. Log rotation and a closed terminal
// send it, and by default it would end the process. Unlike signal.Ignore, a handler
// is not inherited by engines.
func ignoreHangups(ctx context.Context) {
	// A closed terminal also ends the reader of a piped log. Without a handler, the next log line would end the process.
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
