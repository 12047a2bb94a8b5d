package consensus

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// newRaftLogger sends the Raft library's log lines to logger at debug level.
// The Replica logs the events that matter to an operator itself, by node name.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
