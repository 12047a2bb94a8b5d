package leader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func (f *fleet) executeForResult(text string) (result error) {
	command := &controlv1.Command{}
	require.NoError(f.t, prototext.Unmarshal(fmt.Appendf(nil, `idempotency_key: "%d" %s`, f.position.Index, text), command))
	f.Execute(&controlv1.ExecuteRequest{Command: command}, func(_ *controlv1.ExecuteResponse, err error) { result = err })
	f.runStep()
	return result
}

func (f *fleet) restoreAndRecover(backup []byte) {
	f.runFor(2 * time.Second)
	f.restoreBackup(backup)
	f.runUntilRecovered()
	f.runFor(2 * time.Second)
}

func (f *fleet) getStatusOfRollout(id uint64) *controlv1.Rollout {
	status, err := f.GetStatus(&controlv1.GetStatusRequest{RolloutId: id})
	require.NoError(f.t, err)
	return status.GetRollout()
}

func TestEveryRolledBackVersionStaysWithdrawnAfterARestore(t *testing.T) {
	f := newFleet(t, true)
	f.execute(newRegistration("v4", "v4"))
	f.execute(newRegistration("alias", "v2"))
	backup := f.takeBackup()
	for _, command := range []string{startV2, `undo_rollout {}`, `start_rollout {version: "v3"}`, `undo_rollout {}`, `start_rollout {version: "v4"}`} {
		f.execute(command)
		f.runUntilState("active")
	}
	for range 2 {
		f.restoreAndRecover(backup)
		for _, version := range []string{"v2", "v3", "alias"} {
			require.ErrorContains(t, f.executeForResult(fmt.Sprintf(`start_rollout {version: %q}`, version)), "--force")
		}
	}
	for _, command := range []string{`start_rollout {version: "v2" options {force: true}}`, `start_rollout {version: "v1"}`, startV2} {
		f.execute(command)
		f.runUntilState("active")
	}
}

func TestPausedRollbackStaysPausedAfterARecovery(t *testing.T) {
	f := newFleet(t, true)
	f.execute(startV2)
	f.runUntilState("active")
	earlier := f.takeBackup()
	f.setReadyWorkerCounts(0)
	f.execute(`undo_rollout {}`)
	f.execute(`pause_rollout {}`)
	rollbackID := f.GetState().GetStagingRollout().GetId()
	f.setReadyWorkerCounts(workersPerSite)
	for _, backup := range [][]byte{f.takeBackup(), earlier} {
		f.restoreAndRecover(backup)
		require.Equal(t, "v2", f.getStatus().GetVersion())
		require.NotNil(t, f.getStatusOfRollout(rollbackID).GetPaused())
	}
	f.execute(`resume_rollout {}`)
	f.runUntilState("active")
	require.Equal(t, "v1", f.getStatus().GetVersion())
}

func TestRestoreKeepsReplacedAndEphemeralWorkers(t *testing.T) {
	f := newFleet(t, true)
	findMember := func(name string) *controlv1.Member {
		return controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), name)
	}
	backup := f.takeBackup()
	const spot = `name: "spot" role: "worker" site: "s0" address: "spot:1" slots: 1 key_sha256: "spot"`
	f.execute(`register_node {join: true member {ephemeral: true ` + spot + `}}`)
	f.execute(`drain_node {name: "spot" drained: true}`)
	f.execute(fmt.Sprintf(`register_node {join: true member {name: "s0-w0" role: "worker" site: "s0" address: "new:1" slots: 100 key_sha256: "new"} replaced {%s}}`,
		prototext.Format(findMember("s0-w0"))))
	replacement := prototext.Format(findMember("s0-w0"))
	for _, registersFirst := range []bool{false, true} {
		f.runFor(2 * time.Second)
		f.restoreBackup(backup)
		if registersFirst {
			f.sites[0].isPartitioned, f.sites[1].isPartitioned, f.sites[2].isPartitioned, f.sites[3].isPartitioned = true, true, true, true
			f.execute(`register_node {member {` + spot + `}}`)
			f.sites[0].isPartitioned, f.sites[1].isPartitioned, f.sites[2].isPartitioned, f.sites[3].isPartitioned = false, false, false, false
		}
		f.runUntilRecovered()
		require.Equal(t, replacement, prototext.Format(findMember("s0-w0")))
		require.True(t, findMember("spot").GetEphemeral())
		require.True(t, findMember("spot").GetDrained())
	}
}

