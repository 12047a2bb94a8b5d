package rolloutpush_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/net/memnet"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

const modelSize = 2 << 20

// startUnevenFleet makes the upload to origin1, in the worker's site, much faster than any transfer to origin2. hasSpareOrigin adds origin3 beside origin1.
func startUnevenFleet(t *testing.T, nodes *nodetest.Fleet, hasSpareOrigin bool) *fleet {
	nodes.Network.SetLink(nodetest.ClientSite, "east", memnet.Link{Latency: time.Millisecond, BytesPerSecond: modelSize / 4})
	for _, site := range []core.SiteName{nodetest.ClientSite, "east"} {
		nodes.Network.SetLink(site, "west", memnet.Link{Latency: 50 * time.Millisecond, BytesPerSecond: modelSize / 30})
	}
	members := []core.Member{
		{Name: "router", Role: core.RoleRouter, Site: "east"}, {Name: "worker", Role: core.RoleWorker, Site: "east"},
		{Name: "origin1", Role: core.RoleOrigin, Site: "east"}, {Name: "origin2", Role: core.RoleOrigin, Site: "west"},
	}
	if hasSpareOrigin {
		members = append(members, core.Member{Name: "origin3", Role: core.RoleOrigin, Site: "east"})
	}
	f := startFleet(t, nodes, members...)
	f.request = push.Request{Name: "v2", Directory: generateModel(t, synthetic.Options{Size: modelSize})}
	return f
}

// stages are the points of a push at which a fault happens. At each, the version is not registered yet.
var stages = map[string]func(*controlv1.SiteStatus) bool{
	"started": func(*controlv1.SiteStatus) bool { return true },
	"partly staged": func(site *controlv1.SiteStatus) bool {
		return site.GetStagedBytes() > modelSize/4 && site.GetStagedBytes() < modelSize
	},
	"verified": func(site *controlv1.SiteStatus) bool { return site.GetVerifiedSlots() > 0 },
}

func runAtEachStage(t *testing.T, hasSpareOrigin bool, test func(*testing.T, *fleet, runningPush)) {
	t.Parallel()
	for name, isReached := range stages {
		t.Run(name, func(t *testing.T) {
			nodetest.RunInMemory(t, func(t *testing.T, nodes *nodetest.Fleet) {
				f := startUnevenFleet(t, nodes, hasSpareOrigin)
				running := f.startPush()
				f.waitForStatus("the push is "+name, func(status *controlv1.Status) bool {
					return status.GetRollout().GetUpload() != nil && isReached(status.GetSites()[0])
				})
				test(t, f, running)
			})
		})
	}
}

func requireAbortError(t *testing.T, running runningPush) {
	t.Helper()
	require.ErrorAs(t, <-running.result, &push.AbortError{})
}

func TestLeaderChangeEndsNeitherThePushNorTheRollout(t *testing.T) {
	slowtest.SkipIfShort(t)
	runAtEachStage(t, false, func(t *testing.T, f *fleet, running runningPush) {
		before := f.waitForStatus("a leader answers", func(*controlv1.Status) bool { return true })
		f.Network.Partition(nodetest.GetHost(f.nodes[core.NodeName(before.GetLeader())]))
		f.requireCommit(running)
		require.Equal(t, before.GetRollout().GetId(), f.waitForEnd().GetRollout().GetId())
	})
}

func TestSpareOriginReplacesALostOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, name := range []core.NodeName{"origin1", "origin2"} {
		t.Run(string(name), func(t *testing.T) {
			runAtEachStage(t, true, func(_ *testing.T, f *fleet, running runningPush) {
				f.stops[name]()
				f.requireCommit(running)
			})
		})
	}
}

func TestLossOfOneOfTwoOriginsAbortsUntilItReturns(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, name := range []core.NodeName{"origin1", "origin2"} {
		t.Run(string(name), func(t *testing.T) {
			runAtEachStage(t, false, func(t *testing.T, f *fleet, running runningPush) {
				f.Network.Partition(nodetest.GetHost(f.nodes[name]))
				f.requireAbort("its push failed: .*origin " + string(name))
				requireAbortError(t, running)
				f.Network.Heal()
				f.requireCommit(f.startPush())
			})
		})
	}
}

func TestKilledPushAbortsAndItsRepetitionResumes(t *testing.T) {
	slowtest.SkipIfShort(t)
	runAtEachStage(t, false, func(t *testing.T, f *fleet, running runningPush) {
		f.Network.Partition(running.host)
		running.cancel()
		killTime := time.Now()
		stagedBytes := f.waitForStatus("a leader answers", func(*controlv1.Status) bool { return true }).GetSites()[0].GetStagedBytes()
		f.requireAbort("its push has been silent for 15s; repeat")
		require.Less(t, time.Since(killTime), 17*time.Second)
		require.Error(t, <-running.result)
		time.Sleep(time.Minute)

		repeated := f.startPush()
		status := f.waitForStatus("the worker reports the target", func(status *controlv1.Status) bool {
			return status.GetRollout().GetEnded() == nil && status.GetSites()[0].GetStagedBytes() > 0
		})
		require.GreaterOrEqual(t, status.GetSites()[0].GetStagedBytes(), stagedBytes)
		f.requireCommit(repeated)
	})
}

func TestRepetitionBeforeTheTimeoutContinuesTheRollout(t *testing.T) {
	slowtest.SkipIfShort(t)
	runAtEachStage(t, false, func(t *testing.T, f *fleet, running runningPush) {
		f.Network.Partition(running.host)
		running.cancel()
		require.Error(t, <-running.result)
		f.requireCommit(f.startPush())
		history, err := f.operator.GetHistory(t.Context())
		require.NoError(t, err)
		require.Len(t, history, 1)
	})
}

func TestInterruptedPushAbortsAtOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	runAtEachStage(t, false, func(t *testing.T, f *fleet, running runningPush) {
		running.cancel()
		requireAbortError(t, running)
		f.requireAbort("its push failed: context canceled")
	})
}

func TestAbortStopsThePush(t *testing.T) {
	slowtest.SkipIfShort(t)
	runAtEachStage(t, false, func(t *testing.T, f *fleet, running runningPush) {
		_, err := f.operator.AbortRollout(t.Context(), "wrong checkpoint")
		require.NoError(t, err)
		abortTime := time.Now()
		requireAbortError(t, running)
		require.Less(t, time.Since(abortTime), 3*time.Second)
		time.Sleep(time.Minute)
		f.requireAbort("^wrong checkpoint$")
	})
}

func TestChangedFileAbortsAndLeavesTheNameFree(t *testing.T) {
	slowtest.SkipIfShort(t)
	runAtEachStage(t, false, func(t *testing.T, f *fleet, running runningPush) {
		file, err := os.OpenFile(filepath.Join(f.request.Directory, "weights-00001.bin"), os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteAt([]byte("changed"), 0)
		require.NoError(t, err)
		// The kernel's clock for file times advances in ticks of real time.
		require.NoError(t, unix.Futimes(int(file.Fd()), make([]unix.Timeval, 2)))
		f.requireAbort(`"weights-00001.bin" was modified`)
		requireAbortError(t, running)
		f.requireCommit(f.startPush())
	})
}
