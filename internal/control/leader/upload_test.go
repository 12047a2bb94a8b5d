package leader_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
)

func startUpload(f *fleet, options string) (rolloutID uint64) {
	f.execute(fmt.Sprintf(`start_rollout {version: "new" upload {digest: "%.16x" size_bytes: 1000} options {%s}}`, sha256.Sum256([]byte("new")), options))
	return f.getStatus().GetRollout().GetId()
}

func TestRenewedUploadOutlastsALeaderChangeAndCommitsOnceRegistered(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, options := range []string{"", "urgent: true withdraw_sites: true", "stage_only: true"} {
		f := newFleet(t, true)
		rolloutID := startUpload(f, options)
		for index := range 6 {
			f.runFor(10 * time.Second)
			if index == 2 {
				f.electLeader()
				f.runFor(10 * time.Second)
			}
			rollout, err := f.RenewUpload(rolloutID)
			require.NoError(t, err)
			require.Equal(t, "staging", f.getRolloutState(), options)
			require.False(t, rollout.GetStaged())
			require.Equal(t, "waiting until the origins have stored the upload", rollout.GetReason())
		}
		f.execute(newRegistration("new", "new"))
		if options == "stage_only: true" {
			f.runFor(time.Minute)
			f.execute("promote_rollout {}")
		}
		require.Less(t, f.runUntilState("active"), 3*time.Second)
	}
}

func TestSilentUploadAborts(t *testing.T) {
	for _, options := range []string{"", "stage_only: true"} {
		f := newFleet(t, true)
		rolloutID := startUpload(f, options)
		f.execute("pause_rollout {}")
		require.InDelta(t, 15, f.runUntilState("aborted").Seconds(), 1)
		rollout, err := f.RenewUpload(rolloutID)
		require.NoError(t, err)
		require.Contains(t, rollout.GetReason(), "its push has been silent for 15s")
		require.EqualValues(t, 1, f.getStatus().GetEpoch())
	}
}
