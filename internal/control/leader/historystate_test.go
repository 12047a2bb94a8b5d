package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/health"
)

// newForeignRecord returns the record of another fleet, which has a higher epoch and other content as v4.
func newForeignRecord(t *testing.T) *controlv1.EpochRecord {
	other := newFleet(t, true)
	other.execute(newRegistration("v4", "foreign content"))
	other.execute(`add_nodes {members {name: "foreign-router" role: "router" site: "s0" address: "host:2"}}`)
	for _, version := range []string{"v2", "v3", "v4"} {
		other.execute(`start_rollout {version: "` + version + `"}`)
		other.runUntilState("active")
	}
	return other.sites[0].holder.GetEpochRecord()
}

// setWorkerRecords makes the router of s report getRecord's result for each worker.
func (s *site) setWorkerRecords(getRecord func(workerIndex int) *controlv1.EpochRecord) {
	s.sampleReport = func() *controlv1.SiteReport {
		report := s.newStaticReport(workersPerSite)
		for index, worker := range report.GetWorkers() {
			worker.EpochRecord = getRecord(index)
		}
		return report
	}
}

func (f *fleet) listProblemCodes() (codes []string) {
	status, err := f.GetStatus(&controlv1.GetStatusRequest{IncludeNodes: true})
	require.NoError(f.t, err)
	for _, problem := range health.DiagnoseFleet(status, health.DefaultLimits()).GetProblems() {
		codes = append(codes, problem.GetCode())
	}
	return codes
}

func TestRecordsOfAnotherFleetNeitherStopTheGroupNorEnterARecovery(t *testing.T) {
	foreign := newForeignRecord(t)
	for name, reuseDisks := range map[string]func(*site){
		"one worker": func(s *site) {
			s.setWorkerRecords(func(index int) *controlv1.EpochRecord { return map[int]*controlv1.EpochRecord{0: foreign}[index] })
		},
		"every worker of a site": func(s *site) { s.setWorkerRecords(func(int) *controlv1.EpochRecord { return foreign }) },
		"one router":             func(s *site) { s.restartRouter(foreign) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, true)
			ownRecord := f.sites[0].holder.GetEpochRecord()
			for _, s := range f.sites {
				s.setWorkerRecords(func(int) *controlv1.EpochRecord { return ownRecord })
			}
			reuseDisks(f.sites[0])
			f.runFor(3 * time.Second)
			require.False(t, f.AcceptsOverride(false))
			require.False(t, f.AcceptsOverride(true))
			require.NoError(t, f.CheckHistory(nil))
			require.Contains(t, f.listProblemCodes(), "foreign_record")
			require.NotContains(t, f.listProblemCodes(), "control_state_lost")

			f.restoreBackup(f.takeBackup())
			if name == "one router" {
				f.reportWorkerRecords(f.sites[0], ownRecord)
			}
			f.runUntilRecovered()
			f.runFor(3 * time.Second)
			require.Equal(t, "v1", f.getStatus().GetVersion())
			require.Len(t, f.getStatus().GetVersions(), 3)
			require.Nil(t, controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), "foreign-router"))
			if name == "one router" {
				require.Zero(t, f.getRemainingLease(0))
			} else {
				require.Positive(t, f.getRemainingLease(0))
			}
			require.Positive(t, f.getRemainingLease(1))
			require.Contains(t, f.listProblemCodes(), "foreign_record")
		})
	}
}

func TestCommandsWaitForRoutersAndAreRefusedAfterALoss(t *testing.T) {
	f := newFleet(t, true)
	olderDisk := f.takeBackup()
	f.execute(`revoke_credential {name: "bob"}`)
	f.electLeader()
	require.ErrorContains(t, f.CheckHistory(nil), "waiting")
	f.runFor(1500 * time.Millisecond)
	require.NoError(t, f.CheckHistory(nil))

	f.replaceControlDisks(olderDisk)
	for range 500 {
		require.Error(t, f.CheckHistory(nil))
		f.runStep()
	}
	require.ErrorContains(t, f.CheckHistory(nil), "control_state_lost")
}

func TestKeyCommandsWaitInARecoveryForTheKeysOfEveryRouter(t *testing.T) {
	f := newFleet(t, true)
	revocation := &controlv1.Command{Operation: &controlv1.Command_RevokeKey{RevokeKey: &controlv1.RevokeKey{Name: "web"}}}
	f.sites[0].isPartitioned = true
	f.restoreBackup(f.takeBackup())
	require.ErrorContains(t, f.CheckHistory(nil), "has not collected")
	f.runFor(3 * time.Second)
	require.NoError(t, f.CheckHistory(nil))
	require.ErrorContains(t, f.CheckHistory(revocation), "s0-router")
	f.sites[0].isPartitioned = false
	f.runFor(3 * time.Second)
	require.NoError(t, f.CheckHistory(revocation))
}

