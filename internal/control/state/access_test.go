package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func formatKey(name string) string {
	return fmt.Sprintf("{name: %q sha256: %s}", name, formatDigest(name))
}

func (m *machine) listKeyNames() (names []string) {
	for _, key := range m.GetAccess().GetApiKeys().GetKeys() {
		names = append(names, key.GetName())
	}
	return names
}

func TestImportDoesNotReviveARevokedKey(t *testing.T) {
	m := newMachine(t)
	require.ErrorContains(t, m.execute("create_key %s", formatKey("new")), "gulmora key import")
	require.NoError(t, m.execute("import_keys {keys %s}", formatKey("old")))
	require.NoError(t, m.execute(`revoke_key {name: "old"}`))
	require.NoError(t, m.execute("import_keys {keys %s keys %s}", formatKey("old"), formatKey("other")))
	require.Equal(t, []string{"other"}, m.listKeyNames())
	for _, fields := range []string{"requests_per_second: nan", "requests_per_second: inf", "burst: -1"} {
		require.ErrorContains(t, m.execute(`create_key {name: "a" sha256: %s %s}`, formatDigest("a"), fields), "0 or more")
	}
}

func TestRoutersRestoreAccessOnlyDuringRecovery(t *testing.T) {
	m := newMachine(t)
	require.NoError(t, m.execute("import_keys {keys %s}", formatKey("old")))
	current := fmt.Sprintf(`restore_access {api_keys {keys %s revoked_sha256: %s} credentials {name: "bob" generation: 99}}`, formatKey("new"), formatDigest("old"))
	require.Error(t, m.execute("%s", current))
	m.index += 100
	m.BeginRecovery(m.index, nil)
	require.NoError(t, m.execute("%s", current))
	require.Error(t, m.execute(`restore_access {api_keys {keys %s} credentials {name: "bob" role: "admin"}}`, formatKey("old")), "a stale router")
	require.Equal(t, []string{"new"}, m.listKeyNames())
	require.EqualValues(t, 99, controlapi.FindCredential(m.GetAccess(), "bob").GetGeneration())
}

func TestRecoveryKeepsBothKeysOfOneName(t *testing.T) {
	m := newMachine(t)
	founded := fmt.Sprintf(`{name: "default" sha256: %s}`, formatDigest("founded"))
	served := fmt.Sprintf(`{name: "default" sha256: %s}`, formatDigest("served"))
	require.NoError(t, m.execute("import_keys {keys %s}", founded))
	foundedDigest := m.GetAccess().GetApiKeys().GetKeys()[0].GetSha256()
	m.index += 100
	m.BeginRecovery(m.index, nil)
	require.NoError(t, m.execute("restore_access {api_keys {keys %s}}", served))
	for _, key := range []string{founded, served} {
		require.ErrorContains(t, m.execute("restore_access {api_keys {keys %s}}", key), "add nothing")
	}
	require.Equal(t, []string{fmt.Sprintf("default-%.4x", foundedDigest), "default"}, m.listKeyNames())
	require.Equal(t, foundedDigest, m.GetAccess().GetApiKeys().GetKeys()[0].GetSha256())

	require.NoError(t, m.execute(`revoke_key {name: "default"}`))
	require.Empty(t, m.listKeyNames())
	require.NoError(t, m.execute(`create_key {name: "default" sha256: %s}`, formatDigest("later")))
	require.ErrorContains(t, m.execute("restore_access {api_keys {keys %s}}", served), "add nothing", "a revoked key takes no name")
}

func TestRestoreKeepsTheNameOfTheBackupsKey(t *testing.T) {
	m := newMachine(t)
	require.NoError(t, m.execute("import_keys {keys %s}", formatKey("web")))
	backupDigest := m.GetAccess().GetApiKeys().GetKeys()[0].GetSha256()
	m.index += 100
	m.BeginRecovery(m.index, nil)
	m.RecordChange(&controlv1.Change{LogIndex: m.index, Operation: state.OperationRestore})
	report := fmt.Sprintf(`restore_access {api_keys {keys {name: "web" sha256: %s}}}`, formatDigest("reverted"))
	require.NoError(t, m.execute("%s", report))
	require.ErrorContains(t, m.execute("%s", report), "add nothing")
	keys := m.GetAccess().GetApiKeys().GetKeys()
	require.Equal(t, backupDigest, keys[0].GetSha256())
	require.Equal(t, []string{"web", fmt.Sprintf("web-%.4x", keys[1].GetSha256())}, m.listKeyNames())

	require.NoError(t, m.execute(`revoke_key {name: %q}`, keys[1].GetName()))
	require.Equal(t, []string{"web"}, m.listKeyNames())
}

