package eventlog_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/node/eventlog"
)

func listStates(log *eventlog.Log, since time.Time) (states []string) {
	for _, event := range log.ListEvents(since, time.Now()) {
		states = append(states, fmt.Sprint(event.Subject, ":", event.State))
	}
	return states
}

func TestChangesSurviveARestartAndADamagedFileDoesNotStopIt(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
		log := eventlog.Open(directory, logger)
		for _, state := range []eventlog.State{eventlog.StateIdle, eventlog.StateFetching, eventlog.StateFetching, eventlog.StateReady} {
			log.Record(eventlog.Event{Subject: "v1", State: state})
		}
		time.Sleep(time.Second)
		require.Equal(t, []string{":started", "v1:ready"}, listStates(log, time.Now()))
		stopped, stop := context.WithCancel(t.Context())
		go log.Run(stopped)
		stop()
		synctest.Wait()

		log = eventlog.Open(directory, logger)
		log.Record(eventlog.Event{Subject: "v1", State: eventlog.StateReady})
		require.Equal(t, []string{":started", "v1:fetching", "v1:ready", ":started", "v1:ready"}, listStates(log, time.Time{}))

		require.NoError(t, os.WriteFile(filepath.Join(directory, "events.json"), []byte("{"), 0o600))
		require.Equal(t, []string{":started"}, listStates(eventlog.Open(directory, logger), time.Time{}))
	})
}

func TestOldestEventsAreDropped(t *testing.T) {
	log := eventlog.Open(t.TempDir(), slog.New(slog.DiscardHandler))
	for index := range 1500 {
		log.Record(eventlog.Event{Subject: fmt.Sprint(index), State: eventlog.StateReady})
	}
	states := listStates(log, time.Time{})
	require.Len(t, states, 1000)
	require.Equal(t, "500:ready", states[0])
}
