package leader_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
)

func (f *fleet) takeBackup() []byte {
	snapshot, err := f.EncodeSnapshot()
	require.NoError(f.t, err)
	return snapshot
}

// restartControl replaces the coordinator with one that has leaseTTL and the state of snapshot.
func (f *fleet) restartControl(leaseTTL time.Duration, snapshot []byte) {
	config := leader.DefaultConfig()
	config.LeaseTTL = leaseTTL
	f.Coordinator = leader.New(leader.Options{Name: "control", Incarnation: core.NewIncarnation(), Config: config, Clock: f, Logger: slog.New(slog.DiscardHandler), OnChange: func() {}})
	require.NoError(f.t, f.RestoreSnapshot(consensus.Entry{Position: f.position, Data: snapshot, AppendedAt: f.now.Boot}))
	f.electLeader()
}

func (f *fleet) restoreBackup(backup []byte) {
	f.restartControl(10*time.Second, backup)
	f.position.Index += 1000
	require.NoError(f.t, f.ApplyRecovery(consensus.Entry{Position: f.position, AppendedAt: f.now.Boot}))
	f.electLeader()
}

// reportWorkerRecords lets each worker of s poll the leader, with record on its disk.
func (f *fleet) reportWorkerRecords(s *site, record *controlv1.EpochRecord) {
	for index := range workersPerSite {
		f.RecordWatch(core.NodeName(s.getWorkerName(index)), &controlv1.WatchRequest{EpochRecord: record})
	}
}

// raiseLeaseTTL returns once every router holds a lease of ttl.
func (f *fleet) raiseLeaseTTL(ttl time.Duration) {
	f.restartControl(ttl, f.takeBackup())
	f.runFor(2 * time.Second)
	for _, s := range f.sites {
		f.reportWorkerRecords(s, s.holder.GetEpochRecord())
	}
	f.runFor(2 * time.Second)
	require.Greater(f.t, f.getRemainingLease(0), ttl-2*time.Second)
}

func (f *fleet) getRemainingLease(siteIndex int) time.Duration {
	return f.sites[siteIndex].holder.GetLease().GetRemaining(f.now)
}

func (f *fleet) runUntilRecovered() time.Duration {
	start := f.now.Boot
	for f.getStatus().GetRecovery() != "" {
		require.Less(f.t, f.now.Boot.Sub(start), 2*time.Minute, f.getStatus().GetRecovery())
		f.runStep()
	}
	return f.now.Boot.Sub(start)
}

func (s *site) restartRouter(record *controlv1.EpochRecord) {
	s.holder = lease.NewHolder(core.NodeName(s.name+"-router"), s.name, 2, record)
}

func TestRecoveryWaitsForWorkersAfterRoutersLoseTheirDisks(t *testing.T) {
	f := newFleet(t, true)
	backup := f.takeBackup()
	for _, version := range []string{"v2", "v1", "v2"} {
		f.execute(`start_rollout {version: "` + version + `"}`)
		f.runUntilState("active")
	}
	lastRecord := f.sites[3].holder.GetEpochRecord()
	for _, s := range f.sites {
		s.restartRouter(nil)
	}
	f.restoreBackup(backup)
	f.reportWorkerRecords(f.sites[0], &controlv1.EpochRecord{})
	f.reportWorkerRecords(f.sites[1], &controlv1.EpochRecord{})
	f.execute(`drain_site {name: "s2" drained: true}`)
	f.runFor(30 * time.Second)
	require.Contains(t, f.getStatus().GetRecovery(), "workers s3-w0, ")

	f.reportWorkerRecords(f.sites[3], lastRecord)
	requireAbout(t, 0, f.runUntilRecovered())
	require.Greater(t, f.getStatus().GetEpoch(), uint64(4))
	require.Equal(t, "v2", f.getStatus().GetVersion())
}

// restoreWithErasedRouters loses epochs 2 to 4 from the log and the routers, and returns the
// recovery record of a control node named "stopped", which misses the restore.
func (f *fleet) restoreWithErasedRouters() []byte {
	f.execute(`add_nodes {members {name: "stopped" role: "control" site: "remote" address: "host:2"}}`)
	backup := f.takeBackup()
	for _, version := range []string{"v2", "v1", "v2"} {
		f.execute(`start_rollout {version: "` + version + `"}`)
		f.runUntilState("active")
	}
	record := f.EncodeRecoveryRecord()
	for _, s := range f.sites {
		s.restartRouter(nil)
	}
	f.restoreBackup(backup)
	return record
}