func TestRevocationSparesARenamedKeyThatOnlySharesAPrefix(t *testing.T) {
	prefix := strings.Repeat("k", 54)
	name, sibling := prefix+"-east", prefix+"-west"
	m := newMachine(t)
	require.NoError(t, m.execute("import_keys {keys %s keys %s}", formatKey(name), formatKey(sibling)))
	m.index += 100
	m.BeginRecovery(m.index, nil)
	require.NoError(t, m.execute("restore_access {api_keys {keys {name: %q sha256: %s}}}", name, formatDigest("served")))
	renamed := m.listKeyNames()[0]
	require.NoError(t, core.ValidateName(renamed))

	for _, unknown := range []string{prefix, prefix + "-north"} {
		require.ErrorContains(t, m.execute("revoke_key {name: %q}", unknown), "no API key is named")
	}
	require.NoError(t, m.execute("revoke_key {name: %q}", sibling))
	require.Equal(t, []string{renamed, name}, m.listKeyNames())
	require.NoError(t, m.execute("revoke_key {name: %q}", name))
	require.Empty(t, m.listKeyNames())
}

func TestRemovedNodeReturnsOnlyThroughAnOperator(t *testing.T) {
	const member = `{name: "b1" role: "router" site: "b" address: "%s"}`
	for _, removal := range []string{`remove_node {name: "b1"}`, `remove_nodes {names: ["b1", "b2"]}`, `remove_site {name: "b"}`} {
		m := newMachine(t)
		require.NoError(t, m.execute(`drain_site {name: "b" drained: true}`))
		require.NoError(t, m.execute("%s", removal))
		require.ErrorContains(t, m.execute("register_node {member "+member+"}", "host:1"), "was removed")
		require.NoError(t, m.execute("add_nodes {members "+member+"}", "host:1"))
		require.NoError(t, m.execute(`drain_node {name: "b1" drained: true}`))
		require.NoError(t, m.execute("register_node {member "+member+"}", "host:2"))
		registered := controlapi.FindMember(m.GetDesiredState().GetRegistry(), "b1")
		require.Equal(t, "host:2", registered.GetAddress())
		require.True(t, registered.GetDrained())
	}
}

func TestAuditLogHasEachAppliedCommandOnceAndQuotesText(t *testing.T) {
	m := newMachine(t)
	initialCount := len(m.ListChanges())
	for range 2 {
		require.NoError(t, m.apply(`command {idempotency_key: "repeated" start_rollout {version: "v1"}}`))
	}
	require.Error(t, m.execute(`remove_node {name: "unknown"}`))
	require.NoError(t, m.execute(`abort_rollout {reason: "a\n\x1b[2J"}`))
	require.NoError(t, m.execute(`drain_site {name: "a"}`))
	var lines []string
	for _, change := range m.ListChanges()[initialCount:] {
		lines = append(lines, change.GetAction().GetActor()+" "+change.GetOperation()+" "+change.GetArguments())
	}
	require.Equal(t, []string{"alice start_rollout version=v1", `alice abort_rollout reason="a\n\x1b[2J"`, "alice undrain_site name=a"}, lines)
}

func TestAuditLogHasAHedgedJoinOnce(t *testing.T) {
	m := newMachine(t)
	initialCount := len(m.ListChanges())
	for range 3 {
		require.NoError(t, m.execute(`register_node {join: true member {name: "joined" role: "worker" site: "a" address: "joined:1" slots: 1}}`))
	}
	require.Len(t, m.ListChanges(), initialCount+1)
}