func TestRestartedRouterNeverGetsALeaseFromARevertedGroup(t *testing.T) {
	for _, hasOlderDisk := range []bool{false, true} {
		for _, witness := range []string{"its workers", "another site"} {
			f := newFleet(t, true)
			s := f.sites[0]
			olderDisk, olderRecord := f.takeBackup(), s.holder.GetEpochRecord()
			f.execute(startV2)
			f.runUntilState("active")
			if workerRecord := s.holder.GetEpochRecord(); witness == "its workers" {
				s.setWorkerRecords(func(int) *controlv1.EpochRecord { return workerRecord })
				for _, other := range f.sites[1:] {
					other.isPartitioned = true
				}
			}
			reportWithWorkers, connectedAt := s.sampleReport, f.now.Boot.Add(time.Second)
			s.sampleReport = func() *controlv1.SiteReport {
				if f.now.Boot < connectedAt {
					return &controlv1.SiteReport{}
				}
				return reportWithWorkers()
			}
			s.restartRouter(map[bool]*controlv1.EpochRecord{true: olderRecord}[hasOlderDisk])
			f.replaceControlDisks(olderDisk)
			for range 800 {
				f.runStep()
				require.Zero(t, f.getRemainingLease(0), "older disk: %t, witness: %s", hasOlderDisk, witness)
			}
		}
	}
}

func TestWaitForTheFirstLeaseIsBounded(t *testing.T) {
	f := newFleet(t, true)
	s := f.sites[0]
	s.sampleReport = func() *controlv1.SiteReport { return &controlv1.SiteReport{} }
	s.restartRouter(nil)
	f.runFor(300 * time.Millisecond)
	require.Positive(t, f.getRemainingLease(0), "the other routers confirm the history")

	for _, other := range f.sites[1:] {
		other.isPartitioned = true
	}
	s.restartRouter(nil)
	f.electLeader()
	f.runFor(4500 * time.Millisecond)
	require.Positive(t, f.getRemainingLease(0))
}

func TestRunningRouterDoesNotWaitAfterAnElection(t *testing.T) {
	f := newFleet(t, true)
	s := f.sites[0]
	s.sampleReport = func() *controlv1.SiteReport { return &controlv1.SiteReport{} }
	setPartitioned(f.sites[1:], true)
	f.electLeader()
	f.runFor(2 * time.Second)
	require.Greater(t, f.getRemainingLease(0), 8500*time.Millisecond)
}

func TestRoutersThatSawAnInterruptedRecoveryMakeTheOldGroupAcceptAnOverride(t *testing.T) {
	f := newFleet(t, true)
	oldDisk, oldIndex := f.takeBackup(), f.position.Index
	f.restoreBackup(oldDisk)
	f.runFor(3 * time.Second)

	f.position.Index = oldIndex
	f.restartControl(10*time.Second, oldDisk)
	f.runFor(4 * time.Second)
	require.Zero(t, f.getRemainingLease(0))
	require.Contains(t, f.listProblemCodes(), "control_state_lost")
	require.True(t, f.AcceptsOverride(false))
	require.False(t, f.AcceptsOverride(true), "the log is intact")
	require.True(t, f.IsHistoryConfirmed())

	f.position.Index += 1000
	f.restoreBackup(f.takeBackup())
	f.runUntilRecovered()
	f.runFor(2 * time.Second)
	require.Positive(t, f.getRemainingLease(0))
}

func TestRecoveryOfARevokedAdminNeverEnds(t *testing.T) {
	f := newFleet(t, true)
	f.restoreBackup(f.takeBackup())
	f.SetLeadership(consensus.Leadership{Term: f.position.Term, Leader: "control", IsLeader: true, Requester: consensus.Requester{Name: "bob"}})
	f.ReportRevocations("s1-w0", "report", &controlv1.Access{Credentials: []*controlv1.Credential{{Name: "bob", Generation: 7}}}, func(error) {})
	f.runFor(30 * time.Second)
	require.Contains(t, f.getStatus().GetRecovery(), "revoked admin bob")
	require.True(t, f.AcceptsOverride(true))
}

func TestRestoreOfAnotherFleetsBackupNeverEnds(t *testing.T) {
	f, other := newFleet(t, true), newFleet(t, true)
	ownBackup := f.takeBackup()
	f.recoverFrom(other.takeBackup(), true)
	f.runFor(30 * time.Second)
	require.Contains(t, f.getStatus().GetRecovery(), "with this fleet's backup")
	require.False(t, f.AcceptsOverride(false))
	require.True(t, f.AcceptsOverride(true))

	f.restoreBackup(ownBackup)
	f.runUntilRecovered()
}

