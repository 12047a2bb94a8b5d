package worker

import (
	"encoding/hex"
	"log/slog"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// gateRecorder logs when the worker's slots count toward the commit gate, so
// that a commit can be audited without trusting the control group.
type gateRecorder struct {
	logger   *slog.Logger
	previous *controlv1.WorkerReport
}

const gateRecordMessage = "gate record"

func newGateRecorder(logger *slog.Logger, incarnation core.Incarnation, config Config) *gateRecorder {
	logger = logger.With("incarnation", uint64(incarnation), "slots", config.SlotCount)
	logger.Info(gateRecordMessage, "event", "started", "log_requests", config.LogsRequests)
	return &gateRecorder{logger: logger}
}

// recordChanges must see report before any router does.
func (g *gateRecorder) recordChanges(report *controlv1.WorkerReport) {
	g.recordTransitions("unready", report, g.previous, controlapi.CountsTowardGate)
	g.recordTransitions("verified", g.previous, report, hasVerified)
	g.recordTransitions("ready", g.previous, report, controlapi.CountsTowardGate)
	switch isReference, wasReference := report.GetReference() != nil, g.previous.GetReference() != nil; {
	case isReference && !wasReference:
		g.logger.Info(gateRecordMessage, "event", "reference")
	case wasReference && !isReference:
		g.logger.Info(gateRecordMessage, "event", "returned")
	}
	g.previous = report
}

// recordTransitions logs event for each digest whose condition is false in
// the report falseIn and true in the report trueIn.
func (g *gateRecorder) recordTransitions(event string, falseIn, trueIn *controlv1.WorkerReport, condition func(*controlv1.WorkerReport, []byte) bool) {
	for _, version := range trueIn.GetVersions() {
		if condition(trueIn, version.Digest) && !condition(falseIn, version.Digest) {
			g.logger.Info(gateRecordMessage, "event", event, "digest", hex.EncodeToString(version.Digest))
		}
	}
}

func hasVerified(report *controlv1.WorkerReport, digest []byte) bool {
	return controlapi.HasCompleteCopy(controlapi.FindWorkerVersion(report, digest))
}
