package openai

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
)

func TestLoadsDoNotOverlap(t *testing.T) {
	slowtest.SkipIfShort(t)
	const loadDelay = 400 * time.Millisecond
	adapter := newTestEngine(t, mockserver.GetCommand("--load-delay", loadDelay.String())...)
	incomplete := enginetest.Files{mockserver.TokenFile: {1}}.StageEmpty(t, enginetest.OpenStore(t))
	go func() { _, _ = adapter.Load(t.Context(), incomplete) }()

	versions := []*store.Version{stageMockModel(t, "a"), stageMockModel(t, "b")}
	startTime := time.Now()
	var loads errgroup.Group
	for _, weights := range versions {
		loads.Go(func() error {
			server, err := adapter.Load(t.Context(), weights)
			if err == nil {
				t.Cleanup(server.Close)
			}
			return err
		})
	}
	require.NoError(t, loads.Wait())
	require.GreaterOrEqual(t, time.Since(startTime), 2*loadDelay)
}

func TestLoadWaitsForTheEnginesOfAKilledWorker(t *testing.T) {
	killed := newTestEngine(t, mockserver.GetCommand()...)
	orphan := loadInstance(t, killed, stageMockModel(t, "a"))
	require.NoError(t, killed.gate.lockFile.Close())

	restarted := New(killed.config, filepath.Dir(killed.gate.lockPath), slog.New(slog.DiscardHandler))
	bubble.Run(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		require.ErrorContains(t, restarted.gate.beginStart(ctx), lockFileName)
	})
	orphan.Close()
	loadInstance(t, restarted, stageMockModel(t, "b"))
}
