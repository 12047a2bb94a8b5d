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

func TestOnlyAWorkerWithoutAnEpochRecordBacksOff(t *testing.T) {
	countPolls := func(record *controlv1.EpochRecord) (pollCount int) {
		bubble.Run(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			fetch := func(context.Context) (*controlv1.DesiredState, error) {
				pollCount++
				return nil, context.DeadlineExceeded
			}
			waitBeforeRetry := func(ctx context.Context, _ time.Duration) error { return backoff.Sleep(ctx, 30*time.Second) }
			newTestDesiredState(record).pollControl(ctx, newRouterSet().getSilence, fetch, waitBeforeRetry)
		})
		return pollCount
	}
	require.Equal(t, 2, countPolls(&controlv1.EpochRecord{}))
	require.Greater(t, countPolls(&controlv1.EpochRecord{HighestEpoch: 3}), 20)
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
