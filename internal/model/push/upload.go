package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/originv1"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	// maxStreamCount connections fill about 1 Gb/s at a round trip of 250 ms with
	// Linux's default socket buffers.
	maxStreamCount = 16
	// minRehashRate, in bytes per second, scales the timeout of BeginPush.
	minRehashRate = 20_000_000
)

// upload brings one origin to a complete, fsynced copy of a model.
type upload struct {
	dialer       *transport.Dialer
	origin       core.Member
	model        *model
	logIndex     uint64
	stallTimeout time.Duration
	progress     *progressCounter

	hasBegun bool
	// lastCopy is the origin's state at lastChange, when it last changed.
	lastCopy   *originv1.Copy
	lastChange time.Time
}

// run retries until the copy is complete, an error is permanent, or the origin's
// state has not changed for stallTimeout.
func (u *upload) run(ctx context.Context) error {
	u.lastChange = time.Now()
	retry := backoff.Backoff{Min: 5 * time.Millisecond, Max: 250 * time.Millisecond}
	for {
		isComplete, err := u.advanceCopy(ctx)
		switch {
		case isComplete || isPermanent(err):
			return removeErrorCode(err)
		case time.Since(u.lastChange) > u.stallTimeout:
			return fmt.Errorf("no progress for %s: %w", u.stallTimeout, u.explainStall(err))
		case err != nil:
			u.hasBegun = false // The origin may have restarted with an empty disk.
		}
		if err := retry.Wait(ctx); err != nil {
			return err
		}
	}
}

func isPermanent(err error) bool {
	permanentCodes := []connect.Code{connect.CodeResourceExhausted, connect.CodeInvalidArgument, connect.CodePermissionDenied}
	return errors.Is(err, manifest.ErrSourceChanged) || slices.Contains(permanentCodes, connect.CodeOf(err))
}

// removeErrorCode strips the RPC status code, which tells an operator nothing.
func removeErrorCode(err error) error {
	if rpcError, isRPCError := errors.AsType[*connect.Error](err); isRPCError {
		return cmp.Or(rpcError.Unwrap(), err)
	}
	return err
}

func (u *upload) explainStall(err error) error {
	if err != nil && u.lastCopy.GetError() == "" {
		return removeErrorCode(err)
	}
	return rejectionError(cmp.Or(u.lastCopy.GetError(), "the origin's rehash or fsync has not finished"))
}

// advanceCopy sends the blocks that the origin lacks.
func (u *upload) advanceCopy(ctx context.Context) (isComplete bool, err error) {
	if !u.hasBegun {
		if err := u.beginPush(ctx); err != nil {
			return false, err
		}
		u.hasBegun = true
	}
	missing, err := u.fetchState(ctx)
	if err == nil && missing.Any() {
		sendErr := u.sendBlocks(ctx, missing)
		_, err = u.fetchState(ctx)
		err = cmp.Or(sendErr, err)
	}
	return err == nil && u.lastCopy.GetComplete(), err
}

func (u *upload) beginPush(ctx context.Context) error {
	m := u.model.manifest
	ctx, cancel := context.WithTimeout(ctx, u.stallTimeout+time.Duration(m.TotalBytes()/minRehashRate)*time.Second)
	defer cancel()
	digest := m.Digest()
	request := &originv1.BeginPushRequest{Digest: digest[:], Manifest: m.Bytes(), LogIndex: u.logIndex}
	_, err := newOriginClient(u.dialer, u.origin).BeginPush(ctx, connect.NewRequest(request))
	return err
}

// fetchState updates lastCopy and returns the blocks that the origin lacks.
func (u *upload) fetchState(ctx context.Context) (missing *bitset.BitSet, err error) {
	ctx, cancel := context.WithTimeout(ctx, u.stallTimeout)
	defer cancel()
	digest := u.model.manifest.Digest()
	response, err := newOriginClient(u.dialer, u.origin).GetCopy(ctx, connect.NewRequest(&originv1.GetCopyRequest{Digest: digest[:]}))
	if err != nil {
		return nil, err
	}
	state := response.Msg.GetCopy()
	hasChanged := u.lastCopy == nil || state.GetVerifiedBytes() != u.lastCopy.GetVerifiedBytes() ||
		state.GetPendingBlockCount() != u.lastCopy.GetPendingBlockCount()
	if hasChanged && state.GetError() == "" {
		u.lastChange = time.Now()
	}
	u.lastCopy = state
	u.progress.set(state.GetVerifiedBytes())
	return bitset.From(response.Msg.GetMissingBlocks()), nil
}

// sendBlocks spreads the missing blocks over parallel streams, a chunk at a time.
func (u *upload) sendBlocks(ctx context.Context, missing *bitset.BitSet) error {
	batches := groupBlocksByChunk(u.model.manifest, missing)
	group, ctx := errgroup.WithContext(ctx)
	for range min(maxStreamCount, len(batches)) {
		group.Go(func() error {
			connection, err := u.dialer.Dial(ctx, u.origin, Protocol)
			if err != nil {
				return err
			}
			return blockSender{connection: connection, model: u.model, addProgress: u.progress.add}.sendBatches(ctx, batches)
		})
	}
	return group.Wait()
}

// groupBlocksByChunk returns a closed channel with one batch for each chunk that
// has any of blocks.
func groupBlocksByChunk(m *manifest.Manifest, blocks *bitset.BitSet) <-chan []int {
	batches := make(chan []int, m.ChunkCount())
	defer close(batches)
	for chunkIndex := range m.ChunkCount() {
		var batch []int
		chunk := m.BlocksOfChunk(chunkIndex)
		for index := chunk.Start; index < chunk.End; index++ {
			if blocks.Test(uint(index)) {
				batch = append(batch, index)
			}
		}
		if len(batch) > 0 {
			batches <- batch
		}
	}
	return batches
}
