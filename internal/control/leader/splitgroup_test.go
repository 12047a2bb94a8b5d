package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
)

// restoreAtWallClock numbers the recovery as package consensus does.
func (f *fleet) restoreAtWallClock(backup []byte) {
	f.position.Index = uint64(f.now.Wall.UnixMicro())
	f.restoreBackup(backup)
}

func TestRecoveryWithoutTheOnlyRecordOfTheLastEpochStillExceedsIt(t *testing.T) {
	for _, loss := range []string{"the site is drained", "every record is an older copy"} {
		f := newFleet(t, true)
		backup, olderRecord, witness := f.takeBackup(), f.sites[0].holder.GetEpochRecord(), f.sites[3]
		for range 2 { // The second recovery knows nothing of the first.
			for _, version := range []string{"v2", "v3", "v2", "v3"} {
				f.execute(`start_rollout {version: "` + version + `"}`)
				f.runUntilState("active")
			}
			lastEpoch := f.getStatus().GetEpoch()
			for _, s := range f.sites {
				s.isPartitioned = s == witness && loss == "the site is drained"
				if !s.isPartitioned {
					s.restartRouter(olderRecord)
				}
			}
			f.restoreAtWallClock(backup)
			for _, s := range f.sites {
				if s.isPartitioned {
					f.execute(`drain_site {name: "s3" drained: true}`)
				} else {
					f.reportWorkerRecords(s, olderRecord)
				}
			}
			f.runUntilRecovered()
			require.Greater(t, f.getStatus().GetEpoch(), lastEpoch, loss)

			witness.isPartitioned = false
			f.execute(`drain_site {name: "s3" drained: false}`)
			f.runFor(3 * time.Second)
			require.Positive(t, f.getRemainingLease(3), loss)
		}
	}
}

func TestRecoveryExceedsTheEpochsOfARouterThatNoSurvivorKnows(t *testing.T) {
	f := newFleet(t, true)
	backup, known := f.takeBackup(), f.sites
	unknown := &site{name: "s4", holder: lease.NewHolder("s4-router", "s4", 1, nil)}
	unknown.setReadyWorkerCount(1)
	unknown.sampleReport = func() *controlv1.SiteReport { return unknown.newStaticReport(1) }
	f.sites = []*site{unknown}
	f.execute(`add_nodes {members {name: "s4-router" role: "router" site: "s4" address: "host:2"} members {name: "s4-w0" role: "worker" site: "s4" address: "host:3" slots: 10000}}`)
	for _, version := range []string{"v2", "v3", "v2"} {
		f.execute(`start_rollout {version: "` + version + `"}`)
		f.runUntilState("active")
	}
	lastEpoch := f.getStatus().GetEpoch()

	f.sites = known
	f.restoreAtWallClock(backup)
	f.runUntilRecovered()
	require.Greater(t, f.getStatus().GetEpoch(), lastEpoch)
}

func TestRecoveryWaitsForAnExcludedRouterThatStillAnswers(t *testing.T) {
	for _, command := range []string{`drain_site {name: "s3" drained: true}`, `remove_node {name: "s3-router"}`} {
		for _, isStopped := range []bool{true, false} {
			f := newFleet(t, true)
			s := f.sites[3]
			s.isPartitioned, s.hasOtherLeader = true, true
			f.restoreBackup(f.takeBackup())
			f.runStep()
			f.reportWorkerRecords(s, s.holder.GetEpochRecord())
			f.execute(command)
			f.runFor(30 * time.Second)
			require.Contains(t, f.getStatus().GetRecovery(), "routers s3-router run")

			s.isPartitioned, s.hasOtherLeader = isStopped, false
			f.runUntilRecovered()
		}
	}
}

func TestRouterThatMissedALostWaveGetsNoLeaseOnceAnotherSiteReportsIt(t *testing.T) {
	for witness, isProof := range map[string]bool{"a router": true, "most workers of a site": true, "one worker": false} {
		f := newFleet(t, true)
		olderDisk, olderRecord, stale, other := f.takeBackup(), f.sites[0].holder.GetEpochRecord(), f.sites[0], f.sites[1]
		stale.isPartitioned = true
		f.execute(startV2)
		f.runUntilState("active")
		f.sites[2].isPartitioned, f.sites[3].isPartitioned = true, true
		if lastRecord := other.holder.GetEpochRecord(); witness != "a router" {
			other.restartRouter(olderRecord)
			other.setWorkerRecords(func(index int) *controlv1.EpochRecord {
				return map[bool]*controlv1.EpochRecord{true: lastRecord, false: olderRecord}[isProof || index == 0]
			})
		}
		f.replaceControlDisks(olderDisk)
		f.runFor(2 * time.Second)
		stale.isPartitioned = false
		f.runFor(3 * time.Second)
		require.Equal(t, isProof, f.getRemainingLease(0) == 0, witness)
	}
}

func TestRouterWithAHigherEpochOfAnUnknownFleetStopsNoOtherSite(t *testing.T) {
	f := newFleet(t, true)
	f.sites[0].restartRouter(&controlv1.EpochRecord{HighestEpoch: 100})
	f.runFor(15 * time.Second)
	require.Zero(t, f.getRemainingLease(0))
	require.Positive(t, f.getRemainingLease(1))
}
