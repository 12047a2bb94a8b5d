package runner

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

func TestOnlyAnAuditorGetsASecondDeadline(t *testing.T) {
	nodes := make([]clusterfile.Node, 3)
	nodes[0].Name, nodes[1].Name, nodes[2].Name = "worker1", "worker2", "worker3"
	for name, swaps := range map[string]*controlv1.SwapStatus{
		"no swaps":      nil,
		"pending audit": {AwaitsAudit: true},
		"first check":   {CheckingWorker: "worker2"},
		"not a target":  {CheckingWorker: "worker4", AwaitsAudit: true},
	} {
		auditors, others := separateAuditor(&controlv1.Status{Swaps: swaps}, nodes)
		assert.Empty(t, auditors, name)
		assert.Equal(t, nodes, others, name)
	}
	auditors, others := separateAuditor(&controlv1.Status{Swaps: &controlv1.SwapStatus{CheckingWorker: "worker2", AwaitsAudit: true}}, nodes)
	assert.Equal(t, []clusterfile.Node{nodes[1]}, auditors)
	assert.Equal(t, []clusterfile.Node{nodes[0], nodes[2]}, others)
}