func TestRevocationsReturnAtAnyTimeAfterARecoveryAndCanBeRepeated(t *testing.T) {
	m := newMachine(t)
	require.NoError(t, m.execute("import_keys {keys %s keys %s}", formatKey("old"), formatKey("other")))
	report := fmt.Sprintf(`restore_access {api_keys {keys %s revoked_sha256: %s} credentials {name: "bob" generation: 99}}`, formatKey("new"), formatDigest("old"))
	require.Error(t, m.execute("%s", report))
	m.RecordChange(&controlv1.Change{Operation: state.OperationRestore})
	require.NoError(t, m.execute("%s", report))
	require.Equal(t, []string{"other"}, m.listKeyNames())
	require.EqualValues(t, 99, controlapi.FindCredential(m.GetAccess(), "bob").GetGeneration())
	for _, name := range []string{"old", "other", "other"} {
		require.NoError(t, m.execute("revoke_key {name: %q}", name))
	}
	require.ErrorContains(t, m.execute(`revoke_key {name: "misspelled"}`), "no API key")
}

func TestAllRoutersSelectCohortsByOneRule(t *testing.T) {
	m := newMachine(t)
	m.rollOut("v1")
	renewAll := func(clusterVersion uint32) bool {
		for _, holder := range m.ListHolders() {
			m.renew(holder.GetRenewal().GetRouter(), fmt.Sprint("cluster_version: ", clusterVersion))
		}
		return m.NewDesiredState("a", 0).GetClientIdsOnAnyKey()
	}
	require.True(t, renewAll(core.ClusterVersion4))
	require.False(t, renewAll(core.ClusterVersion3))
	m.stage("v2")
	m.runWave(1)
	require.False(t, renewAll(core.ClusterVersion4), "an upgrade between waves")
	m.runWave()
	require.True(t, renewAll(core.ClusterVersion4))
}

func TestUpgradeBetweenWavesChangesTheRuleForClientIDsBehindAFence(t *testing.T) {
	for laggingCohort, isChangeSafe := range map[core.Cohort]bool{core.DefaultCohort: true, 1: false} {
		m := newMachine(t)
		m.rollOut("v1")
		m.renew("a1", "cluster_version: 3")
		m.stage("v2")
		m.runWave(laggingCohort)
		renewAll := func(clusterVersion uint32) *controlv1.DesiredState {
			for _, holder := range m.ListHolders() {
				m.renew(holder.GetRenewal().GetRouter(), fmt.Sprint("cluster_version: ", clusterVersion))
			}
			return m.NewDesiredState("a", 0)
		}
		require.False(t, renewAll(core.ClusterVersion4).GetClientIdsOnAnyKey(), "these routers ignore the fence")
		desired := renewAll(core.ClusterVersion5)
		require.Equal(t, isChangeSafe, desired.GetClientIdsOnAnyKey())
		if !isChangeSafe {
			continue
		}
		for range 3 {
			m.renew("a1", "cluster_version: 5")
		}
		require.Equal(t, desired.GetLogIndex(), m.NewDesiredState("a", 0).GetClientIdFenceIndex(), "only a1 has seen the rule")
		require.ErrorContains(t, m.CheckGrant(&controlv1.Renewal{Router: "a2", ClusterVersion: core.ClusterVersion4}), "rule for client IDs")
		renewAll(core.ClusterVersion5)
		desired = renewAll(core.ClusterVersion5)
		require.True(t, desired.GetClientIdsOnAnyKey())
		require.Zero(t, desired.GetClientIdFenceIndex())
	}
}

func TestKeyWithAPriorityNeedsEveryRouterToSupportIt(t *testing.T) {
	m := newMachine(t)
	require.NoError(t, m.execute("import_keys {}"))
	create := m.parseEntry(fmt.Sprintf(`command {idempotency_key: "a" create_key {name: "batch" sha256: %s priority: -1}}`, formatDigest("batch")))
	m.renew("a1", "cluster_version: 3")
	require.ErrorContains(t, m.CheckCommand(create.GetCommand()), "upgrade a1")
	m.renew("a1", "cluster_version: 4")
	require.NoError(t, m.CheckCommand(create.GetCommand()))
	require.NoError(t, m.applyEntry(create))
	require.ErrorContains(t, m.CheckGrant(&controlv1.Renewal{Router: "a2", ClusterVersion: core.ClusterVersion3}), "priorities")
	create.GetCommand().GetCreateKey().Priority = 2
	require.ErrorContains(t, m.CheckCommand(create.GetCommand()), "expected low, normal or high")
}

