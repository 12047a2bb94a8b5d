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

func TestStallsHoldCopiesAndQuarantineOnlyAsHangsUntilAnEngineRecovers(t *testing.T) {
	table, now := NewTable(), time.Now()
	table.Apply(newStall(workerv1.SuspectUpdate_KIND_STALLED, 1), now)
	require.Equal(t, TrialPending, table.Admit(testFingerprint, false, now.Add(trialLifetime-1)))
	streaming := newStall(workerv1.SuspectUpdate_KIND_STALLED, 3)
	streaming.WasStreaming = true
	table.Apply(streaming, now)
	require.Equal(t, 1, table.GetEvidence(testFingerprint, now).CrashCount)
	for range 10 {
		table.Apply(newStall(workerv1.SuspectUpdate_KIND_STALLED, 1), now)
		table.Apply(newStall(workerv1.SuspectUpdate_KIND_STALLED, 2), now)
		now = now.Add(stallLifetime)
		require.Equal(t, TrialPending, table.Admit(testFingerprint, true, now))
	}
	table.Apply(newStall(workerv1.SuspectUpdate_KIND_HUNG, 2), now)
	require.Equal(t, TrialPending, table.Admit(testFingerprint, true, now))
	table.Apply(newStall(workerv1.SuspectUpdate_KIND_HUNG, 1), now)
	now = now.Add(time.Hour)
	require.Equal(t, Quarantined, table.Admit(testFingerprint, false, now))
	for index := range 2 {
		table.Apply(newStall(workerv1.SuspectUpdate_KIND_RECOVERED, uint64(index+1)), now)
		require.Equal(t, Evidence{CrashCount: 1 - index}, table.GetEvidence(testFingerprint, now))
	}
}

func TestStallsOfLostWorkersExpire(t *testing.T) {
	table, now := NewTable(), time.Now()
	table.Apply(newStall(workerv1.SuspectUpdate_KIND_STALLED, 1), now)
	table.Apply(newStall(workerv1.SuspectUpdate_KIND_STALLED, 2), now)
	require.Equal(t, Unsuspected, table.Admit(testFingerprint, false, now.Add(stallLifetime+1)))
}

func TestAmbiguousCrashesQuarantineNothingAndTheCauseClearsTheOtherSuspects(t *testing.T) {
	const otherFingerprint = 8
	table, now := NewTable(), time.Now()
	for _, fingerprint := range []Fingerprint{testFingerprint, otherFingerprint} {
		for crashID := range uint64(2) {
			table.Apply(&workerv1.SuspectUpdate{Kind: workerv1.SuspectUpdate_KIND_CRASHED, Fingerprint: uint64(fingerprint), CrashId: crashID + 1, IsCrashAmbiguous: true}, now)
		}
		require.Equal(t, TrialGranted, table.Admit(fingerprint, false, now))
	}
	table.Apply(newCrash(3), now)
	require.Equal(t, Quarantined, table.Admit(testFingerprint, true, now))
	require.Equal(t, Unsuspected, table.Admit(otherFingerprint, false, now))
}

func TestTableThatMissedTheEndOfAQuarantineCannotRestoreIt(t *testing.T) {
	now := time.Now()
	for name, endQuarantine := range map[string]func(*Table){
		"operator": func(table *Table) { table.Clear(testFingerprint) },
		"answer":   func(table *Table) { table.Apply(newStall(workerv1.SuspectUpdate_KIND_CLEARED, 0), now) },
		"recovery": func(table *Table) { table.Apply(newStall(workerv1.SuspectUpdate_KIND_RECOVERED, 1), now) },
	} {
		current, staleSender, staleReceiver := NewTable(), NewTable(), NewTable()
		for _, table := range []*Table{current, staleSender, staleReceiver} {
			table.Apply(newCrash(1), now)
			table.Apply(newCrash(2), now)
		}
		endQuarantine(current)
		for _, update := range staleSender.ListQuarantined(now) {
			staleSender.Apply(current.Apply(update, now), now)
		}
		for _, update := range current.ListRetractions() {
			staleReceiver.Apply(update, now)
		}
		for _, table := range []*Table{current, staleSender, staleReceiver} {
			require.Zero(t, table.CountQuarantined(now), name)
		}
	}
}

func TestConcurrentClaimsStartOneTrialWhichLastsWhileItIsRenewed(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	tables, progress := []*Table{NewTable(), NewTable(), NewTable()}, Progress{Now: time.Now()}
	var inTransit []*workerv1.SuspectUpdate
	publish := func(update *workerv1.SuspectUpdate) time.Duration {
		inTransit = append(inTransit, update)
		return roundTrip
	}
	var trials []*Trial
	for _, table := range tables {
		trial := new(NewTrial(table, publish, &workerv1.Request{}))
		table.Apply(&workerv1.SuspectUpdate{Kind: workerv1.SuspectUpdate_KIND_CRASHED, Fingerprint: uint64(trial.GetFingerprint(progress.Digest)), CrashId: 1}, progress.Now)
		require.Equal(t, TrialPending, trial.Admit(progress))
		trials = append(trials, trial)
	}
	started := map[*Trial]bool{}
	for range 3 * trialLifetime / roundTrip {
		for _, update := range inTransit {
			for _, table := range tables {
				table.Apply(update, progress.Now)
			}
		}
		inTransit, progress.Now = nil, progress.Now.Add(roundTrip)
		for _, trial := range trials {
			if started[trial] {
				trial.Renew(progress)
			} else if trial.Admit(progress) == TrialGranted {
				started[trial] = true
			}
		}
		require.Len(t, started, 1)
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

func TestAnswerExcusesStallsButOnlyOneHang(t *testing.T) {
	table, now := NewTable(), time.Now()
	table.RecordSuccess(testFingerprint)
	for crashID := range uint64(3) {
		table.Apply(newStall(workerv1.SuspectUpdate_KIND_STALLED, crashID+10), now)
	}
	for index := range 3 {
		table.Apply(newStall(workerv1.SuspectUpdate_KIND_HUNG, uint64(index+1)), now)
		table.Apply(newStall(workerv1.SuspectUpdate_KIND_HUNG, uint64(index+1)), now)
		require.Equal(t, Evidence{CrashCount: index}, table.GetEvidence(testFingerprint, now))
	}
	table.Apply(newStall(workerv1.SuspectUpdate_KIND_TRIAL_STARTED, 0), now)
	table.Apply(newStall(workerv1.SuspectUpdate_KIND_HUNG, 3), now)
	require.Zero(t, table.CountQuarantined(now), "these engines hung before the trial")
	table.Apply(newStall(workerv1.SuspectUpdate_KIND_HUNG, 4), now)
	require.Equal(t, 1, table.CountQuarantined(now))
}
