package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// A peer's request starts as a client's does, without the client API's own check.
func TestReceiverRefusesARequestOfAnotherRegion(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.scheduler.region.setRegion("us")
		f.addWorker(4, digest1)
		f.startRequest(&workerv1.Request{Region: "eu"}).requireReceived(string(CodeWrongRegion))
		f.requireNoAttempt(0)
	})
}

func TestLinkSendsNoRequestToAPeerWhoseRegionChangedAfterTheChoice(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		peer := newUpstream(core.Member{Role: core.RoleRouter}, &testWorker{fixture: f}, 0)
		for _, region := range []core.RegionName{"", "us"} {
			peer.peerRegion.setRegion(region)
			require.ErrorIs(t, peer.startRequest(&attempt{}, &workerv1.Request{Region: "eu"}), errOutsideRegion)
		}
		f.requireNoAttempt(0)
	})
}
