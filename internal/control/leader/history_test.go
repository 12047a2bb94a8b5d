package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// listCohortVersions returns the version that each cohort gets from the first router once it admits all of them.
func (f *fleet) listCohortVersions() (versions []core.VersionName, lowest, highest core.Epoch) {
	for cohort := range core.Cohort(core.CohortCount) {
		admission, err := f.sites[0].holder.GetLease().Admit(f.now, cohort)
		require.NoError(f.t, err)
		if cohort == 0 {
			lowest = admission.Epoch
		}
		versions, lowest, highest = append(versions, admission.Version), min(lowest, admission.Epoch), max(highest, admission.Epoch)
	}
	return versions, lowest, highest
}

func (f *fleet) endBake(isPassed bool) {
	entry := &controlv1.Entry{}
	require.NoError(f.t, prototext.Unmarshal(fmt.Appendf(nil, `action {} end_bake {rollout_id: %d passed: %t}`, f.GetState().GetBakingRollout().GetId(), isPassed), entry))
	data, err := f.GetState().EncodeEntry(entry)
	require.NoError(f.t, err)
	_, err = f.Propose(data)
	require.NoError(f.t, err)
}

// setReadyWorkerCounts holds a staging rollout back if count is 0.
func (f *fleet) setReadyWorkerCounts(count int) {
	for _, s := range f.sites {
		s.setReadyWorkerCount(count)
	}
}

type rolloutPhase struct {
	name  string
	enter func(*fleet)
	// isBaking and finalVersion describe the fleet after a recovery in this phase.
	isBaking     bool
	finalVersion string
}

func listRolloutPhases(canaryShare float64) []rolloutPhase {
	start := func(version string) func(*fleet) {
		return func(f *fleet) {
			f.execute(fmt.Sprintf(`start_rollout {version: %q options {canary_share: %v bake {seconds: 3600}}}`, version, canaryShare))
		}
	}
	return []rolloutPhase{
		{"v1 is active", func(*fleet) {}, false, "v1"},
		{"v2 bakes", start("v2"), true, "v2"},
		{"v2 is active", func(f *fleet) { f.endBake(true) }, false, "v2"},
		{"v3 bakes", start("v3"), true, "v3"},
		{"the bake has failed", func(f *fleet) { f.setReadyWorkerCounts(0); f.endBake(false) }, false, "v2"},
		{"v3 is rolled back", func(f *fleet) { f.setReadyWorkerCounts(workersPerSite) }, false, "v2"},
		{"an undo is staging", func(f *fleet) { f.setReadyWorkerCounts(0); f.execute(`undo_rollout {version: "v1"}`) }, false, "v1"},
	}
}

func TestRestoreOfAnyEarlierPhaseKeepsEachCohortsVersion(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, canaryShare := range []float64{0, 0.1} {
		phases := listRolloutPhases(canaryShare)
		for lossIndex, loss := range phases {
			for backupIndex := range lossIndex + 1 {
				t.Run(fmt.Sprintf("canary %v/%s/backup when %s", canaryShare, loss.name, phases[backupIndex].name), func(t *testing.T) {
					t.Parallel()
					checkRestore(newFleet(t, true), phases[:lossIndex+1], backupIndex)
				})
			}
		}
	}
}

// checkRestore enters each phase, and then restores the backup of the one at backupIndex.
func checkRestore(f *fleet, phases []rolloutPhase, backupIndex int) {
	f.stepInterval = 200 * time.Millisecond
	var backups [][]byte
	for _, phase := range phases {
		phase.enter(f)
		f.runFor(4 * time.Second)
		backups = append(backups, f.takeBackup())
	}
	expected, _, highestBefore := f.listCohortVersions()
	f.restoreBackup(backups[backupIndex])
	f.runUntilRecovered()
	f.runFor(2 * time.Second)

	actual, lowestAfter, _ := f.listCohortVersions()
	require.Equal(f.t, expected, actual)
	require.Greater(f.t, lowestAfter, highestBefore)
	loss := phases[len(phases)-1]
	require.Equal(f.t, loss.isBaking, f.GetState().IsBakePending())
	if loss.isBaking {
		f.endBake(true)
	}
	f.setReadyWorkerCounts(workersPerSite)
	f.runFor(4 * time.Second)
	actual, _, _ = f.listCohortVersions()
	require.Equal(f.t, []core.VersionName{core.VersionName(loss.finalVersion)}, slices.Compact(actual))
}

func TestRolledBackVersionStaysWithdrawnAfterRestoreOfAnEarlierBackup(t *testing.T) {
	for _, backupClusterVersion := range []uint32{core.ClusterVersion3, core.LatestClusterVersion} {
		f := newFleet(t, true)
		f.setClusterVersion(backupClusterVersion)
		backup := f.takeBackup()
		for _, command := range []string{startV2, `start_rollout {version: "v3"}`, `undo_rollout {}`} {
			f.execute(command)
			f.runUntilState("active")
		}
		f.restoreBackup(backup)
		f.runUntilRecovered()
		require.Equal(t, "v2", f.getStatus().GetVersion())

		var rejection error
		start := &controlv1.Command_StartRollout{StartRollout: &controlv1.StartRollout{Version: "v3"}}
		f.Execute(&controlv1.ExecuteRequest{Command: &controlv1.Command{IdempotencyKey: "retry", Operation: start}}, func(_ *controlv1.ExecuteResponse, err error) { rejection = err })
		f.runStep()
		require.ErrorContains(t, rejection, "v3 was rolled back to v2")
	}
}

