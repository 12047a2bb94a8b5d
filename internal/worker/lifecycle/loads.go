package lifecycle

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// retainedStartCount starts of a version show whether a machine repeats its own fingerprint.
const retainedStartCount = 2

// loadLog is the content of controlv1.WorkerReport.loads.
type loadLog struct {
	// loads is sorted by ID. Its elements are immutable.
	loads  []*controlv1.EngineLoad
	lastID uint64
}

// addLoad records result, unless the control group could learn nothing from it. It returns the record, or nil.
func (l *loadLog) addLoad(now time.Time, engine *Engine, kind controlv1.LoadKind, result Result) *controlv1.EngineLoad {
	hasFailed := result.Err != nil && result.Fault == FaultEngine
	if engine.Scope == nil || result.Fingerprint == nil && (!hasFailed || kind == controlv1.LoadKind_LOAD_KIND_START) {
		return nil
	}
	// The time keeps the IDs apart from those of the worker's earlier processes.
	l.lastID = max(l.lastID+1, uint64(max(now.UnixNano(), 0)))
	load := &controlv1.EngineLoad{
		Id: l.lastID, Digest: bytes.Clone(engine.Version[:]), Scope: engine.Scope, Kind: kind, Fingerprint: result.Fingerprint, RandomSwap: result.RandomSwap,
	}
	if result.Fingerprint == nil {
		load.Error = controlapi.EncodeError(result.Err)
	}
	if result.Duration > 0 {
		load.Duration = durationpb.New(result.Duration.Round(time.Millisecond))
	}
	retainedCount := 1
	if kind == controlv1.LoadKind_LOAD_KIND_START {
		retainedCount = retainedStartCount
	}
	l.loads = append(l.loads, load)
	for index, earlier := range slices.Backward(l.loads) {
		if earlier.GetKind() == kind && bytes.Equal(earlier.GetDigest(), load.GetDigest()) {
			if retainedCount--; retainedCount < 0 {
				l.loads = slices.Delete(l.loads, index, index+1)
				break
			}
		}
	}
	return load
}

func (l *loadLog) retainVersions(versions map[core.Digest]Version) {
	l.loads = slices.DeleteFunc(l.loads, func(load *controlv1.EngineLoad) bool {
		_, isRetained := versions[core.Digest(load.GetDigest())]
		return !isRetained
	})
}

func (l *loadLog) hasReferenceLoad(scope *controlv1.SwapScope, digest core.Digest) bool {
	return slices.ContainsFunc(l.loads, func(load *controlv1.EngineLoad) bool {
		return load.GetKind() == controlv1.LoadKind_LOAD_KIND_REFERENCE && bytes.Equal(load.GetDigest(), digest[:]) && controlapi.IsSameScope(load.GetScope(), scope)
	})
}
