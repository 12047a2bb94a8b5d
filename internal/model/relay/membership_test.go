package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/node/nodetest"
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

// The source's members have only the first workers of the site "large", so they cannot show whether another was removed.
func TestUnlistedWorkerOfALargeSiteIsServedOnlyIfRemovalsRevoke(t *testing.T) {
	nodetest.RunInMemory(t, func(t *testing.T, nodes *nodetest.Fleet) {
		fleet := &testFleet{t: t, factory: nodes, model: generateModel(t, synthetic.Options{Size: modelBytes, Seed: 1}, 0)}
		source, unlisted := fleet.addNode("source", core.RoleWorker, "small"), fleet.addNode("unlisted", core.RoleWorker, "large")
		source.storeModel(fleet.model)
		digest := fleet.model.manifest.Digest()
		sourceState := relay.DesiredState{Digests: []core.Digest{digest}, Members: []core.Member{source.member}}
		for index := range scheduler.MaxRemoteWorkerCount {
			sourceState.Members = append(sourceState.Members, core.Member{Name: core.NodeName(fmt.Sprint("listed", index)), Role: core.RoleWorker, Site: "large", Address: "127.0.0.1:1"})
		}
		source.service.SetDesiredState(sourceState)
		unlisted.service.SetDesiredState(relay.DesiredState{Digests: sourceState.Digests, Members: []core.Member{source.member, unlisted.member}})
		time.Sleep(time.Minute)
		require.Zero(t, unlisted.service.GetProgress(digest).VerifiedBytes)

		sourceState.RemovalsRevoke = true
		source.service.SetDesiredState(sourceState)
		fleet.requireModel(unlisted)
	})
}