func TestRestoredBackupWithoutAGroupIDNeverLooksForeign(t *testing.T) {
	f := newFleet(t, true)
	fleetGroupID, lineage := f.SummarizeHistory().GroupID, f.GetState().GetDesiredState().GetLineage()
	require.NotZero(t, fleetGroupID)
	f.setClusterVersion(core.ClusterVersion3)
	f.GetState().GetDesiredState().Lineage = nil
	backup := f.takeBackup()
	f.setClusterVersion(core.LatestClusterVersion)
	f.GetState().GetDesiredState().Lineage = lineage
	f.execute(startV2)
	f.runUntilState("active")

	f.restoreBackup(backup)
	hasProvisionalID := false
	f.runUntil(func(*controlv1.Rollout) bool {
		hasProvisionalID = hasProvisionalID || f.GetState().IsRecovering() && f.GetState().GetDesiredState().GetLineage().GetGroupId() != 0
		require.Contains(t, []uint64{0, fleetGroupID}, f.SummarizeHistory().GroupID)
		return !f.GetState().IsRecovering()
	})
	require.True(t, hasProvisionalID)
	require.Equal(t, fleetGroupID, f.SummarizeHistory().GroupID)
}

func TestLookupMarksThePeriodWhoseRolloutsARestoreLost(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, commands := range map[string][]string{
		"bake":     {`start_rollout {version: "v2" options {canary_share: 0.1 bake {seconds: 3600}}}`},
		"rollback": {startV2, `start_rollout {version: "v3"}`, `undo_rollout {}`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, true)
			backup := f.takeBackup()
			for _, command := range commands {
				f.execute(command)
				f.runFor(20 * time.Second)
			}
			f.restoreBackup(backup)
			f.runUntilRecovered()
			period := controlapi.ListAdmissionPeriods(f.GetState().ListRollouts(), core.DefaultCohort)[0]
			require.Equal(t, []controlapi.EpochVersion{{Epoch: 1, Version: "v1"}}, period.Candidates)
			require.True(t, period.EndsInRecovery)
		})
	}
}

func TestUndoEndsABakeThatARestoreResumed(t *testing.T) {
	f := newFleet(t, true)
	backup := f.takeBackup()
	f.execute(`start_rollout {version: "v2" options {canary_share: 0.1 bake {seconds: 3600}}}`)
	f.runFor(4 * time.Second)
	f.restoreBackup(backup)
	f.runUntilRecovered()
	require.EqualValues(t, 1, f.getStatus().GetRollout().GetWaveCount())
	f.execute(`undo_rollout {}`)
	f.runUntilState("active")
	require.Equal(t, "v1", f.getStatus().GetVersion())
}

func TestRestoreKeepsEachWorkersAssignment(t *testing.T) {
	f := newFleet(t, true)
	backup := f.takeBackup()
	f.execute(`start_rollout {version: "v2" options {canary_share: 0.1 bake {seconds: 3600}}}`)
	f.runFor(4 * time.Second)
	desired := f.NewWatchResponse("s0", 0).GetDesiredState()
	desired.Assignments = map[string]string{"s0-w3": "v2"}
	f.restoreBackup(backup)
	f.RecordWatch("s0-w3", &controlv1.WatchRequest{EpochRecord: controlapi.AdvanceEpochRecord(nil, desired, "s0-w3")})
	f.runUntilRecovered()
	require.Equal(t, "v2", controlapi.GetResidentVersion(f.NewWatchResponse("s0", 0).GetDesiredState(), "s0-w3").GetName())
}

// replaceControlDisks runs a group from snapshot, whose log grows past the lost one before any router reaches it.
func (f *fleet) replaceControlDisks(snapshot []byte, commands ...string) {
	f.restartControl(10*time.Second, snapshot)
	f.position.Index += 1000
	for _, command := range commands {
		f.execute(command)
	}
}

