package origin

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/originv1"
	"github.com/gulmora/gulmora/internal/gen/originv1/originv1connect"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/net/memnet"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

// requireLastingCopies checks that every origin has the version, after many collections.
func (f *testFleet) requireLastingCopies(t *testing.T, digest core.Digest) {
	t.Helper()
	time.Sleep(10 * collectionInterval)
	for _, origin := range f.origins {
		require.True(t, origin.hasCopy(digest), origin.node.Config.Name)
	}
}

// publishAndRemove leaves a tombstone with a log index above 100.
func (f *testFleet) publishAndRemove(t *testing.T, request push.Request) {
	t.Helper()
	f.control.updateRegistry(func(registry *controlv1.Registry) { registry.LogIndex += 100 })
	digest := f.publishVersion(t, request)
	f.control.removeFirstVersion()
	for _, origin := range f.origins {
		origin.waitForCopy(t, digest, false)
	}
}

func TestTombstoneOfAnotherHistoryDeletesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, lineage := range map[string]*controlv1.Lineage{
		"new fleet":      {GroupId: 2, Branches: []*controlv1.Branch{{LeaderId: 2}}},
		"reverted disks": {GroupId: 1, Branches: []*controlv1.Branch{{LeaderId: 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
				founding := f.control.getState().GetRegistry()
				f.control.replaceState(f.control.getState().GetRegistry(), &controlv1.Lineage{GroupId: 1, Branches: []*controlv1.Branch{{LeaderId: 1}}})
				request := newRequest(t, "v1", synthetic.Options{})
				f.publishAndRemove(t, request)

				f.control.replaceState(founding, lineage)
				digest := f.publishVersion(t, request)
				f.requireLastingCopies(t, digest)

				require.NoError(t, f.control.RegisterVersion(t.Context(), "absent", core.Digest{1}, modelSize))
				f.origins[0].waitForReadiness(t, `version "absent"`)
			})
		})
	}
}

func TestTombstoneOfOlderStateSparesFetchedCopy(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		request := newRequest(t, "v1", synthetic.Options{})
		f.publishAndRemove(t, request)
		backup := f.control.getState().GetRegistry()
		digest := f.publishVersion(t, request)
		for _, origin := range f.origins {
			origin.stop()
			require.NoError(t, os.RemoveAll(origin.node.Config.DataDir))
			origin.restart(t)
			origin.waitForCopy(t, digest, true)
			time.Sleep(2 * collectionInterval)
		}
		f.origins[0].stop()
		f.control.replaceState(backup, nil)
		f.origins[0].restart(t)
		f.requireLastingCopies(t, digest)

		f.control.updateRegistry(func(registry *controlv1.Registry) { registry.LogIndex += 1000 })
		f.requireLastingCopies(t, digest)
	})
}

func TestRemovalBeforeRegistrationLosesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, removesName := range map[string]bool{"by name": true, "by digest": false} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
				request := newRequest(t, "v1", synthetic.Options{})
				m, err := manifest.Build(t.Context(), request.Directory, manifestOptions)
				require.NoError(t, err)
				if removesName {
					f.publishVersion(t, request)
				}
				f.control.beforeRegistration = func() {
					if removesName {
						f.control.removeFirstVersion()
					} else {
						require.NoError(t, f.client.DiscardCopies(t.Context(), m.Digest()))
					}
					time.Sleep(3 * collectionInterval)
					require.False(t, f.origins[0].hasCopy(m.Digest()) || f.origins[1].hasCopy(m.Digest()))
				}
				f.requireLastingCopies(t, f.publishVersion(t, request))
			})
		})
	}
}

func TestRemovalAfterRegistrationFailsThePush(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		f.control.afterRegistration = f.control.removeFirstVersion
		_, err := f.client.Publish(t.Context(), newRequest(t, "v1", synthetic.Options{}))
		require.ErrorContains(t, err, `version "v1" was removed during the push`)
	})
}

func TestPushIsConfirmedOnOriginsThatRemain(t *testing.T) {
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		members := f.control.getState().GetRegistry().GetMembers()
		removeOrigin := func(index int) {
			f.control.updateRegistry(func(registry *controlv1.Registry) {
				registry.Members = slices.DeleteFunc(slices.Clone(members), func(member *controlv1.Member) bool { return member.GetName() == string(f.members[index].Name) })
			})
		}
		removeOrigin(1)
		f.control.beforeRegistration = func() {
			removeOrigin(0)
			f.origins[0].stop()
		}
		require.True(t, f.origins[1].hasCopy(f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))))
	})
}

