package swapcheck

import (
	"bytes"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// scopeView is the part of the fleet whose engines are comparable.
type scopeView struct {
	fleet Fleet
	scope *controlv1.SwapScope
	// stored is nil if the table lacks the scope.
	stored *controlv1.ScopeRecord
	// loads are grouped by worker, and then sorted by ID.
	loads []workerLoad
	// workerCount is the number of workers with a load.
	workerCount int
}

type workerLoad struct {
	*controlv1.EngineLoad
	worker *Worker
}

func (w *Worker) getName() string { return w.Member.GetName() }

// getVersion returns the worker's state of the load's version, or nil.
func (l workerLoad) getVersion() *controlv1.WorkerVersion {
	return controlapi.FindWorkerVersion(l.worker.Report, l.GetDigest())
}

// hasEngine reports whether the load's engine still holds the version.
func (l workerLoad) hasEngine() bool { return l.getVersion().GetLoadId() == l.GetId() }

func (l workerLoad) isServing() bool { return l.hasEngine() && controlapi.IsReady(l.getVersion()) }

// isWaiting reports whether the load's engine waits for the table.
func (l workerLoad) isWaiting() bool {
	return l.hasEngine() && l.getVersion().GetState() == controlv1.VersionState_VERSION_STATE_LOADING
}

// listScopes returns at most controlapi.MaxScopeCount scopes that running workers have, first those that the
// table has. The records of more would evict each other without end.
func (f Fleet) listScopes() (scopes []*scopeView) {
	getView := func(scope *controlv1.SwapScope) *scopeView {
		index := slices.IndexFunc(scopes, func(view *scopeView) bool { return controlapi.IsSameScope(view.scope, scope) })
		if index < 0 {
			index, scopes = len(scopes), append(scopes, &scopeView{fleet: f, scope: scope, stored: controlapi.FindScopeRecord(f.Desired, scope)})
		}
		return scopes[index]
	}
	for index := range f.Workers {
		worker := &f.Workers[index]
		for _, load := range worker.Report.GetLoads() {
			view := getView(load.GetScope())
			if len(view.loads) == 0 || view.loads[len(view.loads)-1].worker != worker {
				view.workerCount++
			}
			view.loads = append(view.loads, workerLoad{load, worker})
		}
	}
	var stored, added []*scopeView
	for _, view := range scopes {
		if view.stored != nil {
			stored = append(stored, view)
		} else {
			added = append(added, view)
		}
	}
	return append(stored, added...)[:min(len(scopes), controlapi.MaxScopeCount)]
}

func (s *scopeView) listLoads(digest []byte) []workerLoad {
	return selectLoads(s.loads, func(load workerLoad) bool { return bytes.Equal(load.GetDigest(), digest) })
}

// findStoredBan returns the reason of a ban that only a worker or a verdict of cluster version 5 has, or "".
func (s *scopeView) findStoredBan() string {
	for _, verdict := range s.fleet.Desired.GetSwapVerdicts() {
		if verdict.GetResult() == controlv1.SwapVerdict_RESULT_MISMATCHED && controlapi.IsSameScope(verdict.GetScope(), s.scope) {
			return verdict.GetReason()
		}
	}
	for _, worker := range s.fleet.Workers {
		for _, ban := range worker.Report.GetLostBans() {
			if controlapi.IsSameScope(ban.GetScope(), s.scope) {
				return ban.GetReason()
			}
		}
	}
	return ""
}

// FindBan returns why running workers of the current version never swap, or "".
func FindBan(fleet Fleet) string {
	for _, scope := range fleet.listScopes() {
		if reason := scope.stored.GetBanReason(); reason != "" && len(scope.listLoads(fleet.Desired.GetCurrent().GetDigest())) > 0 {
			return reason
		}
	}
	return ""
}
