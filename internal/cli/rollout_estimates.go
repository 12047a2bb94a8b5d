package cli

import (
	"context"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// estimateTimeout limits how long a missing leader delays a command for a result that is only informative.
const estimateTimeout = 2 * time.Second

// fetchEstimates returns the estimates for rollout if it is a release that has moved no client, and the leader answers.
func fetchEstimates(ctx context.Context, control *client.Client, rollout *controlv1.Rollout) []*controlv1.ReleaseEstimate {
	if rollout.GetKind() != controlv1.RolloutKind_ROLLOUT_KIND_ROLLOUT || rollout.GetEpoch() != 0 || rollout.GetEnded() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, estimateTimeout)
	defer cancel()
	status, _ := control.GetStatus(ctx, &controlv1.GetStatusRequest{IncludeEstimates: true})
	return status.GetEstimates()
}

// hasInspectedWorker reports whether a worker has found out how it loads the incoming version.
func hasInspectedWorker(status *controlv1.Status) bool {
	swaps := status.GetSwaps()
	return swaps.GetVersion() != "" && swaps.GetSwapWorkerCount()+swaps.GetRestartWorkerCount()+swaps.GetWakeWorkerCount() > 0
}

// describeEstimates returns one line for each estimate.
func describeEstimates(estimates []*controlv1.ReleaseEstimate) string {
	lines := make([]string, len(estimates))
	for index, estimate := range estimates {
		lines[index] = estimate.GetDescription()
	}
	return strings.Join(lines, "\n")
}
