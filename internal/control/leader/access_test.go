package leader_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestRestoreOfAnOldBackupWithoutOneControlNodeKeepsRevocations(t *testing.T) {
	for _, backupVersion := range []uint32{core.ClusterVersion2, core.ClusterVersion3} {
		f := newFleet(t, true)
		f.execute(`add_nodes {members {name: "missing" role: "control" site: "s1" address: "host:2"}}`)
		f.setClusterVersion(backupVersion)
		f.restoreBackup(f.takeBackup())
		f.runUntilRecovered()

		f.ReportRevocations("s1-w0", "report", &controlv1.Access{Credentials: []*controlv1.Credential{{Name: "bob", Generation: 7}}}, func(err error) { require.NoError(t, err) })
		f.runStep()
		require.EqualValues(t, 7, controlapi.FindCredential(f.GetState().GetAccess(), "bob").GetGeneration())
		f.execute(`revoke_credential {name: "bob"}`)
	}
}

func TestRouterCountsAsReportedOnlyOnceItsKeysAreLogged(t *testing.T) {
	f := newFleet(t, true)
	f.sites[0].isPartitioned = true
	f.restoreBackup(f.takeBackup())
	f.runFor(time.Second)
	newRequest := func(sequence uint64) *controlv1.RenewRequest {
		return &controlv1.RenewRequest{
			Renewal: &controlv1.Renewal{
				Router: "s0-router", Incarnation: 1, Sequence: sequence, SeenIndex: f.position.Index,
				EpochRecord: &controlv1.EpochRecord{}, ClusterVersion: core.LatestClusterVersion,
			},
			Access: &controlv1.Access{ApiKeys: &controlv1.ApiKeySet{Keys: []*controlv1.ApiKey{{Name: "web", Sha256: make([]byte, sha256.Size)}}}},
		}
	}
	f.Renew(newRequest(1000), func(*controlv1.RenewResponse, error) {})
	f.Advance(f)
	f.uncommitted = f.uncommitted[:1] // The next leader has the renewal, but not the entry with the keys.
	f.electLeader()
	require.Equal(t, []string{"s0-router"}, f.GetState().ListUnreportedRouters())

	for sequence := range uint64(2) {
		f.Renew(newRequest(1001+sequence), func(*controlv1.RenewResponse, error) {})
		f.runFor(time.Second)
	}
	require.Empty(t, f.GetState().ListUnreportedRouters())
	require.Len(t, f.GetState().GetAccess().GetApiKeys().GetKeys(), 1)
}

func TestGroupThatWasFoundedAgainTakesRevocationsFromRoutersButNotWorkers(t *testing.T) {
	f := newFleet(t, true)
	for node, expected := range map[string]uint64{"s0-router": 7, "s0-w0": 0, "control": 0, "unregistered": 0} {
		admin := "revoked-by-" + node
		f.ReportRevocations(node, node, &controlv1.Access{Credentials: []*controlv1.Credential{{Name: admin, Generation: 7}}}, func(err error) { require.NoError(t, err) })
		f.runStep()
		require.Equal(t, expected, controlapi.FindCredential(f.GetState().GetAccess(), admin).GetGeneration(), node)
	}
}

func TestRevocationCoversACertificateFromAnEarlierLog(t *testing.T) {
	old := newFleet(t, true)
	old.restoreAtWallClock(old.takeBackup())
	old.runUntilRecovered()
	old.execute(`revoke_credential {name: "bob"}`)
	bob := consensus.Requester{Name: "bob", CredentialGeneration: controlapi.FindCredential(old.GetState().GetAccess(), "bob").GetGeneration()}

	f := newFleet(t, true)
	f.now.Wall = old.now.Wall.Add(time.Minute)
	require.False(t, f.IsRevoked(bob))
	f.execute(`revoke_credential {name: "bob"}`)
	require.True(t, f.IsRevoked(bob))
}

func TestOnlyARevocationFromAnotherLogStopsTheRecoveryOfThatAdmin(t *testing.T) {
	for _, isFromAnotherLog := range []bool{true, false} {
		f := newFleet(t, true)
		f.restoreAtWallClock(f.takeBackup())
		f.SetLeadership(consensus.Leadership{Term: f.position.Term, Leader: "control", IsLeader: true, Requester: consensus.Requester{Name: "bob"}})
		f.runFor(time.Second)
		if isFromAnotherLog {
			revoked := &controlv1.Credential{Name: "bob", Generation: uint64(f.now.Wall.UnixMicro())}
			f.ReportRevocations("s1-w0", "report", &controlv1.Access{Credentials: []*controlv1.Credential{revoked}}, func(error) {})
		} else {
			f.execute(`revoke_credential {name: "bob"}`)
		}
		f.runFor(15 * time.Second)
		require.Equal(t, isFromAnotherLog, f.GetState().IsRecovering())
	}
}