func TestRouterRefusesAnotherFleetThatHasRecoveredToAHigherEpoch(t *testing.T) {
	f, other := newFleet(t, true), newFleet(t, true)
	other.restoreBackup(other.takeBackup())
	other.runUntilRecovered()
	holder := f.sites[0].holder
	holder.HandleDesiredState(other.NewWatchResponse("s0", 0).GetDesiredState())
	require.ErrorContains(t, holder.GetDivergence(), "of control group")
	require.EqualValues(t, 1, holder.GetDesiredState().GetEpoch())
}

func TestRecordsWithoutAnEpochDoNotOutvoteTheFleet(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, backupVersion := range []uint32{0, core.ClusterVersion3, core.LatestClusterVersion} {
		f := newFleet(t, true)
		backup := &controlv1.Snapshot{}
		require.NoError(t, proto.Unmarshal(f.takeBackup(), backup))
		if backupVersion == core.ClusterVersion3 {
			backup.StateMachineVersion, backup.DesiredState.Lineage = backupVersion, nil
		}
		f.execute(startV2)
		f.runUntilState("active")
		f.replaceControlDisks(f.foundingSnapshot, newRegistration("v9", "v9"))
		emptyRecord := controlapi.AdvanceEpochRecord(nil, f.NewWatchResponse("s0", 0).GetDesiredState(), "s0-w0")
		for _, s := range f.sites {
			s.setWorkerRecords(func(int) *controlv1.EpochRecord { return emptyRecord })
		}
		f.runFor(3 * time.Second)
		require.Contains(t, f.listProblemCodes(), "control_state_lost")

		source, err := proto.Marshal(backup)
		require.NoError(t, err)
		if backupVersion == 0 {
			source = f.takeBackup()
		}
		f.recoverFrom(source, backupVersion != 0)
		f.runUntilRecovered()
		require.Equal(t, "v2", f.getStatus().GetVersion(), "backup of cluster version %d", backupVersion)
	}
}

// recoverFrom is restoreBackup in the running process, with an audit record that tells a restore from an override.
func (f *fleet) recoverFrom(source []byte, isRestore bool) {
	f.RecordOverrideRequest("operator", isRestore)
	require.NoError(f.t, f.RestoreSnapshot(consensus.Entry{Position: f.position, Data: source, AppendedAt: f.now.Boot}))
	f.electLeader()
	f.position.Index += 1000
	require.NoError(f.t, f.ApplyRecovery(consensus.Entry{Position: f.position, AppendedAt: f.now.Boot}))
}

func TestLateRegistryDoesNotUndoTheRemovalsAndJoinsOfARecovery(t *testing.T) {
	f := newFleet(t, true)
	backup := f.takeBackup()
	f.execute(newRegistration("v4", "v4"))
	f.runFor(time.Second)
	for _, s := range f.sites {
		s.isPartitioned = true
	}
	f.restoreBackup(backup)
	const replacement = `name: "s0-w0" role: "worker" site: "s0" address: "new:1" slots: 100 key_sha256: "00000000000000000000000000000000"`
	f.execute(`register_node {member {` + replacement + `} join: true replaced {name: "s0-w0" role: "worker" site: "s0" address: "host:1" slots: 100}}`)
	f.execute(`remove_node {name: "s0-w1"}`)
	f.execute(`remove_nodes {names: ["s0-w2", "s0-w3"]}`)
	f.electLeader()
	for _, s := range f.sites {
		s.isPartitioned = false
	}
	f.runUntilRecovered()
	require.Equal(t, []string{"s0-w0", "s0-w4"}, f.GetState().ListSites()[0].Workers)
	require.Equal(t, "new:1", controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), "s0-w0").GetAddress())
}

func TestOnlyARouterConfirmsTheHistory(t *testing.T) {
	for _, isReverted := range []bool{false, true} {
		f := newFleet(t, true)
		disk := f.takeBackup()
		f.execute(startV2)
		f.runUntilState("active")
		for _, s := range f.sites {
			s.isPartitioned = true
		}
		if !isReverted {
			disk = f.takeBackup()
		}
		f.replaceControlDisks(disk)
		f.runFor(10 * time.Second)
		require.NoError(t, f.CheckHistory(nil))
		require.False(t, f.IsHistoryConfirmed())

		f.sites[0].isPartitioned = false
		f.runFor(2 * time.Second)
		require.Equal(t, !isReverted, f.IsHistoryConfirmed())
	}
}