func TestRecoveryFindsEpochThatOnlyAStoppedControlNodeKnows(t *testing.T) {
	f := newFleet(t, true)
	record := f.restoreWithErasedRouters()
	for _, s := range f.sites {
		f.reportWorkerRecords(s, &controlv1.EpochRecord{})
	}
	f.runFor(30 * time.Second)
	require.Contains(t, f.getStatus().GetRecovery(), "control nodes stopped:")

	f.MergeRecoveryRecord("stopped", record)
	requireAbout(t, 0, f.runUntilRecovered())
	require.Greater(t, f.getStatus().GetEpoch(), uint64(4))
	require.Equal(t, "v2", f.getStatus().GetVersion())
}

func TestRecoveryWaitsForThePollOfAnUnregisteredWorker(t *testing.T) {
	f := newFleet(t, true)
	backup := f.takeBackup()
	f.execute(startV2)
	f.runUntilState("active")
	f.runFor(time.Second)
	lastRecord := controlapi.AdvanceEpochRecord(nil, f.sites[0].holder.GetDesiredState(), "joined")
	for _, s := range f.sites {
		s.restartRouter(nil)
	}
	f.restoreBackup(backup)
	for _, s := range f.sites {
		f.reportWorkerRecords(s, &controlv1.EpochRecord{})
	}
	f.runFor(8 * time.Second)
	f.RecordWatch("joined", &controlv1.WatchRequest{EpochRecord: lastRecord})
	f.runUntilRecovered()
	require.Equal(t, "v2", f.getStatus().GetVersion())
}

func TestOperatorEndsTheWaitForALostControlNode(t *testing.T) {
	for _, command := range []string{`remove_node {name: "stopped"}`, `drain_site {name: "remote" drained: true}`} {
		f := newFleet(t, true)
		f.restoreWithErasedRouters()
		for _, s := range f.sites {
			f.reportWorkerRecords(s, &controlv1.EpochRecord{})
		}
		f.execute(command)
		requireAbout(t, 10*time.Second, f.runUntilRecovered())
	}
}

func TestRecoveryWaitsForAControlNodeIfEveryRecordIsAnOlderCopy(t *testing.T) {
	f := newFleet(t, true)
	olderRecord := f.sites[0].holder.GetEpochRecord()
	record := f.restoreWithErasedRouters()
	for _, s := range f.sites {
		s.restartRouter(olderRecord)
		f.reportWorkerRecords(s, olderRecord)
	}
	f.runFor(30 * time.Second)
	require.Contains(t, f.getStatus().GetRecovery(), "control nodes stopped:")

	f.MergeRecoveryRecord("stopped", record)
	requireAbout(t, 0, f.runUntilRecovered())
	require.Greater(t, f.getStatus().GetEpoch(), uint64(4))
	require.Equal(t, "v2", f.getStatus().GetVersion())
}

func TestRecoveryNeedsNoControlNodeIfEverySiteKeptARouterRunning(t *testing.T) {
	f := newWitnessedFleet(t)
	f.execute(`add_nodes {members {name: "stopped" role: "control" site: "remote" address: "host:2"}}`)
	f.restoreBackup(f.takeBackup())
	requireAbout(t, 10*time.Second, f.runUntilRecovered())
}

func TestRecoveryNeedsNoControlNodeIfEverySiteKeptAWorkerRunning(t *testing.T) {
	f := newFleet(t, true)
	f.restoreWithErasedRouters()
	for _, s := range f.sites {
		f.reportWorkerRecords(s, &controlv1.EpochRecord{HighestEpoch: 5})
		f.RecordWatch(core.NodeName(s.getWorkerName(0)), &controlv1.WatchRequest{EpochRecord: &controlv1.EpochRecord{HighestEpoch: 5, HasAcceptedState: true}})
	}
	requireAbout(t, 10*time.Second, f.runUntilRecovered())
}

func TestRecoveryWaitsForWorkersOfRemovedRouter(t *testing.T) {
	f := newFleet(t, true)
	f.execute(`add_nodes {members {name: "lost-router" role: "router" site: "s0" address: "host:2"} members {name: "stopped" role: "worker" site: "s0" address: "host:3" slots: 1}}`)
	f.restoreBackup(f.takeBackup())
	f.execute(`remove_node {name: "lost-router"}`)
	f.runFor(30 * time.Second)
	require.Contains(t, f.getStatus().GetRecovery(), "workers stopped:")
}

func TestRecoveryNeedsNoWorkerIfEveryRouterKeptRunning(t *testing.T) {
	f := newWitnessedFleet(t)
	f.execute(`add_nodes {members {name: "stopped" role: "worker" site: "s0" address: "host:3" slots: 1}}`)
	f.restoreBackup(f.takeBackup())
	requireAbout(t, 10*time.Second, f.runUntilRecovered())
}