func TestRemovalDuringUploadDoesNotRepeatIt(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		request := newRequest(t, "old-name", synthetic.Options{})
		digest := f.publishVersion(t, request)
		f.nodes.Network.SetLink(nodetest.ClientSite, "east", memnet.Link{Latency: time.Millisecond, BytesPerSecond: modelSize / 5})
		request.Name = "new-name"
		var once sync.Once
		request.ReportProgress = func(progress push.Progress) {
			assert.LessOrEqual(t, progress.WireBytes, int64(2*modelSize))
			if progress.Step != push.HashStep {
				once.Do(func() {
					f.control.removeFirstVersion()
					time.Sleep(3 * collectionInterval)
				})
			}
		}
		// The first attempt lacks a block, so that it asks the origin again after the removal.
		f.origins[0].corruptFirstBlock(t, digest)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := f.client.Publish(ctx, request)
		require.NoError(t, err)
		f.requireLastingCopies(t, digest)
	})
}

func (o *testOrigin) corruptFirstBlock(t *testing.T, digest core.Digest) {
	t.Helper()
	m, directory, err := store.InspectVersion(o.node.Config.DataDir, digest)
	require.NoError(t, err)
	file, err := os.OpenFile(filepath.Join(directory, m.Files()[m.LocateBlock(0).FileIndex].Path), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteString("corrupt")
	require.NoError(t, err)
}

func TestOriginWithOlderRegistryDiscardsNothing(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		f.origins[0].waitForReadiness(t, "<nil>")
		f.nodes.Network.Partition(nodetest.GetHost(f.controlNode))
		digest := f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
		_, err := originv1connect.NewOriginServiceClient(f.client.Dialer.HTTPClient(f.members[0])).
			DiscardCopy(t.Context(), connect.NewRequest(&originv1.DiscardCopyRequest{Digest: digest[:]}))
		require.ErrorContains(t, err, "registry is older than the last push")
		f.requireLastingCopies(t, digest)
	})
}

func TestReleaserCannotDiscardCopies(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		f.client.Dialer = f.nodes.NewDialer(pki.Identity{Name: "alice", Role: core.RoleReleaser})
		digest := f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
		f.control.updateRegistry(func(registry *controlv1.Registry) { registry.Versions = nil })
		time.Sleep(time.Second)
		require.ErrorContains(t, f.client.DiscardCopies(t.Context(), digest), "needs a role in [admin]")
		f.requireLastingCopies(t, digest)
	})
}

func TestScrubsDoNotPostponeExpiryOfInterruptedPush(t *testing.T) {
	config := DefaultConfig()
	config.ScrubInterval, config.IncompletePushTimeout = 5*time.Second, 20*time.Second
	runWithFleet(t, 1, config, func(t *testing.T, f *testFleet) {
		m, err := manifest.Build(t.Context(), newRequest(t, "v1", synthetic.Options{}).Directory, manifestOptions)
		require.NoError(t, err)
		digest := m.Digest()
		_, err = originv1connect.NewOriginServiceClient(f.client.Dialer.HTTPClient(f.members[0])).
			BeginPush(t.Context(), connect.NewRequest(&originv1.BeginPushRequest{Digest: digest[:], Manifest: m.Bytes()}))
		require.NoError(t, err)
		for _, expectedCount := range []int{1, 0} {
			time.Sleep(15 * time.Second)
			reports, err := f.client.ListCopies(t.Context())
			require.NoError(t, err)
			require.Len(t, reports[0].Copies, expectedCount)
		}
	})
}

func TestOriginsReplicateVersionThatARecoveryUnregistered(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		backup := f.control.getState().GetRegistry()
		digest := f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
		backup.LogIndex = 1001
		f.control.replaceState(backup, &controlv1.Lineage{RecoveryIndex: 1000})
		for _, origin := range f.origins {
			origin.stop()
			require.NoError(t, os.RemoveAll(origin.node.Config.DataDir))
			origin.restart(t)
			time.Sleep(time.Millisecond)
			origin.waitForReadiness(t, "<nil>")
			require.True(t, origin.hasCopy(digest))
		}

		require.NoError(t, f.client.DiscardCopies(t.Context(), digest))
		require.Equal(t, []core.Digest{digest}, f.control.recordedRemovals)
		time.Sleep(10 * time.Second)
		reports, err := f.client.ListCopies(t.Context())
		require.NoError(t, err)
		for index, origin := range f.origins {
			require.Empty(t, reports[index].Copies)
			require.NoError(t, origin.node.CheckReadiness())
		}
	})
}

