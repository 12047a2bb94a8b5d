package consensus

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
)

// testCluster runs Replicas in virtual time. A message takes one tick.
type testCluster struct {
	t        *testing.T
	config   Config
	now      clock.Instant
	random   *rand.Rand
	seeds    []core.Member
	disks    map[core.NodeName]*MemoryStorage
	markers  map[core.NodeName]*MemoryMarkerStore
	replicas map[core.NodeName]*Replica
	inFlight []addressedMessage
	// isDropped selects the messages to lose.
	isDropped func(recipient core.NodeName, message Message) bool
}

type addressedMessage struct {
	recipient core.NodeName
	message   Message
}

// startTestCluster bootstraps the named members and waits until all are ready.
// The first name leads.
func startTestCluster(t *testing.T, names ...core.NodeName) *testCluster {
	cluster := &testCluster{
		t:        t,
		config:   DefaultConfig(),
		random:   rand.New(rand.NewPCG(1, 1)),
		disks:    map[core.NodeName]*MemoryStorage{},
		markers:  map[core.NodeName]*MemoryMarkerStore{},
		replicas: map[core.NodeName]*Replica{},
	}
	cluster.config.SnapshotEntryCount = 8
	cluster.partition()
	for _, name := range names {
		cluster.seeds = append(cluster.seeds, core.Member{Name: name})
	}
	cluster.eraseDisks(names...)
	for _, name := range names {
		require.NoError(t, BootstrapStorage(cluster.disks[name], name, cluster.seeds, encodeInitialState(t, cluster.seeds)))
	}
	cluster.startNodes(names...)
	cluster.waitUntilReady()
	return cluster
}

func startFiveNodes(t *testing.T) *testCluster { return startTestCluster(t, "a", "b", "c", "d", "e") }

func (c *testCluster) Now() clock.Reading {
	return clock.Reading{Boot: c.now, Wall: time.Unix(1_800_000_000, int64(c.now))}
}

// startNodes boots each node's machine, which erases its marker.
func (c *testCluster) startNodes(names ...core.NodeName) {
	for _, name := range names {
		c.markers[name] = &MemoryMarkerStore{}
	}
	c.startProcesses(names...)
}

func (c *testCluster) startProcesses(names ...core.NodeName) {
	for _, name := range names {
		replica, err := NewReplica(ReplicaOptions{
			Name: name, Seeds: c.seeds, Config: c.config, Application: &listApplication{}, Storage: c.disks[name], Markers: c.markers[name],
			Clock: c, Logger: slog.New(slog.DiscardHandler), GenerateRandom: c.random.Uint64,
			Send: func(recipient core.Member, message Message) {
				c.inFlight = append(c.inFlight, addressedMessage{recipient.Name, message})
			},
		})
		require.NoError(c.t, err)
		c.replicas[name] = replica
	}
}

func (c *testCluster) killNodes(names ...core.NodeName) {
	for _, name := range names {
		delete(c.replicas, name)
	}
}

func (c *testCluster) eraseDisks(names ...core.NodeName) {
	c.killNodes(names...)
	for _, name := range names {
		c.disks[name] = &MemoryStorage{}
	}
}

// partition drops the messages between side and all other nodes. No side heals.
func (c *testCluster) partition(side ...core.NodeName) {
	c.isDropped = func(recipient core.NodeName, message Message) bool {
		return slices.Contains(side, recipient) != slices.Contains(side, message.From)
	}
}

func (c *testCluster) runTick() {
	c.now = c.now.Add(TickInterval)
	arrived := c.inFlight
	c.inFlight = nil
	for _, addressed := range arrived {
		if replica := c.replicas[addressed.recipient]; replica != nil && !c.isDropped(addressed.recipient, addressed.message) {
			require.NoError(c.t, replica.Step(addressed.message))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.replicas)) {
		require.NoError(c.t, c.replicas[name].Tick())
		require.NoError(c.t, c.replicas[name].Flush())
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for range countTicks(duration) {
		c.runTick()
	}
}

// waitUntil returns the virtual time that passed until condition held.
func (c *testCluster) waitUntil(condition func() bool) time.Duration {
	c.t.Helper()
	startedAt := c.now
	for !condition() {
		if c.now.Sub(startedAt) > time.Minute {
			for name, replica := range c.replicas {
				c.t.Logf("%s: %+v", name, replica.GetStatus())
			}
			c.t.Fatal("condition did not hold within 1m")
		}
		c.runTick()
	}
	return c.now.Sub(startedAt)
}

func (c *testCluster) findLeader() *Replica {
	var leader *Replica
	for _, replica := range c.replicas {
		if replica.leadership.IsLeader && (leader == nil || replica.leadership.Term > leader.leadership.Term) {
			leader = replica
		}
	}
	return leader
}

// waitUntilReady waits until each running node is ready and has applied the leader's log.
func (c *testCluster) waitUntilReady() {
	c.t.Helper()
	c.waitUntil(func() bool {
		leader := c.findLeader()
		for _, replica := range c.replicas {
			if leader == nil || replica.GetStatus().Reason != "" || replica.applied.Index != leader.proposedIndex {
				return false
			}
		}
		return true
	})
}

func (c *testCluster) commitValue(value string) {
	c.t.Helper()
	leader := c.findLeader()
	position, err := leader.Propose([]byte(value))
	require.NoError(c.t, err)
	c.waitUntil(func() bool { return getApplication(leader).lastEntry.Position == position })
}

func (c *testCluster) requireValues(expected ...string) {
	c.t.Helper()
	c.waitUntilReady()
	for name, replica := range c.replicas {
		require.Equal(c.t, expected, getApplication(replica).Values, "values of %s", name)
	}
}

func (c *testCluster) getStatus(name core.NodeName) Status { return c.replicas[name].GetStatus() }

func getApplication(replica *Replica) *listApplication {
	return replica.options.Application.(*listApplication)
}
