package leader_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// registerWorker registers s0-w0 at a new address. A join has a new key.
func (f *fleet) registerWorker(isJoin bool, caller leader.Registrant) (result error) {
	member := &controlv1.Member{Name: "s0-w0", Role: "worker", Site: "s0", Address: "new:1", Slots: slotsPerWorker}
	if isJoin {
		member.KeySha256 = []byte("key")
	}
	operation := &controlv1.Command_RegisterNode{RegisterNode: &controlv1.RegisterNode{Member: member, Join: isJoin}}
	result = errors.New("no reply")
	f.Register(&controlv1.ExecuteRequest{Command: &controlv1.Command{IdempotencyKey: fmt.Sprint(f.now.Boot), Operation: operation}}, caller,
		func(_ *controlv1.Member, err error) { result = err })
	f.runFor(time.Second)
	return result
}

func (f *fleet) requireJoinFails(attemptCount int, expected string) {
	f.t.Helper()
	for range attemptCount {
		require.ErrorContains(f.t, f.registerWorker(true, leader.Registrant{}), expected)
	}
}

func TestJoinReplacesOnlyAWorkerThatStaysAbsent(t *testing.T) {
	f := newFleet(t, true)
	s := f.sites[0]
	setWorkerReported := func(isReported bool) {
		s.sampleReport = func() *controlv1.SiteReport {
			report := s.newStaticReport(workersPerSite)
			report.Workers = slices.DeleteFunc(report.Workers, func(worker *controlv1.WorkerReport) bool { return !isReported && worker.Name == "s0-w0" })
			return report
		}
		f.runFor(2 * time.Second)
	}
	f.requireJoinFails(15, "is running")

	setWorkerReported(false)
	f.requireJoinFails(8, "waiting to confirm")
	require.ErrorContains(t, f.registerWorker(true, leader.Registrant{HasOtherProcess: true}), "it is running")
	f.requireJoinFails(8, "waiting to confirm")
	setWorkerReported(true)
	f.requireJoinFails(1, "is running")

	setWorkerReported(false)
	s.isPartitioned = true
	f.runFor(15 * time.Second)
	f.requireJoinFails(1, "no router of site s0")
	s.isPartitioned = false
	f.runFor(5 * time.Second)
	f.requireJoinFails(10, "waiting to confirm")
	require.NoError(t, f.registerWorker(true, leader.Registrant{}))
	require.Equal(t, "new:1", controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), "s0-w0").GetAddress())
}

func TestSecondProcessOfAnIdentityIsRefusedAndReported(t *testing.T) {
	f := newFleet(t, true)
	getDuplicateAddress := func() string {
		status, err := f.GetStatus(&controlv1.GetStatusRequest{IncludeNodes: true})
		require.NoError(t, err)
		return status.Nodes[slices.IndexFunc(status.Nodes, func(node *controlv1.NodeStatus) bool { return node.Name == "s0-w0" })].DuplicateAddress
	}
	clone := leader.Registrant{Incarnation: 2, HasOtherProcess: true}
	require.ErrorContains(t, f.registerWorker(false, clone), "another process")
	require.Equal(t, "new:1", getDuplicateAddress())
	f.runFor(2 * time.Minute)
	require.Empty(t, getDuplicateAddress())

	require.Error(t, f.registerWorker(false, clone))
	require.NoError(t, f.registerWorker(false, leader.Registrant{Incarnation: 2}))
	require.Empty(t, getDuplicateAddress())
}

func TestNoRefusalAdvisesRemovingARunningWorker(t *testing.T) {
	f := newFleet(t, true)
	err := f.registerWorker(true, leader.Registrant{HasOtherProcess: true})
	require.ErrorContains(t, err, "choose another name")
	require.NotContains(t, err.Error(), "node remove")

	f.execute(`remove_node {name: "s0-w0"}`)
	require.NoError(t, f.registerWorker(true, leader.Registrant{}))
	err = f.registerWorker(false, leader.Registrant{})
	require.ErrorContains(t, err, "has replaced this one")
	require.NotContains(t, err.Error(), "node remove")
}

func TestRestoredDepartureAdmitsTheWorkersNewKeyUntilItIsRemoved(t *testing.T) {
	f := newFleet(t, true)
	formatMember := func(name, key string) string {
		return fmt.Sprintf(`name: %q role: "worker" site: "s0" address: "%[1]s:1" slots: 1 key_sha256: %q`, name, key)
	}
	names := []string{"returning", "removed"}
	for _, name := range names {
		f.execute(`register_node {join: true member {ephemeral: true ` + formatMember(name, name) + `}}`)
	}
	backup := f.takeBackup()
	for _, name := range names {
		f.execute(`register_node {leave: true member {` + formatMember(name, name) + `}}`)
	}
	f.runFor(2 * time.Second)
	f.restoreBackup(backup)
	f.runUntilRecovered()
	f.execute(`remove_node {name: "removed"}`)
	status, err := f.GetStatus(&controlv1.GetStatusRequest{IncludeNodes: true})
	require.NoError(t, err)
	require.Equal(t, []string{"returning"}, status.GetDepartedWorkers())
	for name, key := range map[string][]byte{"removed": []byte("new"), "returning": nil} {
		member := &controlv1.Member{Name: name, Role: "worker", Site: "s0", Address: "new:1", Slots: 1, KeySha256: key}
		_, err := f.GetState().CheckRegistration(&controlv1.RegisterNode{Member: member})
		require.ErrorContains(t, err, "was removed", name)
	}
	f.execute(`register_node {member {` + formatMember("returning", "new") + `}}`)
	require.True(t, controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), "returning").GetEphemeral())
	require.Empty(t, f.GetState().ListDepartedWorkers())
}

func TestRestoredDepartureAdmitsNoEarlierMachine(t *testing.T) {
	const entry = `name: "spot" role: "worker" site: "s0" address: "spot:1" slots: 1 ephemeral: true key_sha256: `
	for name, commands := range map[string][]string{
		"replaced":              nil,
		"removed":               {`remove_node {name: "spot"}`},
		"removed while stopped": {`register_node {leave: true member {` + entry + `"earlier"}}`, `remove_node {name: "spot"}`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, true)
			f.execute(`register_node {join: true member {` + entry + `"earlier"}}`)
			for _, command := range commands {
				f.execute(command)
			}
			replaced := ""
			if existing := controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), "spot"); existing != nil {
				replaced = "replaced {" + prototext.Format(existing) + "}"
			}
			f.execute(`register_node {join: true ` + replaced + ` member {` + entry + `"current"}}`)
			backup := f.takeBackup()
			f.execute(`register_node {leave: true member {` + entry + `"current"}}`)
			f.runFor(2 * time.Second)
			f.restoreBackup(backup)
			f.runUntilRecovered()

			checkReturn := func(key string) error {
				member := &controlv1.Member{Name: "spot", Role: "worker", Site: "s0", Address: "spot:1", Slots: 1, KeySha256: []byte(key)}
				_, err := f.GetState().CheckRegistration(&controlv1.RegisterNode{Member: member})
				return err
			}
			require.ErrorContains(t, checkReturn("earlier"), "was removed")
			require.NoError(t, checkReturn("current"))
			require.NoError(t, checkReturn("rotated"))
		})
	}
}