func TestRecoveryWaitsForRouterThatWasAddedAfterTheBackup(t *testing.T) {
	f := newFleet(t, true)
	backup := f.takeBackup()
	f.execute(`add_nodes {members {name: "added" role: "router" site: "s0" address: "host:2"}}`)
	f.runStep()
	f.restoreBackup(backup)
	f.runFor(30 * time.Second)
	require.Contains(t, f.getStatus().GetRecovery(), "routers added:")

	f.execute(`remove_node {name: "added"}`)
	f.electLeader()
	f.runUntilRecovered()
}

func TestRecoveryOutlastsLeasesThatTheBackupDoesNotKnow(t *testing.T) {
	for _, backupVersion := range []uint32{core.ClusterVersion2, core.ClusterVersion3} {
		f := newFleet(t, true)
		f.setClusterVersion(backupVersion)
		backup := f.takeBackup()
		f.raiseLeaseTTL(40 * time.Second)
		f.sites[2].isPartitioned = true
		f.restoreBackup(backup)
		f.execute(`drain_site {name: "s2" drained: true}`)
		requireAbout(t, 40*time.Second, f.runUntilRecovered())
		require.Zero(t, f.getRemainingLease(2))
	}
}

func TestRaisedTTLIsGrantedOnceEveryNodeHasPersistedIt(t *testing.T) {
	f := newFleet(t, true)
	f.restartControl(40*time.Second, f.takeBackup())
	f.runFor(2 * time.Second)
	for _, s := range f.sites[1:] {
		f.reportWorkerRecords(s, s.holder.GetEpochRecord())
	}
	f.runFor(5 * time.Second)
	require.Less(t, f.getRemainingLease(1), 10*time.Second)
	require.Contains(t, f.getStatus().GetLeaseTtlWarning(), "leases last 10s until nodes s0-w0, ")

	f.reportWorkerRecords(f.sites[0], f.sites[0].holder.GetEpochRecord())
	f.runFor(2 * time.Second)
	require.Greater(t, f.getRemainingLease(1), 38*time.Second)
	require.Empty(t, f.getStatus().GetLeaseTtlWarning())
}

func TestLoweredTTLShortensTheFenceAsEarlierGrantsExpire(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct {
		wait, expectedFence time.Duration
		hasFailover         bool
	}{
		{wait: 20 * time.Second, expectedFence: 41 * time.Second},
		{wait: time.Minute, expectedFence: 5 * time.Second},
		{wait: time.Minute, expectedFence: 5 * time.Second, hasFailover: true},
	} {
		f := newFleet(t, true)
		f.raiseLeaseTTL(time.Minute)
		f.restartControl(5*time.Second, f.takeBackup())
		f.runFor(test.wait - time.Second)
		f.execute(`start_rollout {version: "v2" options {stage_only: true}}`)
		f.runFor(time.Second)
		f.sites[2].isPartitioned = true
		f.execute(`promote_rollout {}`)
		f.runUntilState("committed")
		if test.hasFailover {
			f.electLeader()
		}
		require.InDelta(t, test.expectedFence.Seconds(), f.runUntilState("active").Seconds(), 1, "%+v", test)
		require.Zero(t, f.getRemainingLease(2))
	}
}

func TestLoweredTTLShortensRecovery(t *testing.T) {
	f := newFleet(t, true)
	f.raiseLeaseTTL(time.Minute)
	f.execute(`start_rollout {version: "v2"}`)
	f.runUntilState("active")
	f.restartControl(10*time.Second, f.takeBackup())
	f.runFor(time.Minute)
	f.restoreBackup(f.takeBackup())
	requireAbout(t, 10*time.Second, f.runUntilRecovered())
}

func TestRecoveryRestoresAddressesAndSlotsUnlessTheNodeHasRegisteredSince(t *testing.T) {
	f := newFleet(t, true)
	register := func(name, role, address string, slotCount int) {
		f.execute(fmt.Sprintf(`register_node {member {name: %q role: %q site: "s0" address: %q slots: %d}}`, name, role, address, slotCount))
	}
	backup := f.takeBackup()
	register("s0-router", "router", "moved:1", 0)
	register("s0-w0", "worker", "host:1", 1024)
	register("s0-w1", "worker", "moved:2", 100)
	f.runFor(time.Second)
	for _, s := range f.sites {
		s.isPartitioned = true
	}
	f.restoreBackup(backup)
	register("s0-w1", "worker", "moved:3", 50)
	f.electLeader()
	for _, s := range f.sites {
		s.isPartitioned = false
	}
	f.runUntilRecovered()
	for name, expected := range map[string]string{"s0-router": "moved:1 0", "s0-w0": "host:1 1024", "s0-w1": "moved:3 50"} {
		member := controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), name)
		require.Equal(t, expected, fmt.Sprintf("%s %d", member.GetAddress(), member.GetSlots()), name)
	}
}

