package worker

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/diskmonitor"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// maxErrorSize bounds each error of a report, in bytes. The reports of a whole site share one lease renewal.
const maxErrorSize = 2048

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
}

func (r *reporter) publishStatus(current plan, view engineView) *workerv1.Status {
	status := r.buildStatus(current, view.residents, view.prepared)
	view.addToReport(status.Report)
	r.gate.recordChanges(status.Report)
	r.routers.publishStatus(status)
	r.metrics.setVersions(status.Report)
	r.metrics.setEngineStalled(status.EngineStalled)
	return status
}

func (r *reporter) buildStatus(current plan, residents map[core.Digest]residentState, prepared preparations) *workerv1.Status {
	report := &controlv1.WorkerReport{
		Name:            string(r.self.Config.Name),
		Binary:          controlapi.EncodeBinary(core.GetBinary()),
		Process:         r.self.Process,
		EpochRecord:     r.epochs.GetRecord(),
		SingleResident:  current.singleResident,
		RetainsPrevious: current.retainsPrevious,
		HighestEpoch:    uint64(r.epochs.getHighest()),
		StoredDigests:   r.listStoredDigests(),
		SlotCount:       int64(r.streams.slotCount),
	}
	if err := r.disk.GetFailure(); err != nil {
		report.DiskError = encodeError(err)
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
			state, isResident := residents[digest]
			version.State, problem = describeLoad(state, isResident, slices.Contains(current.resident, digest), prepared[digest])
			version.Draining, version.IsChecking = state.loaded && !controlapi.IsReady(version), state.isChecking
			_, isWrongAnswer := errors.AsType[engine.WrongAnswerError](state.failure)
			version.AwaitsRetry = state.released && state.failure != nil && !isWrongAnswer
		}
		if problem != nil {
			version.Error = encodeError(problem)
		}
		report.Versions = append(report.Versions, version)
	}
	for digest, state := range residents {
		status.EngineStalled = status.EngineStalled || state.loaded && state.stalled
		if state.loaded && !controlapi.IsReady(controlapi.FindWorkerVersion(report, digest[:])) {
			status.DrainingDigests = append(status.DrainingDigests, digest[:])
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
		if digest := version.Manifest().Digest(); version.GetStatus().Complete {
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

// describeLoad returns the state of a verified version, and what blocks it.
func describeLoad(state residentState, isResident, isPlanned bool, prepared *preparation) (_ controlv1.VersionState, problem error) {
	switch {
	case state.failure != nil:
		return controlv1.VersionState_VERSION_STATE_FAILED, state.failure
	case prepared == nil && !isResident:
		return controlv1.VersionState_VERSION_STATE_FETCHING, nil
	case prepared != nil && prepared.failure != nil && !state.loaded:
		return controlv1.VersionState_VERSION_STATE_FAILED, prepared.failure
	case !isPlanned || state.loaded && state.draining:
		return controlv1.VersionState_VERSION_STATE_VERIFIED, nil
	case !isResident:
		return controlv1.VersionState_VERSION_STATE_VERIFIED, errAwaitingDrain
	case state.loaded:
		return controlv1.VersionState_VERSION_STATE_READY, nil
	default:
		return controlv1.VersionState_VERSION_STATE_LOADING, nil
	}
}

func isFetching(version *controlv1.WorkerVersion) bool {
	return version.State == controlv1.VersionState_VERSION_STATE_FETCHING
}

// checkReadiness passes if the worker serves a version, or the fleet has none.
func checkReadiness(status *workerv1.Status, desired *controlv1.DesiredState) error {
	switch {
	case status.GetShuttingDown():
		return errShuttingDown
	case desired == nil:
		return errors.New("no router or control node has sent the desired state")
	case desired.Current != nil && !slices.ContainsFunc(status.GetReport().GetVersions(), controlapi.IsReady):
		current := controlapi.FindWorkerVersion(status.GetReport(), desired.Current.Digest)
		return fmt.Errorf("version %s is not ready: %s", desired.Current.Name, cmp.Or(current.GetError(), controlapi.FormatEnum(current.GetState())))
	}
	return nil
}

// encodeError returns the start of err's message as valid UTF-8, without which a report cannot be marshaled.
func encodeError(err error) string {
	message := strings.ToValidUTF8(err.Error(), "\uFFFD")
	if len(message) > maxErrorSize {
		return strings.ToValidUTF8(message[:maxErrorSize], "") + "..."
	}
	return message
}
