// Package monitoring_test compares what operators see with what happens to a cluster of real processes.
package monitoring_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/history"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/load"
)

// Requests per second.
const validRate, invalidRate = 60, 3

// startLoad sends short requests at a constant rate. stop returns the generator's records.
func startLoad(t *testing.T, lab *labtest.Lab) (stop func() []history.Record) {
	config := load.DefaultConfig()
	config.Rate, config.InvalidRate, config.ArrivalCV, config.ProbeCount = validRate, invalidRate, 0, 0
	config.Mix = []load.RequestClass{{PromptTokens: load.Length{Mean: 20}, OutputTokens: load.Length{Mean: 4}}}
	generator, err := load.New(config, load.NewTarget(lab.File))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	path := filepath.Join(t.TempDir(), "history")
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, generator.Run(ctx, path)) })
	t.Cleanup(running.Wait)
	return func() (records []history.Record) {
		cancel()
		running.Wait()
		file, err := os.Open(path)
		require.NoError(t, err)
		defer file.Close()
		reader, err := history.NewReader(file)
		require.NoError(t, err)
		require.NoError(t, reader.Scan(t.Context(), func(record *history.Record) { records = append(records, *record) }))
		return records
	}
}

// startProcess requires a command with the test's context.
func startProcess(t *testing.T, command *exec.Cmd) {
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}

func applyAction(t *testing.T, lab *labtest.Lab, action cluster.Action, targets ...string) {
	t.Helper()
	for _, target := range targets {
		require.NoError(t, lab.ApplyAction(action, target))
	}
}
