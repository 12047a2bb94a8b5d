package simulation

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/lease"
)

// startServingFleet returns five sites with round trips of 80 to 250 ms that serve epoch 1.
func startServingFleet(t *testing.T, seed uint64, config leader.Config) *world {
	w := newWorld(rand.New(rand.NewPCG(seed, 0)), parameters{
		controlCount: 5, siteCount: 5, coordinator: config, raft: consensus.DefaultConfig(), minRoundTrip: 80 * time.Millisecond, maxRoundTrip: 250 * time.Millisecond,
	}, nil)
	w.startFleet()
	w.runFor(5 * time.Second)
	w.operator.executeCommand(newStartCommand("v1", nil), nil)
	require.True(t, w.runUntil(time.Minute, func() bool { return w.isServedEverywhere(1) }))
	w.runFor(15 * time.Second)
	return w
}

// isServedEverywhere reports whether every running router sends first bytes at epoch.
func (w *world) isServedEverywhere(epoch core.Epoch) bool {
	return !slices.ContainsFunc(w.routers, func(member *router) bool {
		admission, _ := w.checker.checkAdmission(member, 0)
		return member.isRunning() && (admission.Epoch != epoch || admission.IsHeld)
	})
}

// startCutover returns once epoch 2 is committed.
func (w *world) startCutover(t *testing.T) {
	w.operator.executeCommand(newStartCommand("v2", nil), nil)
	require.True(t, w.runUntil(w.now+time.Minute, func() bool { return w.checker.committedEpoch == 2 }))
}

func (w *world) measureCutover(t *testing.T) time.Duration {
	committedAt := w.now
	require.True(t, w.runUntil(w.now+time.Minute, func() bool { return w.isServedEverywhere(2) }))
	return w.now - committedAt
}

func TestWitnessesAddNoRoundTripToHealthyCutover(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var means []time.Duration
	for _, limit := range []time.Duration{0, time.Hour} {
		config, seedCount, total := leader.DefaultConfig(), uint64(40), time.Duration(0)
		config.ExtensionLimit = limit
		for seed := range seedCount {
			w := startServingFleet(t, seed, config)
			require.Equal(t, limit > 0, w.findLeader().application.GetState().HasWitnesses())
			w.startCutover(t)
			total += w.measureCutover(t)
			require.Zero(t, w.statistics["witness: lease extended"])
		}
		means = append(means, total/time.Duration(seedCount))
	}
	t.Logf("mean time from the commit until every router serves: %v without witnesses, %v with them", means[0], means[1])
	require.Less(t, means[1]-means[0], 150*time.Millisecond)
}

func TestControlLossAtAnyPointOfCutoverRefusesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(40) {
		w := startServingFleet(t, seed, leader.DefaultConfig())
		w.startCutover(t)
		w.runFor(w.drawUniform(0, 700*time.Millisecond))
		for _, control := range w.controls {
			control.crashProcess()
		}
		for end := w.now + 40*time.Second; w.now < end; w.runFor(20 * time.Millisecond) {
			for _, member := range w.routers {
				if _, err := member.holder.GetLease().Admit(member.Now(), 0); !errors.Is(err, lease.ErrPaused) {
					require.NoError(t, err, "%s in seed %d", member.Name, seed)
				}
			}
		}
		// The wave stays invisible if only the control nodes knew of it.
		require.True(t, w.isServedEverywhere(w.checker.visibleEpoch), "seed %d", seed)
	}
}

func TestDeadRouterDelaysCutoverByItsSiteLease(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var durations []time.Duration
	for seed := range uint64(40) {
		w := startServingFleet(t, seed, leader.DefaultConfig())
		index := slices.IndexFunc(w.sites, func(candidate *site) bool { return len(candidate.routers) > 1 })
		if index < 0 {
			continue
		}
		w.runFor(15 * time.Second) // Its first grants name no voters.
		w.operator.executeCommand(newStartCommand("v2", nil), nil)
		require.True(t, w.runUntil(w.now+time.Minute, func() bool { return w.statistics["commit proposal"] > 1 }))
		w.sites[index].routers[seed%2].crashProcess()
		durations = append(durations, w.measureCutover(t))
	}
	slices.Sort(durations)
	t.Logf("from the commit's proposal and the crash until every router serves: median %v, maximum %v", durations[len(durations)/2], slices.Max(durations))
	require.Less(t, slices.Max(durations), leader.DefaultConfig().LeaseTTL*6/10)
}