func TestLateRegistryRestoresNeitherARemovedSiteNorALongListOfRemovedNodes(t *testing.T) {
	f := newFleet(t, true)
	var names []string
	for index := range 30 {
		names = append(names, fmt.Sprintf("%q", fmt.Sprintf("w%060d", index)))
		f.execute(fmt.Sprintf(`add_nodes {members {name: %s role: "worker" site: "s0" address: "host:1" slots: 1}}`, names[index]))
	}
	backup := f.takeBackup()
	f.execute(`add_nodes {members {name: "added" role: "worker" site: "s3" address: "host:2" slots: 1}}`)
	f.runFor(time.Second)
	for _, s := range f.sites {
		s.isPartitioned = true
	}
	f.restoreBackup(backup)
	f.execute(`drain_site {name: "s3" drained: true}`)
	f.execute(`remove_site {name: "s3"}`)
	f.execute(`remove_nodes {names: [` + strings.Join(names, ", ") + `]}`)
	f.electLeader()
	for _, s := range f.sites[:3] {
		s.isPartitioned = false
	}
	f.runFor(5 * time.Second)
	require.Len(t, f.GetState().ListSites(), 3)
	require.Len(t, f.GetState().ListSites()[0].Workers, workersPerSite)
}

func TestNameThatOnlyTheLostLogHadKeepsItsContent(t *testing.T) {
	f := newFleet(t, true)
	backup := f.takeBackup()
	f.execute(newRegistration("kept", "first"))
	f.execute(newRegistration("removed", "first"))
	f.execute(`remove_version {name: "removed"}`)
	f.runFor(time.Second)
	f.restoreBackup(backup)
	f.runUntilRecovered()
	f.runFor(time.Second)
	f.restoreBackup(backup) // The routers' registry now lacks the names too.
	newCommand := func(name string) *controlv1.Command {
		command := &controlv1.Command{}
		require.NoError(t, prototext.Unmarshal([]byte(`idempotency_key: "`+name+`" `+newRegistration(name, "second")), command))
		return command
	}
	f.runFor(3 * time.Second)
	require.ErrorContains(t, f.CheckHistory(newCommand("kept")), "waits for the recovery")
	f.runUntilRecovered()
	for _, name := range []string{"kept", "removed"} {
		var rejection error
		f.Execute(&controlv1.ExecuteRequest{Command: newCommand(name)}, func(_ *controlv1.ExecuteResponse, err error) { rejection = err })
		f.runStep()
		require.ErrorContains(t, rejection, "a name never changes its content", name)
		f.execute(newRegistration(name, "first"))
	}
}

func TestOverrideOfACopyThatOutranTheRecordsKeepsAPausedRollback(t *testing.T) {
	f := newFleet(t, true)
	f.execute(startV2)
	f.runUntilState("active")
	olderDisk := f.takeBackup()
	f.setReadyWorkerCounts(0)
	f.execute(`undo_rollout {}`)
	f.execute(`pause_rollout {}`)
	f.runFor(time.Second)
	f.replaceControlDisks(olderDisk, newRegistration("v4", "v4"))
	f.recoverFrom(f.takeBackup(), false)
	f.runUntilRecovered()
	require.Equal(t, "v1", f.GetState().GetStagingRollout().GetVersion())
	require.NotNil(t, f.GetState().GetStagingRollout().GetPaused())
}

func TestOverrideOfACopyThatOutranTheRoutersRegistryRestoresItsMembers(t *testing.T) {
	for _, isFoundedAgain := range []bool{false, true} {
		f := newFleet(t, true)
		disk := map[bool][]byte{false: f.takeBackup(), true: f.foundingSnapshot}[isFoundedAgain]
		f.sites[0].isPartitioned = true
		f.execute(`add_nodes {members {name: "added" role: "worker" site: "s0" address: "host:2" slots: 1}}`)
		f.runFor(time.Second)
		f.sites[0].isPartitioned = false // This router accepts the copy, whose registry then has the highest index.
		f.replaceControlDisks(disk, `register_node {member {name: "joined" role: "worker" site: "s0" address: "host:3" slots: 1}}`)
		f.runFor(time.Second)
		f.recoverFrom(f.takeBackup(), false)
		f.runUntilRecovered()
		require.Subset(t, f.GetState().ListSites()[0].Workers, []string{"added", "joined"}, "founded again: %t", isFoundedAgain)
	}
}

func TestOverrideKeepsTheSlotsThatAWorkerRegisteredInARevertedGroup(t *testing.T) {
	f := newFleet(t, true)
	disk := f.takeBackup()
	f.execute(newRegistration("v4", "v4"))
	f.runFor(time.Second)
	f.replaceControlDisks(disk, `register_node {member {name: "s0-w0" role: "worker" site: "s0" address: "host:1" slots: 1024}}`)
	f.recoverFrom(f.takeBackup(), false)
	f.runUntilRecovered()
	require.EqualValues(t, 1024, controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), "s0-w0").GetSlots())
}
