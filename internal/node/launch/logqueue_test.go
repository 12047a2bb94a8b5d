package launch

import (
	"context"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/slowtest"
)

func TestBlockedLogDropsLinesAndReportsTheirCount(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue, line := startLogQueue(writer, "router"), strings.Repeat("a", 1023)+"\n"
		_, _ = io.WriteString(queue, "first\n")
		synctest.Wait()
		for range logQueueSize/len(line) + 3 {
			_, _ = io.WriteString(queue, line)
		}
		go func() {
			queue.close()
			_ = writer.Close()
		}()
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		report, hasLines := strings.CutPrefix(string(content), "first\n"+strings.Repeat(line, logQueueSize/len(line)))
		require.True(t, hasLines)
		require.Contains(t, report, `"node":"router","line_count":3}`)
	})
}

func TestNodeLogsAndExitsWhileItsLogReaderIsStopped(t *testing.T) {
	slowtest.SkipIfShort(t)
	const childVariable = "GULMORA_TEST_HAS_BLOCKED_LOG"
	if os.Getenv(childVariable) != "" {
		startOrigin(t)
		require.Eventually(t, func() bool {
			_, isNodeLogger := slog.Default().Handler().(*slog.JSONHandler)
			return isNodeLogger
		}, time.Minute, time.Millisecond)
		for range 1000 {
			slog.Info(strings.Repeat("a", 1<<13))
		}
		return
	}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), childVariable+"=1"), writer
	output, err := child.Output()
	require.NoError(t, err, "%s", output)
}

func TestBlockedLogDelaysAnExitOnlyBriefly(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer reader.Close()
		queue, startTime := startLogQueue(writer, "router"), time.Now()
		_, _ = io.WriteString(queue, "line\n")
		queue.close()
		require.Equal(t, logFlushTimeout, time.Since(startTime))
	})
}
