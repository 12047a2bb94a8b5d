package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestFailedStartOfAReferenceIsReportedUntilTheRoleEnds(t *testing.T) {
	now, digest, member := time.Unix(1, 0), core.Digest{1}, &controlv1.Member{Name: workerName, Reference: true}
	goal := Goal{
		Desired:  &controlv1.DesiredState{Current: &controlv1.Version{Digest: digest[:]}, Registry: &controlv1.Registry{Members: []*controlv1.Member{member}}},
		Versions: map[core.Digest]Version{digest: {IsPrepared: true, Profile: getProfile(digest)}},
	}
	machine := New(Config{Worker: workerName, CanHold: func(engineCount int, _ int64) bool { return engineCount == 1 }})
	requireAction := func(expected Action) EngineID {
		effects := machine.Reconcile(now, goal)
		require.Len(t, effects, 1)
		require.Equal(t, expected, effects[0].Action)
		return effects[0].Engine
	}
	machine.HandleResult(now, requireAction(ActionStartReference), Result{Err: errInjected})
	machine.HandleExit(requireAction(ActionStop))
	require.Empty(t, machine.Reconcile(now, goal), "the retry is delayed")
	now = machine.GetDeadline()
	requireAction(ActionStartReference)
	require.ErrorIs(t, machine.GetReferenceFailure(), errInjected)

	member.Reference, goal.Planned = false, []core.Digest{digest}
	machine.HandleExit(requireAction(ActionStop))
	requireAction(ActionStart)
	require.NoError(t, machine.GetReferenceFailure())
}