func TestOverrideDiscardsACommitThatALaterLeaderOverwrote(t *testing.T) {
	for _, isOverwritten := range []bool{true, false} {
		f := newFleet(t, true)
		f.setReadyWorkerCounts(0)
		f.execute(startV2)
		f.runFor(time.Second)
		rolloutID, committed := f.GetState().GetStagingRollout().GetId(), f.takeBackup()

		// The leader appends the commit without a quorum.
		f.hasQuorum = false
		f.setReadyWorkerCounts(workersPerSite)
		f.runFor(1500 * time.Millisecond)
		survivor, err := state.DecodeSnapshot(committed)
		require.NoError(t, err)
		for _, proposed := range f.uncommitted {
			entry, err := state.DecodeEntry(proposed.Data)
			require.NoError(t, err)
			_, _ = survivor.Apply(proposed.Index, entry)
		}
		require.EqualValues(t, 2, survivor.GetDesiredState().GetEpoch())
		withTail, err := survivor.EncodeSnapshot()
		require.NoError(t, err)

		f.uncommitted, f.hasQuorum = nil, true
		expected := "v2" // The lost members may have committed it.
		if isOverwritten {
			f.setReadyWorkerCounts(0)
			f.restartControl(10*time.Second, committed)
			f.execute(`abort_rollout {}`)
			f.runFor(2 * time.Second)
			expected = "v1"
		}
		f.restoreBackup(withTail)
		f.runUntilRecovered()
		require.Equal(t, expected, f.getStatus().GetVersion())
		require.Greater(t, f.getStatus().GetEpoch(), uint64(2))
		require.Equal(t, isOverwritten, f.getStatusOfRollout(rolloutID).GetEpoch() == 0)
	}
}

func TestStatusOfARolloutFollowsItThroughRecoveries(t *testing.T) {
	f := newFleet(t, true)
	earlier := f.takeBackup()
	f.execute(`start_rollout {version: "v2" options {canary_share: 0.1 bake {seconds: 3600}}}`)
	rolloutID := f.GetState().GetStagingRollout().GetId()
	f.runFor(4 * time.Second)
	f.restoreAndRecover(f.takeBackup())
	require.Equal(t, controlapi.ResumedReason, f.GetState().FindRollout(rolloutID).GetReason())
	require.Nil(t, f.getStatusOfRollout(rolloutID).GetEnded())
	f.restoreAndRecover(earlier)
	require.Nil(t, f.getStatusOfRollout(rolloutID).GetEnded())
	f.endBake(true)
	f.runUntilState("active")
	require.Equal(t, controlv1.RolloutState_ROLLOUT_STATE_ACTIVE, f.getStatusOfRollout(rolloutID).GetState())
}

func TestRestoreKeepsTheDepartureOfAnEphemeralWorker(t *testing.T) {
	f := newFleet(t, true)
	formatMember := func(name string) string {
		return fmt.Sprintf(`name: %q role: "worker" site: "s0" address: "%[1]s:1" slots: 1 key_sha256: %[1]q`, name)
	}
	isRegistered := func(name string) bool {
		return controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), name).GetEphemeral()
	}
	for _, name := range []string{"stopped", "restarted"} {
		f.execute(`register_node {join: true member {ephemeral: true ` + formatMember(name) + `}}`)
	}
	backup := f.takeBackup()
	for _, name := range []string{"stopped", "restarted"} {
		f.execute(`register_node {leave: true member {` + formatMember(name) + `}}`)
	}
	f.runFor(2 * time.Second)
	f.restoreBackup(backup)
	f.RecordWatch("restarted", &controlv1.WatchRequest{EpochRecord: &controlv1.EpochRecord{}})
	f.runUntilRecovered()
	require.False(t, isRegistered("stopped"))
	require.True(t, isRegistered("restarted"))
	f.execute(`register_node {member {` + formatMember("stopped") + `}}`)
	require.True(t, isRegistered("stopped"))
}
