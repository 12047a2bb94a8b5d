package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func (m *machine) startUpload(name, content, options string) error {
	return m.execute("start_rollout {version: %q upload {digest: %s} options {%s}}", name, formatDigest(content), options)
}

func newUploadingMachine(t *testing.T) *machine {
	m := newMachine(t)
	m.rollOut("v1")
	require.NoError(t, m.startUpload("new", "new", ""))
	return m
}

func TestUploadStagesButCommitsOnlyAfterItsRegistration(t *testing.T) {
	m := newUploadingMachine(t)
	id := m.GetUploadingRollout().GetId()
	require.Equal(t, "new", m.NewDesiredState("a", 0).GetTarget().GetName())
	require.Len(t, m.GetDesiredState().GetRegistry().GetVersions(), 3)
	require.NoError(t, m.startUpload("new", "new", "urgent: true"))
	require.NoError(t, m.execute(`start_rollout {version: "new"}`))
	require.NoError(t, m.execute("promote_rollout {urgent: true}"))
	require.NoError(t, m.execute(`register_version {version {name: "alias" digest: %s}}`, formatDigest("new")))
	require.Equal(t, id, m.GetUploadingRollout().GetId())
	m.reportAllSites()
	require.ErrorContains(t, m.commit(), "awaits its upload")
	require.ErrorContains(t, m.execute(`undo_rollout {version: "new"}`), "not registered")
	require.ErrorContains(t, m.execute("remove_version {digest: %s}", formatDigest("new")), "is being pushed")

	require.NoError(t, m.execute("register_version {%s}", formatVersion("new")))
	m.commitAndActivate()
	m.requireCurrent(2, "new")
	require.Equal(t, id, m.GetLatestRollout().GetId())
}

func TestUploadBindsNoName(t *testing.T) {
	for name, endUpload := range map[string]func(*machine) error{
		"abort":        func(m *machine) error { return m.execute("abort_rollout {}") },
		"other upload": func(m *machine) error { return m.startUpload("new", "other", "") },
		"other push": func(m *machine) error {
			return m.execute(`register_version {version {name: "new" digest: %s}}`, formatDigest("other"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newUploadingMachine(t)
			id := m.GetUploadingRollout().GetId()
			m.reportAllSites()
			require.NoError(t, endUpload(m))
			require.Equal(t, controlv1.RolloutState_ROLLOUT_STATE_ABORTED, m.FindRollout(id).GetState())
			require.NoError(t, m.startUpload("new", "other", ""))
			require.NoError(t, m.execute(`register_version {version {name: "new" digest: %s}}`, formatDigest("other")))
			m.reportAllSites()
			require.ErrorContains(t, m.commit(), "gate does not pass", "the reports are for the first content")
			require.ErrorContains(t, m.startUpload("new", "new", ""), "a name never changes its content")
		})
	}
}

func TestRefusedUploadChangesNothing(t *testing.T) {
	m := newUploadingMachine(t)
	id := m.GetUploadingRollout().GetId()
	require.ErrorContains(t, m.startUpload("new", "other", "canary_share: 2"), "canary_share")
	require.ErrorContains(t, m.startUpload("other", "other", ""), "is still staging")
	require.ErrorContains(t, m.execute(`start_rollout {version: "new" upload {digest: "short"}}`), "digest")
	require.Equal(t, id, m.GetUploadingRollout().GetId())

	m = newMachine(t)
	require.ErrorContains(t, m.startUpload("v1", "other", ""), "a name never changes its content")
	m.setClusterVersion(core.ClusterVersion5)
	require.ErrorContains(t, m.startUpload("new", "new", ""), "not registered")
}

func TestUploadOfARegisteredVersionWaitsForNothing(t *testing.T) {
	m := newMachine(t)
	require.NoError(t, m.startUpload("v1", "v1", ""))
	m.reportAllSites()
	m.commitAndActivate()
}

func TestUploadOfRolledBackContentNeedsForce(t *testing.T) {
	m := newMachine(t)
	m.rollOut("v1")
	m.rollOut("v2")
	require.NoError(t, m.startUpload("new", "new", ""))
	require.NoError(t, m.execute(`undo_rollout {version: "v1"}`))
	m.reportAllSites()
	m.commitAndActivate()
	require.ErrorContains(t, m.startUpload("new", "new", ""), "was rolled back")
	require.NoError(t, m.startUpload("new", "fixed", ""))
	require.ErrorContains(t, m.startUpload("new", "v2", ""), "same content as v2")
	require.NoError(t, m.startUpload("new", "v2", "force: true"))
}

func TestRecoveryAbortsAnUpload(t *testing.T) {
	m := newUploadingMachine(t)
	m.beginRecovery()
	require.Nil(t, m.GetDesiredState().GetTarget())
	require.Equal(t, controlv1.RolloutState_ROLLOUT_STATE_ABORTED, m.GetLatestRollout().GetState())
}
