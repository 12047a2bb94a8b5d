package origin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/synthetic"
)

// commandHandler is a push.RolloutControl for a rollout that needs no renewal.
type commandHandler struct {
	push.RolloutControl
	handle func(*controlv1.Command) *controlv1.Rollout
}

func (h commandHandler) Execute(_ context.Context, command *controlv1.Command) (*controlv1.Rollout, error) {
	return h.handle(command), nil
}

// version5Control reports the previous cluster version.
type version5Control struct{ *fakeControl }

func (c version5Control) GetLatestDesiredState(context.Context) (*controlv1.DesiredState, error) {
	state := c.getState()
	state.ClusterVersion = core.ClusterVersion5
	return state, nil
}

func TestRolloutFollowsThePushBelowClusterVersion6(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		f.client.Control = version5Control{f.control}
		control := commandHandler{handle: func(command *controlv1.Command) *controlv1.Rollout {
			require.Nil(t, command.GetStartRollout().GetUpload())
			require.Len(t, f.control.getState().GetRegistry().GetVersions(), 1)
			return &controlv1.Rollout{Version: command.GetStartRollout().GetVersion()}
		}}
		_, rollout, err := f.client.PublishAndRollOut(t.Context(), newRequest(t, "v1", synthetic.Options{}), push.RolloutRequest{Control: control})
		require.NoError(t, err)
		require.Equal(t, "v1", rollout.GetVersion())
	})
}
