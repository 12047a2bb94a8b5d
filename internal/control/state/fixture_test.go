package state_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

var siteNames = []string{"a", "b", "c"}

// machine applies entries in protobuf text format to a fleet of sites a, b and
// c. Site a has routers a1 and a2, and worker a-worker with 100 slots.
type machine struct {
	*state.State
	t     testing.TB
	index uint64
	// leaderID is that of each entry. Below cluster version 4, it selects the rules of v0.4.0.
	leaderID uint64
}

func newMachine(t testing.TB) *machine {
	members := []core.Member{{Name: "control", Role: core.RoleControl, Site: "a", Address: "host:1"}}
	for _, site := range siteNames {
		for suffix, role := range map[string]core.Role{"1": core.RoleRouter, "2": core.RoleRouter, "-worker": core.RoleWorker} {
			member := core.Member{Name: core.NodeName(site + suffix), Role: role, Site: core.SiteName(site), Address: "host:1"}
			if role == core.RoleWorker {
				member.SlotCount = 100
			}
			members = append(members, member)
		}
	}
	snapshot, err := state.EncodeInitialSnapshot(members)
	require.NoError(t, err)
	m := &machine{t: t, index: 1}
	m.State, err = state.DecodeSnapshot(snapshot)
	require.NoError(t, err)
	for _, version := range []string{"v1", "v2", "v3"} {
		require.NoError(t, m.execute("register_version {%s}", formatVersion(version)))
	}
	return m
}

func (m *machine) setClusterVersion(version uint32) {
	encoded, err := m.EncodeSnapshot()
	require.NoError(m.t, err)
	// Concatenated messages merge, and the later value of a field wins.
	override, err := proto.Marshal(&controlv1.Snapshot{StateMachineVersion: version})
	require.NoError(m.t, err)
	m.State, err = state.DecodeSnapshot(append(encoded, override...))
	require.NoError(m.t, err)
}

func (m *machine) beginRecovery() {
	m.index += 1000
	m.BeginRecovery(m.index, &controlv1.Action{Actor: "alice"})
}

func formatDigest(version string) string {
	return fmt.Sprintf(`"%.16x"`, sha256.Sum256([]byte(version)))
}

func formatVersion(version string) string {
	return fmt.Sprintf("version {name: %q digest: %s}", version, formatDigest(version))
}

// applyEntry also passes the state through a snapshot, so that every test checks that snapshots are complete.
func (m *machine) applyEntry(entry *controlv1.Entry) error {
	m.index++
	_, rejection := m.Apply(m.index, proto.CloneOf(entry))
	snapshot, err := m.EncodeSnapshot()
	require.NoError(m.t, err)
	m.State, err = state.DecodeSnapshot(snapshot)
	require.NoError(m.t, err)
	return rejection
}

func (m *machine) parseEntry(text string) *controlv1.Entry {
	entry := &controlv1.Entry{}
	require.NoError(m.t, prototext.Unmarshal([]byte(`action {actor: "alice"} `+text), entry))
	entry.LeaderId = m.leaderID
	return entry
}

func (m *machine) apply(format string, arguments ...any) error {
	return m.applyEntry(m.parseEntry(fmt.Sprintf(format, arguments...)))
}

func (m *machine) execute(format string, arguments ...any) error {
	return m.apply(`command {idempotency_key: "%d" %s}`, m.index, fmt.Sprintf(format, arguments...))
}

func (m *machine) renew(router, fields string) {
	require.NoError(m.t, m.apply("renew_leases {ttl {seconds: 10} renewals {router: %q incarnation: 1 sequence: %d seen_index: %[2]d %s}}", router, m.index, fields))
}

func (m *machine) report(router string, verifiedSlots int) {
	m.renew(router, fmt.Sprintf("capacity {digest: %s verified_slots: %d}", formatDigest(m.GetDesiredState().GetTarget().GetName()), verifiedSlots))
}

// stage starts a rollout that the first router of every site reports as verified.
func (m *machine) stage(version string) {
	require.NoError(m.t, m.execute("start_rollout {version: %q}", version))
	m.reportAllSites()
}

func (m *machine) reportAllSites() {
	for _, site := range siteNames {
		m.report(site+"1", 100)
	}
}

func (m *machine) commit() error {
	return m.apply("commit {rollout_id: %d epoch: %d}", m.GetLatestRollout().GetId(), m.GetNextEpoch())
}

func (m *machine) commitAndActivate() {
	require.NoError(m.t, m.commit())
	require.NoError(m.t, m.apply("activate {epoch: %d}", m.GetDesiredState().GetEpoch()))
}

func (m *machine) rollOut(version string) {
	m.stage(version)
	m.commitAndActivate()
}

func (m *machine) expire(router string) {
	for _, holder := range m.ListHolders() {
		if holder.GetRenewal().GetRouter() == router {
			require.NoError(m.t, m.apply("expire_lease {router: %q incarnation: 1 grant_index: %d}", router, holder.GetGrantIndex()))
			return
		}
	}
}

func (m *machine) requireCurrent(epoch uint64, version string) {
	m.t.Helper()
	require.Equal(m.t, epoch, m.GetDesiredState().GetEpoch())
	require.Equal(m.t, version, m.GetDesiredState().GetCurrent().GetName())
}