func TestOriginsReplicateVersionThatWasPushedAgainAfterADiscard(t *testing.T) {
	slowtest.SkipIfShort(t)
	// The third origin gets no upload, and so learns of the second push only from the registry or its peers.
	runWithFleetInSites(t, threeSites, DefaultConfig(), func(t *testing.T, f *testFleet) {
		backup, request := f.control.getState().GetRegistry(), newRequest(t, "v1", synthetic.Options{})
		publishAndRestore := func(recoveryIndex uint64) core.Digest {
			digest := f.publishVersion(t, request)
			time.Sleep(10 * time.Second)
			restored := proto.CloneOf(backup)
			restored.LogIndex = recoveryIndex + 1
			f.control.replaceState(restored, &controlv1.Lineage{RecoveryIndex: recoveryIndex})
			time.Sleep(10 * time.Second)
			return digest
		}
		require.NoError(t, f.client.DiscardCopies(t.Context(), publishAndRestore(1000)))
		digest := publishAndRestore(2000)

		for _, origin := range f.origins[:2] {
			origin.stop()
			require.NoError(t, os.RemoveAll(origin.node.Config.DataDir))
		}
		for _, origin := range f.origins[:2] {
			origin.restart(t)
		}
		for _, origin := range f.origins {
			origin.waitForCopy(t, digest, true)
		}
	})
}

func TestReplacingEachOriginKeepsAnUnregisteredVersion(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, loseRegistration := range map[string]func(*testing.T, *testFleet, *controlv1.Registry, push.Request){
		"reverted control group": func(_ *testing.T, f *testFleet, backup *controlv1.Registry, _ push.Request) {
			f.control.replaceState(backup, nil)
		},
		"failed push after a restore": func(t *testing.T, f *testFleet, backup *controlv1.Registry, request push.Request) {
			backup.LogIndex = 1001
			f.control.replaceState(backup, &controlv1.Lineage{RecoveryIndex: 1000})
			f.origins[0].stop()
			f.requireRefusal(t, request, "on 2 of 2 origins")
			f.origins[0].restart(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
				backup, request := f.control.getState().GetRegistry(), newRequest(t, "v1", synthetic.Options{})
				digest := f.publishVersion(t, request)
				loseRegistration(t, f, backup, request)
				for _, origin := range f.origins {
					origin.stop()
					require.NoError(t, os.RemoveAll(origin.node.Config.DataDir))
					origin.restart(t)
					time.Sleep(time.Millisecond)
					origin.waitForReadiness(t, "<nil>")
					require.True(t, origin.hasCopy(digest))
				}
			})
		})
	}
}

func TestEmptyOriginIsNotReadyWhileAnotherHidesItsCopies(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
		time.Sleep(10 * time.Second)
		earlier, member := f.nodes.NewNode("earlier", core.RoleOrigin, "east")
		path, handler := originv1connect.NewOriginServiceHandler(originv1connect.UnimplementedOriginServiceHandler{})
		earlier.Server.HandleHTTP(path, core.ListViewerRoles(), handler)
		stopEarlier := nodetest.Start(t, earlier.Serve)
		registry := f.control.getState().GetRegistry()
		registry.LogIndex, registry.Members = 1001, append(registry.Members, controlapi.EncodeMembers([]core.Member{member})...)
		f.control.replaceState(registry, &controlv1.Lineage{RecoveryIndex: 1000})
		for _, origin := range f.origins {
			origin.stop()
		}
		require.NoError(t, os.RemoveAll(f.origins[0].node.Config.DataDir))
		for _, origin := range f.origins {
			origin.restart(t)
		}
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, f.origins[0].node.CheckReadiness(), "origin earlier does not list")
		require.NoError(t, f.origins[1].node.CheckReadiness())

		stopEarlier()
		f.origins[0].stop()
		f.origins[0].restart(t)
		time.Sleep(time.Minute)
		require.ErrorContains(t, f.origins[0].node.CheckReadiness(), "origin earlier has not answered")
		require.NoError(t, f.origins[1].node.CheckReadiness())
		f.control.updateRegistry(func(registry *controlv1.Registry) { registry.Members = registry.Members[:len(registry.Members)-1] })
		f.origins[0].waitForReadiness(t, "<nil>")
	})
}

func TestEmptyOriginWaitsForASilentPeerUnlessTheLeaderConfirmsItsRegistry(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, status := range map[string]*controlv1.Status{
		"reverted group":     {ChangeIndex: 1, HistoryState: controlv1.HistoryState_HISTORY_STATE_LOST},
		"stale control node": {ChangeIndex: 2, HistoryState: controlv1.HistoryState_HISTORY_STATE_CONFIRMED},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
				olderRegistry := f.control.getState().GetRegistry()
				f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
				for _, origin := range f.origins {
					origin.stop()
				}
				f.control.replaceState(olderRegistry, nil)
				f.control.leaderStatus.Store(status)
				require.NoError(t, os.RemoveAll(f.origins[0].node.Config.DataDir))
				f.origins[0].restart(t)
				time.Sleep(time.Minute)
				require.ErrorContains(t, f.origins[0].node.CheckReadiness(), "origin origin2 has not answered")

				f.control.leaderStatus.Store(nil)
				f.origins[0].waitForReadiness(t, "<nil>")
			})
		})
	}
}

