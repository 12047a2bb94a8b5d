package control_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/health/overview"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

func TestWatchersLearnOfEverySlowWriteWhileTheStateChanges(t *testing.T) {
	const changeCount, changeInterval = 100, 100 * time.Millisecond
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		c.startRouter()
		c.rollOut("v1")
		for index := range changeCount {
			nodetest.Start(t, func(ctx context.Context) error {
				time.Sleep(time.Duration(index+1) * changeInterval)
				c.writeDelay.Store(int64(1400 * time.Millisecond))
				name := fmt.Sprint("other-", index)
				_ = c.operator.RegisterVersion(ctx, core.VersionName(name), sha256.Sum256([]byte(name)), 1) // The test may end first.
				return nil
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), changeCount*changeInterval+time.Second)
		defer cancel()
		noticedAt, longestGap := time.Now(), time.Duration(0)
		c.nodes["router"].NewControlClient().WatchControls(ctx, func(update *controlv1.WatchResponse) {
			if update.GetIsReleaseDelayed() {
				noticedAt, longestGap = time.Now(), max(longestGap, time.Since(noticedAt))
			}
		})
		c.writeDelay.Store(0)
		require.Less(t, max(longestGap, time.Since(noticedAt)), time.Second)
	})
}

func TestControlNodeWithAHungDiskIsNotReadyAndKnowsNoLeader(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		router := c.startRouter()
		c.rollOut("v1")
		c.writeDelay.Store(int64(time.Minute))
		time.Sleep(10 * time.Second)
		c.writeDelay.Store(0)
		require.ErrorContains(t, c.nodes["control-0"].CheckReadiness(), "raft.db")
		require.Zero(t, readMetric(t, c.nodes["control-0"], "gulmora_control_raft_has_leader"))
		start := time.Now()
		_, err := overview.NewReader(c.operator.Dialer(), c.controls, nil).GetOverview(t.Context())
		diagnosis, _ := errors.AsType[overview.NoLeaderError](err)
		require.Contains(t, diagnosis.Problem.GetMessage(), "raft.db")
		require.Less(t, time.Since(start), 5*time.Second)

		time.Sleep(time.Minute)
		require.NoError(t, c.nodes["control-0"].CheckReadiness())
		c.waitForAdmission(router, 1, "v1")
	})
}
