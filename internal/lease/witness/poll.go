package witness

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// Poll collects the answers with which a restarted witness catches up from its peers.
type Poll struct {
	sentAt    clock.Reading
	answered  map[core.NodeName]bool
	allowance time.Duration
}

// NewPoll returns nil if the witness is ready, or if a round that counted an earlier process can still be open.
// Any other such round is complete, so the rest of its majority has the barrier, and the poll reaches one of them.
func (w *Witness) NewPoll(now clock.Reading) *Poll {
	if w.isReady || now.Boot < w.getAssumedPromise() {
		return nil
	}
	return &Poll{sentAt: now, answered: map[core.NodeName]bool{}}
}

// HasExpired reports whether the poll's answers are no longer awaited.
func (p *Poll) HasExpired(now clock.Reading) bool {
	return clock.Deadline{Start: p.sentAt, Duration: MaxExtension}.HasPassed(now)
}

// AnswerPoll returns nil unless the witness is ready.
func (w *Witness) AnswerPoll(now clock.Reading) *controlv1.PollAnswer {
	if !w.isReady {
		return nil
	}
	return &controlv1.PollAnswer{Barrier: controlapi.GetBarrierPosition(w.state), BarrierIndex: w.barrierIndex, Allowance: durationpb.New(w.getAllowance(now))}
}

// HandlePollAnswer ignores an answer with a barrier that the witness's state lacks, because
// that barrier may have changed the sets. The caller fetches the newer state, and polls again.
func (w *Witness) HandlePollAnswer(now clock.Reading, poll *Poll, peer core.NodeName, answer *controlv1.PollAnswer) {
	if w.isReady || !controlapi.IsAncestor(answer.GetBarrier(), w.state) {
		return
	}
	w.RaiseBarrier(answer.GetBarrierIndex())
	poll.answered[peer], poll.allowance = true, max(poll.allowance, answer.GetAllowance().AsDuration())
	if intersectsQuorums(w.state.GetFencing(), poll.answered) {
		w.isReady = true
		w.allowance.Extend(now, clock.Deadline{Start: poll.sentAt, Duration: poll.allowance})
	}
}
