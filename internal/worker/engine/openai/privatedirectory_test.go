package openai

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
)

func TestPrivateDirectoryIsLockedAndNeverOld(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		running := &server{logger: slog.New(slog.DiscardHandler)}
		defer running.Close()
		directory := running.createPrivateDirectory()
		cleaner, err := os.Open(directory)
		require.NoError(t, err)
		defer cleaner.Close()
		require.ErrorIs(t, syscall.Flock(int(cleaner.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)

		time.Sleep(24 * time.Hour)
		info, err := os.Stat(filepath.Join(directory, "gulmora_vllm", "replay.py"))
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), info.ModTime(), 2*time.Hour)
	})
}
