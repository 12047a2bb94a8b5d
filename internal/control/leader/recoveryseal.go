package leader

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

// recoverySeal is one round in which every router had the recovery as its barrier, or was stopped. It needs
// no witness set, which the lost log may have changed, and no witness that is ready.
type recoverySeal struct {
	isComplete bool
	routers    []string
	// endsAt is when the promises of the routers that answered have ended.
	endsAt clock.Instant
	// hasStoppedRouter means that a router did not answer, whose promises count from the operator's statement.
	hasStoppedRouter bool
}

func (l *leader) listRegisteredRouters() (routers []string) {
	for _, site := range l.state.ListSites() {
		routers = append(routers, site.Routers...)
	}
	return routers
}

// findRecoveryPromise returns when the promises of router end, and whether it has the recovery's barrier in an open round.
// A binary without a witness makes no promise, but the process before it may have.
func (l *leader) findRecoveryPromise(router string) (endsAt clock.Instant, hasReplied bool) {
	reply, isOpen := l.findSealReply(router)
	if isOpen && reply.SealReport == nil {
		view := l.routers[router]
		return view.firstReceivedAt.Add(l.config.toUpperBound(witness.MaxExtension)), view.renewal.GetSeenIndex() >= l.state.GetRecoveryIndex()
	}
	return reply.getEarlierPromiseEnd(), isOpen && reply.GetBarrierIndex() >= l.state.GetRecoveryIndex()
}

// updateRecoverySeal discards the seal if a router's record has registered another router.
func (l *leader) updateRecoverySeal() {
	routers, known := l.listRegisteredRouters(), &l.recoverySeal
	isUnsealed := func(router string) bool { return !slices.Contains(known.routers, router) }
	if known.isComplete && (slices.Equal(routers, known.routers) || !slices.ContainsFunc(routers, isUnsealed)) {
		return
	}
	*known = recoverySeal{isComplete: true, routers: routers}
	for _, router := range routers {
		switch endsAt, hasReplied := l.findRecoveryPromise(router); {
		case hasReplied:
			known.endsAt = max(known.endsAt, endsAt)
		case l.state.IsRouterStopped(router):
			known.hasStoppedRouter = true
		default:
			known.isComplete = false
		}
	}
}

// getExtensionWait returns the time until every extension of the lost log has ended. It requires a complete seal.
func (l *leader) getExtensionWait(now clock.Instant) time.Duration {
	endsAt := l.recoverySeal.endsAt
	if l.recoverySeal.hasStoppedRouter || l.state.GetRecovery().GetHasRemovedRouter() {
		endsAt = max(endsAt, l.restrictionAppendedAt.Add(l.config.toUpperBound(witness.MaxExtension)))
	}
	return endsAt.Sub(now)
}

// describeUnsealedRouters returns "" once the seal is complete.
func (l *leader) describeUnsealedRouters() string {
	if l.updateRecoverySeal(); l.recoverySeal.isComplete {
		return ""
	}
	routers := slices.DeleteFunc(l.listRegisteredRouters(), func(router string) bool {
		_, hasReplied := l.findRecoveryPromise(router)
		return hasReplied || l.state.IsRouterStopped(router)
	})
	return fmt.Sprintf("waiting for routers %s to end their votes on extensions: start them, or run `gulmora node drain NAME` or `gulmora site drain SITE` for those that are stopped",
		joinFirst(routers, ", "))
}
