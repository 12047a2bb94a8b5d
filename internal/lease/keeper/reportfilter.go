package keeper

import (
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// minWorkerReportInterval keeps a burst of renewals small. Worker reports are
// for display and planning; the gate reads only the renewal's capacity.
const minWorkerReportInterval = 500 * time.Millisecond

// reportFilter makes steady control traffic independent of the number of workers.
type reportFilter struct {
	leaderHash      uint64 // Of the worker reports that the leader has.
	sentAt          time.Time
	permittedCommit bool
}

// recordGate lifts the rate limit when the site begins to pass the gate. The
// leader then selects workers at once, and would otherwise find none in this site.
func (f *reportFilter) recordGate(permitsCommit bool) {
	if permitsCommit && !f.permittedCommit {
		f.sentAt = time.Time{}
	}
	f.permittedCommit = permitsCommit
}

// omitKnownWorkers removes the worker reports from request, unless the leader needs them.
func (f *reportFilter) omitKnownWorkers(request *controlv1.RenewRequest, now time.Time) {
	hash := hashWorkers(request.GetReport().GetWorkers())
	isRecovering := request.GetRenewal().GetEpochRecord() != nil
	if !isRecovering && (hash == f.leaderHash || !request.GetNeedsFirstLease() && now.Sub(f.sentAt) < minWorkerReportInterval) {
		request.Report.Workers = nil
		return
	}
	request.WorkersHash, f.sentAt = hash, now
}

// hashWorkers is independent of the order of workers, and never 0.
func hashWorkers(workers []*controlv1.WorkerReport) uint64 {
	var sum uint64
	var encoded []byte
	for _, worker := range workers {
		// Sending the report returns the same error.
		encoded, _ = proto.MarshalOptions{}.MarshalAppend(encoded[:0], worker)
		sum += xxhash.Sum64(encoded)
	}
	return sum | 1
}
