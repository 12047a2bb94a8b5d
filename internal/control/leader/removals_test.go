package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// A router that receives no response keeps sending deltas, or no workers, to a leader that lacks their base.
func TestEphemeralWorkerIsAbsentOnlyFromAListThatTheLeaderHas(t *testing.T) {
	f := newFleet(t, true)
	f.execute(`register_node {join: true member {name: "spot" role: "worker" site: "s0" address: "spot:1" slots: 1 ephemeral: true key_sha256: "key"}}`)
	countAbsentWorkers := func() (absentCount int) {
		for range 15 {
			f.runFor(time.Second)
			absentCount = len(f.ListAbsentWorkers())
		}
		return absentCount
	}
	s := f.sites[0]
	s.isPartitioned = true
	f.electLeader()
	f.beforeStep = func() {
		request := s.holder.NewRequest(f.now, &controlv1.SiteReport{})
		request.WorkerDelta = &controlv1.WorkerDelta{Id: 2, BaseId: 1}
		f.Renew(request, func(*controlv1.RenewResponse, error) {})
	}
	require.Zero(t, countAbsentWorkers())

	s.isPartitioned, f.beforeStep = false, nil
	require.Equal(t, 1, countAbsentWorkers())
}
