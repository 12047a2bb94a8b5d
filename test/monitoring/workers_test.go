package monitoring_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/labtest"
)

func TestAHalfSpeedWorkerAndAFullDiskStandOut(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Topology: labtest.NewTopology()})
	startLoad(t, lab)
	for target, spec := range map[string]fault.Spec{"site1-worker2": {Kind: fault.SlowEngine, Factor: 2}, "site2-worker1": {Kind: fault.FullDisk}} {
		nodes, err := lab.FindNodes(target)
		require.NoError(t, err)
		_, err = lab.InjectFault(spec, nodes)
		require.NoError(t, err)
	}
	controls, err := lab.FindNodes("control1")
	require.NoError(t, err)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		assert.Regexp(attempt, `site1-worker1 .* running +\d+ms/token, 100%.*\nsite1-worker2 .* running,slow .*\n(.*\n)*site2-worker1 .*disk_failed`, lab.Run(t, "node", "list"))
		assert.Regexp(attempt, `(?s)worker_disk_failed: .*site2-worker1.*worker_slow: .*site1-worker2`, lab.Run(t, "status"))
		metrics, err := cluster.ReadEndpoint(t.Context(), controls[0], "/metrics")
		require.NoError(attempt, err)
		assert.Regexp(attempt, `relative_speed\{site="site1",worker="site1-worker2"\} 0\.[0-6]`, string(metrics))
	}, labtest.Timeout, pollInterval)
}
