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

func newServingMachine(t *testing.T) *machine {
	m := newMachine(t)
	m.rollOut("v1")
	return m
}

func (m *machine) findMember(name string) *controlv1.Member {
	return controlapi.FindMember(m.GetDesiredState().GetRegistry(), name)
}

func (m *machine) registerWorker(name, memberFields, fields string) error {
	return m.execute(`register_node {member {name: %q role: "worker" address: "new:1" %s} %s}`, name, memberFields, fields)
}

func TestReplacementCannotLowerTheGate(t *testing.T) {
	m := newServingMachine(t)
	require.NoError(t, m.execute(`drain_node {name: "a-worker" drained: true}`))
	replace := fmt.Sprintf("join: true replaced {%s}", prototext.Format(m.findMember("a-worker")))
	for fields, expected := range map[string]string{
		`site: "a" slots: 99`:                  "--slots 100 or more",
		`site: "a" slots: 100 ephemeral: true`: "is not ephemeral",
		`site: "b" slots: 100`:                 "belongs to another machine",
	} {
		require.ErrorContains(t, m.registerWorker("a-worker", fields+` key_sha256: "first"`, replace), expected)
	}
	const first = `site: "a" slots: 100 key_sha256: "first"`
	require.ErrorContains(t, m.registerWorker("a-worker", first, "join: true"), "belongs to another machine")
	require.ErrorContains(t, m.registerWorker("a1", first, fmt.Sprintf("join: true replaced {%s}", prototext.Format(m.findMember("a1")))), "belongs to another machine")

	m.stage("v2")
	require.NoError(t, m.registerWorker("a-worker", first, replace))
	require.True(t, m.findMember("a-worker").GetDrained())
	require.EqualValues(t, 100, m.ListSites()[0].RegisteredSlots)
	require.Error(t, m.commit(), "the reports are of the dead worker")

	require.ErrorContains(t, m.registerWorker("a-worker", `site: "a" slots: 100 key_sha256: "second"`, replace), "belongs to another machine")
	require.ErrorContains(t, m.registerWorker("a-worker", `site: "a" slots: 100`, ""), "belongs to another machine")
	require.NoError(t, m.registerWorker("a-worker", first, "leave: true"))
	require.NotNil(t, m.findMember("a-worker"))
}

func TestEphemeralWorkerLeavesAndReturnsWithItsOwnKeyOnly(t *testing.T) {
	m := newServingMachine(t)
	const owner, other = `site: "a" slots: 100 key_sha256: "owner"`, `site: "a" slots: 100 key_sha256: "other"`
	require.NoError(t, m.registerWorker("spot", owner+" ephemeral: true", "join: true"))
	for range 2 {
		require.NoError(t, m.apply(`complete_join {workers: "spot"}`))
		require.NoError(t, m.registerWorker("spot", other, "leave: true"))
		require.EqualValues(t, 200, m.ListSites()[0].RegisteredSlots)
		require.NoError(t, m.registerWorker("spot", owner, "leave: true"))
		require.EqualValues(t, 100, m.ListSites()[0].RegisteredSlots)
		require.ErrorContains(t, m.registerWorker("spot", other, ""), "was removed")
		require.NoError(t, m.registerWorker("spot", owner, ""))
	}
	require.NoError(t, m.execute(`remove_node {name: "spot"}`))
	require.NoError(t, m.registerWorker("spot", owner, "leave: true"))
	require.ErrorContains(t, m.registerWorker("spot", owner, ""), "was removed")
}

func TestMachineChurnNeedsClusterVersion4(t *testing.T) {
	m := newMachine(t)
	m.setClusterVersion(core.ClusterVersion3)
	m.leaderID = 1
	const fields = `site: "a" slots: 100 key_sha256: "key"`
	require.ErrorContains(t, m.registerWorker("spot", fields+" ephemeral: true", "join: true"), "an ephemeral worker")
	require.ErrorContains(t, m.registerWorker("a-worker", fields, fmt.Sprintf("join: true replaced {%s}", prototext.Format(m.findMember("a-worker")))), "the replacement of a worker")
}

const spotWorker = `site: "c" slots: 100 key_sha256: "spot"`

