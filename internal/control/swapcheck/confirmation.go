package swapcheck

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// selectConfirmation returns the check for which workers with an idle engine wait, or nil if none waits.
// It prefers a worker that has begun to confirm the target.
func (f Fleet) selectConfirmation() *controlv1.SwapCheck {
	digest := f.Desired.GetTarget().GetDigest()
	candidates := slices.DeleteFunc(f.listHolders(digest), func(found holder) bool { return !f.canConfirm(found, digest) })
	waitingIndex := slices.IndexFunc(candidates, func(found holder) bool { return !found.engine.GetIsConfirming() && !found.Report.GetSingleResident() })
	if waitingIndex < 0 {
		return nil
	}
	selected := candidates[waitingIndex]
	for _, found := range candidates {
		if found.engine.GetIsConfirming() && proto.Equal(found.engine.GetScope(), selected.engine.GetScope()) {
			selected = found
			break
		}
	}
	return &controlv1.SwapCheck{Worker: selected.Report.GetName(), Digest: digest, IsAudit: true, IsConfirmation: true, Scope: selected.engine.GetScope()}
}

// canConfirm reports whether found is confirming the version with digest, or has an idle engine with which it can.
func (f Fleet) canConfirm(found holder, digest []byte) bool {
	isWaiting := controlapi.FindWorkerVersion(found.Report, digest).GetLoadForecast().GetUnconfirmedScope() != nil
	return (isWaiting || found.engine.GetIsConfirming()) && f.isUnconfirmed(found, digest)
}

// ListConfirmingWorkers returns the sorted names of the workers that are confirming the incoming version.
func ListConfirmingWorkers(fleet Fleet) (names []string) {
	digest := controlapi.GetIncomingVersion(fleet.Desired).GetDigest()
	for _, found := range fleet.listHolders(digest) {
		if found.engine.GetIsConfirming() && fleet.isUnconfirmed(found, digest) {
			names = append(names, found.Report.GetName())
		}
	}
	slices.Sort(names)
	return names
}
