package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const ephemeralFields = `site: "a" slots: 100 key_sha256: "spot" ephemeral: true`

func (m *machine) listRevokedNames() (names []string) {
	for _, credential := range m.GetAccess().GetCredentials() {
		names = append(names, credential.GetName())
	}
	return names
}

func (m *machine) addDepartedWorker() {
	require.NoError(m.t, m.registerWorker("spot", ephemeralFields, "join: true"))
	require.NoError(m.t, m.registerWorker("spot", ephemeralFields, "leave: true"))
}

func (m *machine) raiseToLatest() {
	raise, err := m.NewRaise(core.LatestClusterVersion)
	require.NoError(m.t, err)
	require.NoError(m.t, m.applyEntry(&controlv1.Entry{Operation: &controlv1.Entry_RaiseClusterVersion{RaiseClusterVersion: raise}}))
}

func TestEachKindOfRemovalRevokesItsNodes(t *testing.T) {
	replacement := func(m *machine, fields string) string {
		return fmt.Sprintf(`register_node {member {name: "b-worker" role: "worker" site: "b" address: "new:2" slots: 100 key_sha256: "new"} join: true %s replaced {%s}}`,
			fields, prototext.Format(m.findMember("b-worker")))
	}
	for command, expected := range map[string][]string{
		`remove_node {name: "a1"}`:                        {"node/a1"},
		`remove_nodes {names: ["spot", "b-worker"]}`:      {"node/b-worker", "node/spot"},
		`remove_site {name: "c"}`:                         {"node/c-worker", "node/c1", "node/c2"},
		replacement(newMachine(t), ""):                    {"node/b-worker"},
		replacement(newMachine(t), "keeps_machine: true"): nil,
	} {
		m := newMachine(t)
		m.addDepartedWorker()
		require.NoError(t, m.execute(`drain_site {name: "c" drained: true}`))
		require.Error(t, m.execute(`remove_nodes {names: ["a2", "absent"]}`))
		require.NoError(t, m.execute("%s", command))
		require.Equal(t, expected, m.listRevokedNames(), command)
	}
}

func TestNodeGenerationOutlastsAnAdditionAndRisesWithEachRemoval(t *testing.T) {
	m, generation := newMachine(t), uint64(0)
	for range 2 {
		require.NoError(t, m.execute(`remove_node {name: "a1"}`))
		require.NoError(t, m.execute(`add_nodes {members {name: "a1" role: "router" site: "a" address: "host:1"}}`))
		require.Greater(t, controlapi.GetNodeGeneration(m.GetAccess(), "a1"), generation)
		generation = controlapi.GetNodeGeneration(m.GetAccess(), "a1")
	}
}

func TestControlNodeKeepsItsCertificateUntilTheLeaderRevokesIt(t *testing.T) {
	m := newMachine(t)
	const addition, revocation = `add_nodes {members {name: "second" role: "control" site: "a" address: "host:2"}}`, `revoke_nodes {names: ["second", "a1"]}`
	for _, command := range []string{addition, `remove_node {name: "second"}`, addition} {
		require.NoError(t, m.execute("%s", command))
	}
	require.Error(t, m.apply(revocation), "the addition has canceled the removal")
	require.NoError(t, m.execute(`remove_node {name: "second"}`))
	require.Empty(t, m.listRevokedNames())
	require.NoError(t, m.apply(revocation))
	require.Equal(t, []string{"node/second"}, m.listRevokedNames())
	require.Empty(t, m.ListPendingRevocations())
}

func TestRaiseRevokesEarlierRemovalsExceptDuringARecovery(t *testing.T) {
	for isRecovering, expected := range map[bool][]string{false: {"a1"}, true: nil} {
		m := newMachine(t)
		m.setClusterVersion(core.ClusterVersion5)
		m.addDepartedWorker()
		require.NoError(t, m.execute(`remove_node {name: "a1"}`))
		require.Empty(t, m.ListPendingRevocations())
		if isRecovering {
			m.beginRecovery()
		}
		m.raiseToLatest()
		require.Equal(t, expected, m.ListPendingRevocations())
	}
}

func TestLeavingWorkerIsOutsideTheGateUntilItStartsAgain(t *testing.T) {
	for version, expectedSlots := range map[uint32]int64{core.ClusterVersion5: 200, core.ClusterVersion6: 100} {
		m := newServingMachine(t)
		m.setClusterVersion(version)
		require.NoError(t, m.registerWorker("spot", ephemeralFields, "join: true"))
		require.NoError(t, m.apply(`complete_join {workers: "spot"}`))
		require.NoError(t, m.registerWorker("a-worker", `site: "a" slots: 100 leaving: true`, ""), "a worker that is not ephemeral")
		require.NoError(t, m.registerWorker("spot", ephemeralFields+" leaving: true", ""))
		require.Equal(t, expectedSlots, m.ListSites()[0].RegisteredSlots)
		require.NoError(t, m.registerWorker("spot", ephemeralFields, ""))
		require.EqualValues(t, 200, m.ListSites()[0].RegisteredSlots)

		require.NoError(t, m.registerWorker("spot", ephemeralFields, "leave: true"))
		require.NoError(t, m.registerWorker("spot", ephemeralFields+" leaving: true", ""))
		require.Nil(t, m.findMember("spot"), "a delayed announcement")
	}
}
