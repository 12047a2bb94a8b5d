package worker

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestControlIsPolledOnlyAfterRoutersAreSilent(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		desired := newTestDesiredState(nil)
		fetch := func(context.Context) (*controlv1.DesiredState, error) {
			return &controlv1.DesiredState{LogIndex: 9}, nil
		}
		go desired.pollControl(t.Context(), newRouterSet().getSilence, fetch, backoff.Sleep)

		time.Sleep(routerSilenceLimit - time.Millisecond)
		require.Nil(t, desired.getLatest())
		time.Sleep(2 * controlPollInterval)
		require.NoError(t, desired.mergeUpdate(&controlv1.DesiredState{LogIndex: 8}))
		require.EqualValues(t, 9, desired.getLatest().LogIndex)
	})
}

func newTestDesiredState(record *controlv1.EpochRecord) *desiredState {
	return &desiredState{
		applyRegistry: func(*controlv1.Registry) {}, changed: wakeup.NewSignal(),
		getRecord: func() *controlv1.EpochRecord { return record }, logger: slog.New(slog.DiscardHandler),
	}
}

func TestRestartedWorkerRefusesAnEpochBelowItsRecord(t *testing.T) {
	desired := newTestDesiredState(&controlv1.EpochRecord{HighestEpoch: 4})
	require.ErrorContains(t, desired.mergeUpdate(&controlv1.DesiredState{LogIndex: 900, Epoch: 1}), "has stored epoch 3")
	require.Nil(t, desired.getLatest())
	require.Error(t, desired.getDivergence())

	require.NoError(t, desired.mergeUpdate(&controlv1.DesiredState{LogIndex: 901, Epoch: 3}))
	require.EqualValues(t, 3, desired.getLatest().GetEpoch())
	require.NoError(t, desired.getDivergence())
}
