package lease

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// blockInterval is how soon a router asks again a voter whose promise has not ended.
const blockInterval = 100 * time.Millisecond

// blockState collects, for the leader, the voters that have blocked the silent routers of this site.
type blockState struct {
	// pending follows the response with the highest sequence.
	pending   []*pendingBlock
	sequence  uint64
	nextRound clock.Deadline
	// expiry ends the requests of a leader that has become silent too.
	expiry clock.Deadline
}

type pendingBlock struct {
	request *controlv1.HolderBlock
	// agreed is a part of request.Workers.
	agreed []string
}

func (b *pendingBlock) hasMajority() bool { return 2*len(b.agreed) > len(b.request.GetWorkers()) }

func (s *blockState) findBlock(router string, incarnation, grantIndex uint64) *pendingBlock {
	for _, block := range s.pending {
		if block.request.GetRouter() == router && block.request.GetIncarnation() == incarnation && block.request.GetGrantIndex() == grantIndex {
			return block
		}
	}
	return nil
}

// replaceRequests keeps the answers for the requests that response repeats.
func (s *blockState) replaceRequests(now clock.Reading, response *controlv1.RenewResponse) {
	if response.GetSequence() < s.sequence {
		return
	}
	var pending []*pendingBlock
	for _, request := range response.GetBlockRequests() {
		block := s.findBlock(request.GetRouter(), request.GetIncarnation(), request.GetGrantIndex())
		if block == nil {
			block = &pendingBlock{request: request}
		}
		pending = append(pending, block)
	}
	s.pending, s.sequence, s.expiry = pending, response.GetSequence(), clock.Deadline{Start: now, Duration: maxControlSilence}
}

// listVotes returns RenewRequest.BlockVotes.
func (s *blockState) listVotes() (votes []*controlv1.HolderBlock) {
	for _, block := range s.pending {
		if request := block.request; block.hasMajority() {
			votes = append(votes, &controlv1.HolderBlock{
				Router: request.GetRouter(), Incarnation: request.GetIncarnation(), GrantIndex: request.GetGrantIndex(), Workers: slices.Sorted(slices.Values(block.agreed)),
			})
		}
	}
	return votes
}

func (h *Holder) startBlockRound(now clock.Reading) (calls []VoterCall) {
	if len(h.blocks.pending) == 0 || !h.blocks.nextRound.HasPassed(now) || h.blocks.expiry.HasPassed(now) {
		return nil
	}
	h.blocks.nextRound = clock.Deadline{Start: now, Duration: blockInterval}
	for _, block := range h.blocks.pending {
		if request := block.request; !block.hasMajority() {
			calls = append(calls, h.newVoterCalls(now, request.GetWorkers(), &controlv1.CallVoterRequest{
				Router: request.GetRouter(), Incarnation: request.GetIncarnation(), GrantIndex: request.GetGrantIndex(), IsBlock: true,
			})...)
		}
	}
	return calls
}

func (h *Holder) countBlockVote(request *controlv1.CallVoterRequest, worker string) {
	block := h.blocks.findBlock(request.GetRouter(), request.GetIncarnation(), request.GetGrantIndex())
	if block == nil || block.hasMajority() || slices.Contains(block.agreed, worker) {
		return
	}
	if block.agreed = append(block.agreed, worker); block.hasMajority() {
		h.RequestRenewal()
	}
}
