package worker

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/diskmonitor"
)

var (
	errShuttingDown  = errors.New("the worker is shutting down")
	errAwaitingDrain = errors.New("waiting for the streams of another loaded version to end")
)

// reporter builds the worker's status and sends it to the routers.
type reporter struct {
	self      *node.Node
	versions  *store.Store
	transfers *relay.Service
	epochs    *epochFile
	disk      *diskmonitor.Monitor
	streams   *streamTable
	routers   *routerSet
	gate      *gateRecorder
	metrics   *metrics
	// eventNames is the latest result of recordEvents.
	eventNames []string
}

func (r *reporter) publishStatus(view engineView) *workerv1.Status {
	status := r.buildStatus(view)
	r.metrics.setEngines(view.machine)
	r.gate.recordChanges(status.Report)
	if !status.ShuttingDown {
		r.eventNames = recordEvents(r.self.Events, view.desired, status.Report, r.eventNames)
	}
	r.routers.publishStatus(status)
	r.metrics.setVersions(status.Report)
	r.metrics.setEngineStalled(status.EngineStalled)
	return status
}

func (r *reporter) buildStatus(view engineView) *workerv1.Status {
	current := view.plan
	report := &controlv1.WorkerReport{
		Name:            string(r.self.Config.Name),
		Binary:          controlapi.EncodeBinary(core.GetBinary()),
		Process:         r.self.Process.Load(),
		EpochRecord:     r.epochs.GetRecord(),
		SingleResident:  current.singleResident,
		RetainsPrevious: current.retainsPrevious,
		HighestEpoch:    uint64(r.epochs.getHighest()),
		StoredDigests:   r.listStoredDigests(),
		SlotCount:       int64(r.streams.slotCount),
	}
	if err := r.disk.GetFailure(); err != nil {
		report.DiskError = controlapi.EncodeError(err)
	}
	status := &workerv1.Status{
		Incarnation:    uint64(r.self.Incarnation),
		Report:         report,
		SlotCount:      uint32(r.streams.slotCount),
		ShuttingDown:   r.streams.isShuttingDown(),
		ClusterVersion: core.LatestClusterVersion,
		ReceivedBytes:  map[string]int64{},
	}
	for site, traffic := range r.transfers.GetTraffic() {
		if site != r.self.Config.Site {
			status.ReceivedBytes[string(site)] = traffic.ReceivedBytes
		}
	}
	if status.ShuttingDown {
		return status
	}
	for _, digest := range current.named {
		version, problem := r.describeStaging(digest, current.rejected[digest])
		if controlapi.HasCompleteCopy(version) {
			problem = view.describeVersion(version)
		}
		if problem != nil {
			version.Error = controlapi.EncodeError(problem)
		}
		report.Versions = append(report.Versions, version)
	}
	view.addToReport(report)
	status.EngineStalled = view.driver.hasStalledEngine()
	for _, engine := range view.machine.ListEngines() {
		if engine.AcceptsStreams() && !controlapi.IsReady(controlapi.FindWorkerVersion(report, engine.Version[:])) {
			status.DrainingDigests = append(status.DrainingDigests, engine.Version[:])
		}
	}
	slices.SortFunc(status.DrainingDigests, bytes.Compare)
	if len(status.DrainingDigests) > 0 {
		status.OpenPromptBytes, status.LongestPromptBytes = r.streams.measurePrompts()
	}
	return status
}

func (r *reporter) listStoredDigests() (digests [][]byte) {
	for _, version := range r.versions.List() {
		if digest := version.Manifest().Digest(); version.GetStatus().Durable {
			digests = append(digests, digest[:])
		}
	}
	slices.SortFunc(digests, bytes.Compare)
	return digests
}

// describeStaging returns the state of digest on disk, and what blocks it.
func (r *reporter) describeStaging(digest core.Digest, rejection error) (version *controlv1.WorkerVersion, problem error) {
	var stored store.Status
	if weights, found := r.versions.Lookup(digest); found {
		stored = weights.GetStatus()
	}
	progress := r.transfers.GetProgress(digest)
	version = &controlv1.WorkerVersion{Digest: digest[:], StagedBytes: stored.VerifiedBytes, WireBytes: progress.WireBytes}
	if stored.Complete && rejection == nil {
		version.State = controlv1.VersionState_VERSION_STATE_VERIFIED
		return version, nil
	}
	for _, chunkIndex := range progress.UnavailableChunks {
		version.UnavailableChunks = append(version.UnavailableChunks, int64(chunkIndex))
	}
	version.LossLimitedSource = string(progress.LossLimitedSource)
	version.State = controlv1.VersionState_VERSION_STATE_FETCHING
	if problem = cmp.Or(rejection, stored.Err, progress.Err); problem != nil {
		version.State = controlv1.VersionState_VERSION_STATE_FAILED
	}
	return version, problem
}

func isFetching(version *controlv1.WorkerVersion) bool {
	return version.State == controlv1.VersionState_VERSION_STATE_FETCHING
}

// checkReadiness passes if the worker serves a version or is a reference, or the fleet has no version.
func checkReadiness(status *workerv1.Status, desired *controlv1.DesiredState) error {
	switch {
	case status.GetShuttingDown():
		return errShuttingDown
	case desired == nil:
		return errors.New("no router or control node has sent the desired state")
	case status.GetReport().GetReference().GetError() != "":
		return fmt.Errorf("the reference engine has failed: %s", status.GetReport().GetReference().GetError())
	case status.GetReport().GetReference() == nil && desired.Current != nil && !slices.ContainsFunc(status.GetReport().GetVersions(), controlapi.IsReady):
		current := controlapi.FindWorkerVersion(status.GetReport(), desired.Current.Digest)
		return fmt.Errorf("version %s is not ready: %s", desired.Current.Name, cmp.Or(current.GetError(), controlapi.FormatEnum(current.GetState())))
	}
	return nil
}
