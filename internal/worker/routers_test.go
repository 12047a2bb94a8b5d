package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

func TestRouterOfAnEarlierReleaseGetsNoRegionalSuspectUpdate(t *testing.T) {
	runWithFixture(t, func(*Config) {}, func(t *testing.T, f *fixture) {
		permitAll := func(core.RegionName) bool { return true }
		current, earlier := f.connectRouter(), f.connectRouter()
		current.client.SendClaim(&workerv1.SlotClaim{})
		for _, subscriber := range []*testRouter{current, earlier} {
			subscriber.client.SendSuspects(&workerv1.SuspectUpdates{}, permitAll)
		}
		time.Sleep(time.Second)
		f.client.SendSuspects(&workerv1.SuspectUpdates{Updates: []*workerv1.SuspectUpdate{{RequestId: "regional", Region: "eu"}, {RequestId: "global"}}}, permitAll)
		time.Sleep(time.Second)
		require.Equal(t, []string{"regional", "global"}, listRequestIDs(current.suspects.Load()))
		require.Equal(t, []string{"global"}, listRequestIDs(earlier.suspects.Load()))
	})
}
