package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/relay"
)

func TestRemovedNodeReceivesNoVersion(t *testing.T) {
	for name, test := range map[string]struct{ isKnownToOrigin, isKnownToWorker bool }{"the origin refuses": {true, false}, "the worker does not ask": {false, true}} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
				removed, digest := fleet.addWorkers("a", 1)[0], fleet.model.manifest.Digest()
				for n, knowsRemoval := range map[*testNode]bool{origin: test.isKnownToOrigin, removed: test.isKnownToWorker} {
					state := relay.DesiredState{Digests: []core.Digest{digest}, Members: []core.Member{origin.member}}
					if !knowsRemoval {
						state.Members = append(state.Members, removed.member)
					}
					n.service.SetDesiredState(state)
				}
				time.Sleep(time.Minute)
				require.Zero(t, removed.service.GetProgress(digest).VerifiedBytes)

				fleet.startRollout()
				fleet.requireModel(removed)
			})
		})
	}
}
