package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

// hookedStorage calls beforeSave in each Save.
type hookedStorage struct {
	Storage
	beforeSave func()
}

func (s hookedStorage) Save(update Update) error {
	s.beforeSave()
	return s.Storage.Save(update)
}

func (c *testCluster) setSaveHook(name core.NodeName, beforeSave func()) {
	c.replicas[name].options.Storage = hookedStorage{c.disks[name], beforeSave}
}

func TestLeaderWithSlowDiskTransfersLeadershipToAFastOne(t *testing.T) {
	for name, test := range map[string]struct {
		slowNodes      []core.NodeName
		writeCount     int
		expectedLeader core.NodeName
	}{
		"one slow write":      {[]core.NodeName{"a"}, 1, "a"},
		"leader":              {[]core.NodeName{"a"}, 2, "b"},
		"leader and follower": {[]core.NodeName{"a", "b"}, 2, "c"},
		"every member":        {[]core.NodeName{"a", "b", "c"}, 2, "a"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, "a", "b", "c")
			for _, node := range test.slowNodes {
				cluster.setSaveHook(node, func() { cluster.now = cluster.now.Add(400 * time.Millisecond) })
			}
			for range test.writeCount {
				cluster.commitValue("x")
			}
			cluster.runFor(time.Second)
			require.Equal(t, test.expectedLeader, cluster.findLeader().options.Name)
		})
	}
}