func listDigests(first, count int) (digests [][]byte) {
	for number := range count {
		digests = append(digests, fmt.Appendf(nil, "%032d", first+number))
	}
	return digests
}

func TestRestoreOfAFullListKeepsTheNewestRevocations(t *testing.T) {
	m := newMachine(t)
	newAccess := func(first int) *controlv1.Access {
		return &controlv1.Access{ApiKeys: &controlv1.ApiKeySet{RevokedSha256: listDigests(first, controlapi.MaxKeyCount)}}
	}
	restore := func(reported *controlv1.Access) error {
		command := &controlv1.Command{IdempotencyKey: fmt.Sprint(m.index), Operation: &controlv1.Command_RestoreAccess{RestoreAccess: reported}}
		return m.applyEntry(&controlv1.Entry{Operation: &controlv1.Entry_Command{Command: command}})
	}
	m.beginRecovery()
	backup, stale, newest := newAccess(5), newAccess(0), newAccess(7)
	require.NoError(t, restore(backup))
	require.NoError(t, restore(controlapi.SubtractRevocations(newest, backup)))
	require.Error(t, restore(stale))
	require.Error(t, restore(controlapi.SubtractRevocations(stale, newest)))
	expected := newest.GetApiKeys().GetRevokedSha256()
	require.Equal(t, expected, m.GetAccess().GetApiKeys().GetRevokedSha256())

	// Nodes merge each registry with their own list.
	for _, older := range []*controlv1.Access{backup, stale} {
		require.Equal(t, expected, controlapi.MergeRevocations(older, newest).GetApiKeys().GetRevokedSha256())
		require.Equal(t, expected, controlapi.MergeRevocations(newest, older).GetApiKeys().GetRevokedSha256())
	}
	disjoint := newAccess(2 * controlapi.MaxKeyCount)
	require.Equal(t, disjoint.GetApiKeys().GetRevokedSha256(), controlapi.MergeRevocations(disjoint, stale).GetApiKeys().GetRevokedSha256())
	stale.ApiKeys.Keys = []*controlv1.ApiKey{{Name: "leaked", Sha256: disjoint.GetApiKeys().GetRevokedSha256()[0]}}
	require.Equal(t, disjoint.GetApiKeys().GetRevokedSha256(), controlapi.MergeRevocations(stale, disjoint).GetApiKeys().GetRevokedSha256())
}

func TestRecoveryListsCredentialsThatWereIssuedAfterTheBackup(t *testing.T) {
	m := newMachine(t)
	m.beginRecovery()
	require.NoError(t, m.execute(`restore_access {credentials {name: "bob" generation: 99} credentials {name: "dave" generation: 99}}`))
	require.NoError(t, m.execute(`restore_access {credentials {name: "bob" role: "operator" generation: 99}
		credentials {name: "carol" role: "viewer"} credentials {name: "dave" role: "operator" generation: 98}}`))
	for name, expected := range map[string]string{"bob": "operator", "carol": "viewer", "dave": ""} {
		require.Equal(t, expected, controlapi.FindCredential(m.GetAccess(), name).GetRole(), name)
	}
}

func TestRevokedNamesDoNotCountTowardTheCredentialLimit(t *testing.T) {
	const maxCredentialCount = 4096
	for _, role := range []string{"", "viewer"} {
		m := newMachine(t)
		m.beginRecovery()
		var credentials strings.Builder
		for index := range maxCredentialCount {
			fmt.Fprintf(&credentials, `credentials {name: "name-%d" role: %q generation: 7} `, index, role)
		}
		require.NoError(t, m.execute("restore_access {%s}", credentials.String()))
		if err := m.execute(`issue_credential {name: "alice" role: "viewer"}`); role == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "limit of 4096")
		}
	}
}