func newMachineWithEphemeralWorker(t *testing.T) *machine {
	m := newServingMachine(t)
	require.NoError(t, m.registerWorker("spot", spotWorker+" ephemeral: true", "join: true"))
	return m
}

func TestEphemeralWorkerKeepsItsDrainAcrossRestarts(t *testing.T) {
	m := newMachineWithEphemeralWorker(t)
	for _, isDrained := range []bool{true, true, false} {
		require.NoError(t, m.execute(`drain_node {name: "spot" drained: %v}`, isDrained))
		require.NoError(t, m.registerWorker("spot", spotWorker, "leave: true"))
		require.NoError(t, m.registerWorker("spot", spotWorker, ""))
		require.Equal(t, isDrained, m.findMember("spot").GetDrained())
	}
	require.NoError(t, m.execute(`drain_node {name: "spot" drained: true}`))
	require.NoError(t, m.registerWorker("spot", spotWorker, "leave: true"))
	require.NoError(t, m.registerWorker("spot", `site: "c" slots: 100 key_sha256: "other"`, "join: true"))
	require.False(t, m.findMember("spot").GetDrained(), "another machine has taken the name")
}

func TestRemovalKeepsAStoppedEphemeralWorkerOut(t *testing.T) {
	const addRouter = `add_nodes {members {name: "c3" role: "router" site: "c" address: "host:3"}}`
	for _, commands := range [][]string{
		{`remove_nodes {names: "spot"}`},
		{`drain_site {name: "c" drained: true}`, `remove_site {name: "c"}`, addRouter},
		{`remove_nodes {names: ["c1", "c2", "c-worker"]}`},
	} {
		m := newMachineWithEphemeralWorker(t)
		require.NoError(t, m.registerWorker("spot", spotWorker, "leave: true"))
		for _, command := range commands {
			require.NoError(t, m.execute("%s", command))
		}
		require.ErrorContains(t, m.registerWorker("spot", spotWorker, ""), "was removed", commands)
		require.NoError(t, m.registerWorker("spot", spotWorker, "join: true"))
	}
}

func TestWorkerThatLeftAtClusterVersion4ReturnsOnlyToItsSite(t *testing.T) {
	m := newMachineWithEphemeralWorker(t)
	m.setClusterVersion(core.ClusterVersion4)
	require.NoError(t, m.registerWorker("spot", spotWorker, "leave: true"))
	m.raiseToLatestVersion()
	_, err := m.CheckRegistration(m.parseEntry(`command {register_node {member {name: "spot" role: "worker" address: "new:1" ` + spotWorker + `}}}`).GetCommand().GetRegisterNode())
	require.NoError(t, err)
	require.NoError(t, m.execute(`remove_nodes {names: ["c1", "c2", "c-worker"]}`))
	require.ErrorContains(t, m.registerWorker("spot", spotWorker, ""), "was removed")
}

func TestReplacementCannotLowerItsSlotsLater(t *testing.T) {
	m := newServingMachine(t)
	replace := fmt.Sprintf("join: true replaced {%s}", prototext.Format(m.findMember("a-worker")))
	require.NoError(t, m.registerWorker("a-worker", `site: "a" slots: 200 key_sha256: "key"`, replace))
	require.NoError(t, m.registerWorker("a-worker", `site: "a" slots: 100 key_sha256: "key"`, ""))
	require.ErrorContains(t, m.registerWorker("a-worker", `site: "a" slots: 99 key_sha256: "key"`, ""), "set slots to 100 or more")
	require.EqualValues(t, 100, m.ListSites()[0].RegisteredSlots)
}

func TestSiteThatWasRemovedDuringARecoveryReturnsOnlyThroughAnOperator(t *testing.T) {
	m := newMachine(t)
	m.beginRecovery()
	require.NoError(t, m.execute(`drain_site {name: "b" drained: true}`))
	require.NoError(t, m.execute(`remove_site {name: "b"}`))
	const registration = `register_node {member {name: "unknown" role: "router" site: "b" address: "host:2"}}`
	require.ErrorContains(t, m.execute(registration), "was removed")
	require.NoError(t, m.execute(`add_nodes {members {name: "b1" role: "router" site: "b" address: "host:3"}}`))
	require.NoError(t, m.execute(registration))
}
