package dispatch

import (
	"github.com/gulmora/gulmora/internal/bake"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

// attempt is one run of a request on one upstream. It occupies a slot there.
type attempt struct {
	id       streamlink.StreamID
	upstream *upstream
	// sample is nil unless the attempt is sampled for a bake.
	sample *bake.Attempt
	// samplesTokens is sample.NeedsTokens(). The copy saves each token a cache miss.
	samplesTokens bool
	// hasWindow means that the request had an output_window.
	hasWindow bool
	// onlyIfResumable means that the worker must refuse a stream that could not migrate.
	onlyIfResumable bool
	// isTransfer means that the request may wait in the peer's queue.
	isTransfer bool
	// isRelayed means that the peer may pass the request on to a third site.
	isRelayed bool
	// prefillByteCount is the attempt's part of upstream.prefillByteCount, until its first token.
	prefillByteCount int32
	// usedWindowSize is the output since the last extension was due. pendingExtensionCount extensions wait for the link to the ingress router.
	usedWindowSize, pendingExtensionCount int32
}

// release frees the slot of an attempt that has ended.
func (a *attempt) release() {
	a.sample.End(controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNSPECIFIED)
	a.releasePrefill()
	a.upstream.removeStream(a.id)
	*a = attempt{}
}

// releasePrefill removes the attempt from its worker's backlog, if it is part of it.
func (a *attempt) releasePrefill() {
	if a.prefillByteCount > 0 {
		a.upstream.prefillByteCount.Add(-int64(a.prefillByteCount))
		a.upstream.prefillCount.Add(-1)
		a.prefillByteCount = 0
	}
}

// cancel ends the attempt, if there is one.
func (a *attempt) cancel() {
	if a.upstream != nil {
		a.sample.Cancel()
		a.upstream.client.Cancel(a.id)
		a.release()
	}
}