func TestRoutersRefuseAGroupThatLostTheirHistory(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, isFoundedAgain := range []bool{true, false} {
		for _, restartsRouters := range []bool{true, false} {
			f := newFleet(t, true)
			snapshot, commands := f.takeBackup(), []string{`drain_node {name: "s0-w0" drained: true}`, `start_rollout {version: "v3"}`}
			if isFoundedAgain {
				snapshot, commands = f.foundingSnapshot, []string{newRegistration("v2", "other content"), `start_rollout {version: "v2"}`}
			}
			f.execute(startV2)
			f.runUntilState("active")
			f.runFor(time.Second)
			expected, err := f.sites[0].holder.GetLease().Admit(f.now, 0)
			require.NoError(t, err)

			for _, s := range f.sites {
				if restartsRouters {
					s.restartRouter(s.holder.GetEpochRecord())
				}
			}
			f.replaceControlDisks(snapshot, commands...)
			f.runFor(20 * time.Second)
			for index := range f.sites {
				require.Zero(t, f.getRemainingLease(index))
			}
			require.Contains(t, f.getStatus().GetRollout().GetReason(), "control_state_lost")
			require.True(t, f.AcceptsOverride(true))

			f.restoreBackup(f.takeBackup())
			for _, s := range f.sites {
				f.reportWorkerRecords(s, &controlv1.EpochRecord{})
			}
			f.runUntilRecovered()
			f.runFor(2 * time.Second)
			actual, err := f.sites[0].holder.GetLease().Admit(f.now, 0)
			require.NoError(t, err)
			require.Equal(t, expected.Digest, actual.Digest)
			require.Greater(t, actual.Epoch, expected.Epoch)
			require.False(t, f.AcceptsOverride(true))
		}
	}
}

func TestRoutersRefuseACopyThatLostOnlyALaterWave(t *testing.T) {
	f := newFleet(t, true)
	f.execute(`start_rollout {version: "v2" options {canary_share: 0.1 bake {seconds: 3600}}}`)
	f.runFor(4 * time.Second)
	olderDisk := f.takeBackup()
	f.endBake(true)
	f.runUntilState("active")
	f.replaceControlDisks(olderDisk, `drain_node {name: "s0-w0" drained: true}`)
	f.runFor(11 * time.Second)
	require.Zero(t, f.getRemainingLease(0))
}

func TestRestartedNodesDetectACopyThatLostOnlyARegistryChange(t *testing.T) {
	createKey := func(name string) string {
		return fmt.Sprintf(`import_keys {keys {name: %q sha256: "%032s"}}`, name, name)
	}
	for command, isRevocation := range map[string]bool{
		`revoke_key {name: "web"}`: true, `revoke_credential {name: "bob"}`: true, createKey("batch"): false, newRegistration("v4", "v4"): false,
	} {
		f := newFleet(t, true)
		f.execute(createKey("web"))
		recordWorkerState := func(record *controlv1.EpochRecord) *controlv1.EpochRecord {
			return controlapi.AdvanceEpochRecord(record, f.NewWatchResponse("s0", 0).GetDesiredState(), "s0-w0")
		}
		olderDisk, olderRecord := f.takeBackup(), recordWorkerState(nil)
		f.execute(command)
		f.runFor(time.Second)
		workerRecord := recordWorkerState(olderRecord)
		for _, s := range f.sites {
			s.restartRouter(s.holder.GetEpochRecord())
		}
		f.replaceControlDisks(olderDisk, `drain_node {name: "s0-w0" drained: true}`)
		f.runFor(2 * time.Second)
		require.Zero(t, f.getRemainingLease(0), command)
		require.True(t, f.AcceptsOverride(true), command)

		// A worker writes its record only for a revocation.
		err := controlapi.CheckContinuity(controlapi.GetPosition(workerRecord, nil), f.NewWatchResponse("s0", 0).GetDesiredState())
		require.Equal(t, isRevocation, err != nil, command)
	}
}

func TestRouterWithAnEmptyDiskGetsNoLeaseIfItsWorkersKnowALaterEpoch(t *testing.T) {
	f := newFleet(t, true)
	olderDisk := f.takeBackup()
	f.execute(startV2)
	f.runUntilState("active")
	s := f.sites[0]
	workerRecord := s.holder.GetEpochRecord()
	s.sampleReport = func() *controlv1.SiteReport {
		report := s.newStaticReport(workersPerSite)
		for _, worker := range report.GetWorkers() {
			worker.EpochRecord = workerRecord
		}
		return report
	}
	s.restartRouter(nil)
	f.replaceControlDisks(olderDisk)
	f.runFor(3 * time.Second)
	require.Zero(t, f.getRemainingLease(0))
}

func TestSiteThatRecoveryExcludedRefusesALowerEpochUntilAnotherOverride(t *testing.T) {
	f := newFleet(t, true)
	backup := f.takeBackup()
	for _, version := range []string{"v2", "v3", "v2"} {
		f.execute(`start_rollout {version: "` + version + `"}`)
		f.runUntilState("active")
	}
	f.sites[3].isPartitioned = true
	f.restoreBackup(backup)
	for _, s := range f.sites[:3] {
		s.restartRouter(nil)
		f.reportWorkerRecords(s, &controlv1.EpochRecord{})
	}
	f.execute(`drain_site {name: "s3" drained: true}`)
	f.runUntilRecovered()
	f.execute(`drain_site {name: "s3"}`)
	f.sites[3].isPartitioned = false
	f.runFor(3 * time.Second)
	require.Zero(t, f.getRemainingLease(3))
	require.Positive(t, f.getRemainingLease(0))

	f.restoreBackup(f.takeBackup())
	f.runUntilRecovered()
	f.runFor(2 * time.Second)
	require.Positive(t, f.getRemainingLease(3))
	require.Greater(t, f.getStatus().GetEpoch(), uint64(4))
	require.Equal(t, "v1", f.getStatus().GetVersion())
}
