package worker

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestControlIsPolledOnlyAfterRoutersAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		desired := &desiredState{applyRegistry: func(*controlv1.Registry) {}, changed: wakeup.NewSignal()}
		fetch := func(context.Context) (*controlv1.DesiredState, error) {
			return &controlv1.DesiredState{LogIndex: 9}, nil
		}
		go desired.pollControl(t.Context(), newRouterSet().getSilence, fetch, slog.New(slog.DiscardHandler))

		time.Sleep(routerSilenceLimit - time.Millisecond)
		require.Nil(t, desired.getLatest())
		time.Sleep(2 * controlPollInterval)
		desired.mergeUpdate(&controlv1.DesiredState{LogIndex: 8})
		require.EqualValues(t, 9, desired.getLatest().LogIndex)
	})
}
