package suspect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const testFingerprint = 7

func newCrash(crashID uint64) *workerv1.SuspectUpdate {
	return &workerv1.SuspectUpdate{Kind: workerv1.SuspectUpdate_KIND_CRASHED, Fingerprint: testFingerprint, CrashId: crashID}
}

func TestCopiesInOneCrashCountOnceAndATrialExpires(t *testing.T) {
	table, now := NewTable(), time.Now()
	for range 3 {
		table.Apply(newCrash(1), now)
	}
	require.Equal(t, TrialGranted, table.Admit(testFingerprint, false, now))
	require.Equal(t, TrialPending, table.Admit(testFingerprint, false, now))
	require.Equal(t, TrialGranted, table.Admit(testFingerprint, false, now.Add(trialLifetime)))
}

func TestQuarantineReachesANewTableAndExpires(t *testing.T) {
	source, restarted, now := NewTable(), NewTable(), time.Now()
	source.Apply(newCrash(1), now)
	require.Empty(t, source.ListQuarantined(now))
	require.Zero(t, source.CountQuarantined(now))
	source.Apply(newCrash(2), now)
	now = now.Add(RecordLifetime / 2)
	for _, update := range source.ListQuarantined(now) {
		restarted.Apply(update, now)
	}
	require.Equal(t, Quarantined, restarted.Admit(testFingerprint, true, now))
	require.Equal(t, 1, restarted.CountQuarantined(now))
	require.Zero(t, restarted.CountQuarantined(now.Add(RecordLifetime)))
	require.Equal(t, Unsuspected, restarted.Admit(testFingerprint, false, now.Add(RecordLifetime/2+time.Second)))
}

func newStall(kind workerv1.SuspectUpdate_Kind, crashID uint64) *workerv1.SuspectUpdate {
	return &workerv1.SuspectUpdate{Kind: kind, Fingerprint: testFingerprint, CrashId: crashID}
}

func TestStallsQuarantineOnlyUntilAnEngineRecovers(t *testing.T) {
	table, now := NewTable(), time.Now()
	table.Apply(newStall(workerv1.SuspectUpdate_KIND_STALLED, 1), now)
	require.Equal(t, TrialPending, table.Admit(testFingerprint, false, now.Add(trialLifetime-1)))
	streaming := newStall(workerv1.SuspectUpdate_KIND_STALLED, 3)
	streaming.WasStreaming = true
	table.Apply(streaming, now)
	require.Equal(t, 1, table.CountCrashes(testFingerprint, now))
	table.Apply(newStall(workerv1.SuspectUpdate_KIND_STALLED, 2), now)
	require.Equal(t, Quarantined, table.Admit(testFingerprint, false, now))
	for index := range 2 {
		table.Apply(newStall(workerv1.SuspectUpdate_KIND_RECOVERED, uint64(index+1)), now)
		require.Equal(t, 1-index, table.CountCrashes(testFingerprint, now))
	}
}

func TestRestartOfAStalledEngineIsNoSecondCrashAndAllowsTheTrial(t *testing.T) {
	table, now := NewTable(), time.Now()
	table.Apply(newStall(workerv1.SuspectUpdate_KIND_STALLED, 1), now)
	table.Apply(newCrash(1), now)
	require.Equal(t, TrialGranted, table.Admit(testFingerprint, false, now))
	table.Apply(newCrash(1), now)
	require.Equal(t, TrialPending, table.Admit(testFingerprint, false, now))
}