func TestOrphanWithoutAPositionIsReplicated(t *testing.T) {
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		backup := f.control.getState().GetRegistry()
		digest := f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
		for _, origin := range f.origins {
			origin.stop()
		}
		backup.LogIndex = 1001
		f.control.replaceState(backup, &controlv1.Lineage{RecoveryIndex: 1000})
		require.NoError(t, os.RemoveAll(f.origins[0].node.Config.DataDir))
		require.NoError(t, os.Remove(filepath.Join(f.origins[1].node.Config.DataDir, pushLogFileName)))
		for _, origin := range f.origins {
			origin.restart(t)
		}
		f.origins[0].waitForCopy(t, digest, true)
	})
}

func TestEmptyOriginWaitsForAnUnregisteredVersionThatItsPeerIsVerifying(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, scenario := range map[string]struct {
		lineage *controlv1.Lineage
		faults  faultdisk.Faults
	}{
		"fsync after a restore": {&controlv1.Lineage{RecoveryIndex: 1000}, faultdisk.Faults{SyncDelay: 2 * time.Second}},
		"rehash after a revert": {nil, faultdisk.Faults{BytesPerSecond: modelSize / 10}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
				backup, empty, holder := f.control.getState().GetRegistry(), f.origins[0], f.origins[1]
				digest := f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
				backup.LogIndex += scenario.lineage.GetRecoveryIndex()
				f.control.replaceState(backup, scenario.lineage)
				empty.stop()
				holder.stop()
				require.NoError(t, os.RemoveAll(empty.node.Config.DataDir))
				holder.disk.SetFaults(scenario.faults)
				holder.restart(t)
				time.Sleep(time.Second)
				empty.restart(t)
				time.Sleep(time.Millisecond)
				empty.waitForReadiness(t, "<nil>")
				require.True(t, empty.hasCopy(digest))
			})
		})
	}
}

func TestRestartedOriginOfARecoveredFleetWaitsForASilentPeer(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		stale, holder := f.origins[0], f.origins[1]
		f.publishVersion(t, newRequest(t, "v1", synthetic.Options{Seed: 1}))
		time.Sleep(10 * time.Second)
		backup := f.control.getState().GetRegistry()
		digest := f.publishVersion(t, newRequest(t, "v2", synthetic.Options{Seed: 2}))
		stale.stop()
		holder.stop()
		require.NoError(t, os.RemoveAll(filepath.Join(stale.node.Config.DataDir, "versions", digest.String())))
		backup.LogIndex = 1001
		f.control.replaceState(backup, &controlv1.Lineage{RecoveryIndex: 1000})
		stale.restart(t)
		time.Sleep(time.Minute)
		require.False(t, stale.hasCopy(digest))
		require.ErrorContains(t, stale.node.CheckReadiness(), "origin origin2 has not answered")
		require.ErrorContains(t, stale.node.CheckReadiness(), "`gulmora node remove origin2 --accept-outage`")

		holder.restart(t)
		stale.waitForReadiness(t, "<nil>")
		require.True(t, stale.hasCopy(digest))
	})
}

func TestRefillMarkerRemainsUntilTheRegisteredVersionsAreComplete(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		empty := f.origins[0]
		f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
		empty.stop()
		require.NoError(t, os.RemoveAll(empty.node.Config.DataDir))
		empty.disk.SetFaults(faultdisk.Faults{BytesPerSecond: modelSize / 20})
		empty.restart(t)
		markerPath := filepath.Join(empty.node.Config.DataDir, refillMarkerFileName)
		time.Sleep(10 * time.Second)
		require.FileExists(t, markerPath)

		empty.waitForReadiness(t, "<nil>")
		time.Sleep(2 * orphanPollInterval)
		require.NoFileExists(t, markerPath)
	})
}

func TestEmptyOriginCeasesToBeReadyOnceTheHistoryProvesLost(t *testing.T) {
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		for _, origin := range f.origins {
			origin.stop()
		}
		f.origins[0].restart(t)
		f.origins[0].waitForReadiness(t, "<nil>")
		f.control.leaderStatus.Store(&controlv1.Status{HistoryState: controlv1.HistoryState_HISTORY_STATE_LOST})
		f.origins[0].waitForReadiness(t, "origin origin2 has not answered")
	})
}

func TestOriginThatKeptItsDiskWaitsForASilentPeerWhileTheHistoryIsLost(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
		time.Sleep(10 * time.Second)
		for _, origin := range f.origins {
			origin.stop()
		}
		f.origins[0].restart(t)
		f.origins[0].waitForReadiness(t, "<nil>")
		f.control.leaderStatus.Store(&controlv1.Status{HistoryState: controlv1.HistoryState_HISTORY_STATE_LOST})
		f.origins[0].waitForReadiness(t, "origin origin2 has not answered")
	})
}
