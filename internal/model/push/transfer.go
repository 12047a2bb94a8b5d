package push

import (
	"context"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/originv1/originv1connect"
	"github.com/gulmora/gulmora/internal/model/blockcoder"
	"github.com/gulmora/gulmora/internal/model/codec"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// coding is one way to send blocks. The zero value sends them plain.
type coding struct {
	encoder *codec.Encoder
	// base is nil if the encoder has none.
	base *controlv1.Version
}

// transfer is what the uploads of one model share.
type transfer struct {
	model   *manifest.HashedSource
	request Request
	state   *controlv1.DesiredState

	// codings holds one value, which is nil before the choice. Unlike a sync.Once, it lets
	// virtual time advance while an upload waits for another's call to an origin.
	codings chan []coding

	// firstMissing receives the blocks that the first origin to answer lacks.
	firstMissing chan *bitset.BitSet

	mutex sync.Mutex
	// claimed has the blocks that some upload has taken.
	claimed bitset.BitSet
}

func newTransfer(p *publication, state *controlv1.DesiredState) *transfer {
	t := &transfer{model: p.model, request: p.request, state: state, codings: make(chan []coding, 1), firstMissing: make(chan *bitset.BitSet, 1)}
	t.codings <- nil
	return t
}

// listCodings returns the result of the first upload's chooseCodings. The others wait for it.
func (t *transfer) listCodings(ctx context.Context, origin originv1connect.OriginServiceClient, missing *bitset.BitSet) []coding {
	codings := <-t.codings
	if codings == nil {
		codings = t.chooseCodings(ctx, origin, missing)
	}
	t.codings <- codings
	return codings
}

// chooseCodings returns the best coding, and then those that depend on less.
func (t *transfer) chooseCodings(ctx context.Context, origin originv1connect.OriginServiceClient, missing *bitset.BitSet) []coding {
	plan := blockcoder.ChoosePlan(t.model.Manifest, missing, t.model, nil)
	codings := []coding{{encoder: plan.Encoder}, {}}
	if !plan.HasTensors {
		return codings
	}
	candidates := listBaseCandidates(ctx, t.request, t.state, t.model.Manifest.Digest())
	ctx, cancel := context.WithTimeout(ctx, t.request.StallTimeout/2)
	defer cancel()
	bases := selectBases(ctx, origin, candidates)
	if len(bases) == 0 {
		return codings
	}
	readers := make([]manifest.ModelReader, len(bases))
	for index, base := range bases {
		readers[index] = base.source
	}
	plan = blockcoder.ChoosePlan(t.model.Manifest, missing, t.model, readers)
	if plan.BaseIndex < 0 {
		return codings
	}
	return append([]coding{{encoder: plan.Encoder, base: bases[plan.BaseIndex].version}}, codings...)
}

// claimBlock reports whether the caller is the first to take a block.
func (t *transfer) claimBlock(index int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isFirst := !t.claimed.Test(uint(index))
	t.claimed.Set(uint(index))
	return isFirst
}
