package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestStalledTransferIsAttributedToTheWorkersDisk(t *testing.T) {
	target := &controlv1.Version{Name: "v2", Digest: make([]byte, 32), SizeBytes: 100}
	problem, remedy := diagnoseWorker(&controlv1.Member{}, &controlv1.WorkerReport{DiskError: "a write has taken over 10s"}, target)
	require.Equal(t, `reports "a write has taken over 10s"`, problem)
	require.Contains(t, remedy, "disks")
}
