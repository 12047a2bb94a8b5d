package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/originv1"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	// maxStreamCount connections fill about 1 Gb/s at a round trip of 250 ms with
	// Linux's default socket buffers.
	maxStreamCount = 16
	// minRehashRate, in bytes per second, scales the timeout of BeginPush.
	minRehashRate = 20_000_000
	// maxBatchBytes divides large chunks among the streams.
	maxBatchBytes     = 16 << 20
	statePollInterval = 100 * time.Millisecond
	// exchangeWindow is the time over which the exchange between origins is measured.
	exchangeWindow = 500 * time.Millisecond
)

var errStreamsStalled = errors.New("the origin accepts no blocks")

// upload brings one origin to a complete, fsynced copy of a model.
//
// Its first pass sends only blocks that no other upload has taken, and the origins
// exchange them. It sends the rest only if that exchange is slower than the first pass was.
type upload struct {
	*transfer
	client Client
	origin core.Member
	// position is where in the control group's history the push begins. Earlier tombstones do not delete its copy.
	position *controlv1.HistoryPosition
	// isRehashed means that an earlier upload of this push has completed the origin's copy.
	isRehashed bool

	acceptsCoding bool
	// rejectionCount selects the coding: a rejection may be caused by a wrong base.
	rejectionCount int
	coding         coding
	wireBytes      atomic.Int64
	// directRate is the raw bytes per second of the first pass, and 0 before its end.
	directRate float64

	hasBegun bool
	// isCopyLost means that the origin has dropped the copy, possibly for a tombstone after position.
	isCopyLost bool
	// lastCopy is the origin's latest state, and lastChange when that last showed progress.
	lastCopy   *originv1.Copy
	lastChange time.Time
}

// continueFrom takes over from a completed upload to the same origin.
func (u *upload) continueFrom(completed *upload) {
	u.isRehashed, u.coding = true, completed.coding
	u.wireBytes.Store(completed.wireBytes.Load())
}

// run retries until the copy is complete, an error is permanent, or the origin's
// state has not changed for the stall timeout.
func (u *upload) run(ctx context.Context) error {
	u.lastChange = time.Now()
	retry := backoff.Backoff{Min: 5 * time.Millisecond, Max: 250 * time.Millisecond}
	for {
		isComplete, err := u.advanceCopy(ctx)
		switch {
		case isComplete || isPermanent(err):
			return removeErrorCode(err)
		case time.Since(u.lastChange) >= u.request.StallTimeout:
			return fmt.Errorf("no progress for %s: %w", u.request.StallTimeout, u.explainStall(err))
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
	missing, err := u.waitForExchange(ctx)
	if err == nil && missing.Any() {
		sendErr := u.sendBlocks(ctx, missing)
		if errors.Is(sendErr, errStreamsStalled) {
			return false, sendErr
		}
		_, err = u.fetchState(ctx)
		err = cmp.Or(sendErr, err)
	}
	return err == nil && u.lastCopy.GetComplete(), err
}

func (u *upload) beginPush(ctx context.Context) error {
	if u.isCopyLost {
		state, err := u.client.Control.GetLatestDesiredState(ctx)
		if err != nil {
			return err
		}
		u.position, u.isCopyLost = controlapi.GetPosition(nil, state), false
	}
	m := u.model.Manifest
	ctx, cancel := context.WithTimeout(ctx, u.request.StallTimeout+time.Duration(m.TotalBytes()/minRehashRate)*time.Second)
	defer cancel()
	digest := m.Digest()
	request := &originv1.BeginPushRequest{
		Digest: digest[:], Manifest: m.Bytes(), SkipRehash: u.isRehashed,
		GroupId: u.position.GetGroupId(), LeaderId: u.position.GetLeaderId(), LogIndex: u.position.GetLogIndex(),
	}
	response, err := newOriginClient(u.client.Dialer, u.origin).BeginPush(ctx, connect.NewRequest(request))
	u.acceptsCoding = err == nil && response.Msg.GetAcceptsCodedBlocks()
	return err
}

// fetchState updates lastCopy and returns the blocks that the origin lacks.
func (u *upload) fetchState(ctx context.Context) (missing *bitset.BitSet, err error) {
	ctx, cancel := context.WithTimeout(ctx, u.request.StallTimeout)
	defer cancel()
	digest := u.model.Manifest.Digest()
	response, err := newOriginClient(u.client.Dialer, u.origin).GetCopy(ctx, connect.NewRequest(&originv1.GetCopyRequest{Digest: digest[:]}))
	if err != nil {
		u.isCopyLost = u.isCopyLost || connect.CodeOf(err) == connect.CodeNotFound
		return nil, err
	}
	state := response.Msg.GetCopy()
	hasChanged := u.lastCopy == nil || state.GetVerifiedBytes() > u.lastCopy.GetVerifiedBytes() ||
		state.GetPendingBlockCount() != u.lastCopy.GetPendingBlockCount()
	if hasChanged && state.GetError() == "" {
		u.lastChange = time.Now()
	}
	u.lastCopy = state
	u.request.ReportProgress(Progress{
		Step: string(u.origin.Name), DoneBytes: state.GetVerifiedBytes(), TotalBytes: u.model.Manifest.TotalBytes(),
		WireBytes: u.wireBytes.Load(), Base: core.VersionName(u.coding.base.GetName()),
	})
	missing = bitset.From(response.Msg.GetMissingBlocks())
	select {
	case u.firstMissing <- missing:
	default:
	}
	return missing, nil
}

// waitForExchange returns the blocks that the origin lacks, once sending them is
// faster than waiting for the other origins.
func (u *upload) waitForExchange(ctx context.Context) (missing *bitset.BitSet, err error) {
	var windowEnd time.Time
	requiredBytes, windowBytes := int64(0), int64(u.directRate*exchangeWindow.Seconds())
	for {
		missing, err = u.fetchState(ctx)
		if err != nil || u.directRate == 0 || int64(missing.Count())*int64(u.model.Manifest.BlockSize()) <= windowBytes/4 {
			return missing, err
		}
		if time.Now().After(windowEnd) {
			if u.lastCopy.GetVerifiedBytes() < requiredBytes {
				return missing, nil
			}
			windowEnd, requiredBytes = time.Now().Add(exchangeWindow), u.lastCopy.GetVerifiedBytes()+windowBytes+1
		}
		if err := backoff.Sleep(ctx, statePollInterval/4); err != nil {
			return nil, err
		}
	}
}

// sendBlocks is one pass over the missing blocks. It skips those that arrive from
// other origins meanwhile. It ends once no block has been sent or verified for the stall timeout.
func (u *upload) sendBlocks(ctx context.Context, missing *bitset.BitSet) error {
	u.coding = coding{}
	if u.acceptsCoding {
		codings := u.listCodings(ctx, newOriginClient(u.client.Dialer, u.origin), missing)
		u.coding = codings[min(u.rejectionCount, len(codings)-1)]
	}
	var rawBytes atomic.Int64
	var latestMissing atomic.Pointer[bitset.BitSet]
	latestMissing.Store(missing)
	isFirstPass, startTime := u.acceptsCoding && u.directRate == 0, time.Now()
	var lastSend atomic.Pointer[time.Time]
	lastSend.Store(&startTime)
	sender := blockSender{
		model: u.model, coding: u.coding,
		takeBlock: func(index int) bool {
			isMissing := latestMissing.Load().Test(uint(index))
			if isMissing && isFirstPass {
				return u.claimBlock(index)
			}
			return isMissing
		},
		recordBlock: func(raw, wire int) {
			lastSend.Store(new(time.Now()))
			rawBytes.Add(int64(raw))
			u.wireBytes.Add(int64(wire))
		},
	}
	batches := groupBlocks(u.model.Manifest, missing)
	if u.directRate > 0 {
		slices.Reverse(batches) // Origins fetch in ascending order.
	}
	result := make(chan error, 1)
	streamContext, cancelStreams := context.WithCancel(ctx)
	defer cancelStreams()
	go func() { result <- u.runStreams(streamContext, sender, batches) }()
	for {
		select {
		case err := <-result:
			if _, isRejection := errors.AsType[rejectionError](err); isRejection {
				u.rejectionCount++
			}
			if isFirstPass {
				u.directRate = float64(rawBytes.Load()+1) / time.Since(startTime).Seconds()
			}
			return err
		case <-time.After(statePollInterval):
			timeLeft := u.request.StallTimeout - min(time.Since(*lastSend.Load()), time.Since(u.lastChange))
			if timeLeft <= 0 {
				cancelStreams()
				if err := <-result; err != nil {
					return errStreamsStalled
				}
				return nil
			}
			pollContext, cancelPoll := context.WithTimeout(ctx, timeLeft)
			if missing, err := u.fetchState(pollContext); err == nil {
				latestMissing.Store(missing)
			}
			cancelPoll()
		}
	}
}

// runStreams spreads batches over parallel connections.
func (u *upload) runStreams(ctx context.Context, template blockSender, batches [][]int) error {
	queue := make(chan []int, len(batches))
	for _, batch := range batches {
		queue <- batch
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	for range min(maxStreamCount, len(batches)) {
		group.Go(func() (err error) {
			sender := template
			if sender.connection, err = u.client.Dialer.Dial(ctx, u.origin, Protocol); err != nil {
				return err
			}
			return sender.sendBatches(ctx, queue)
		})
	}
	return group.Wait()
}

// groupBlocks divides blocks into batches that each lie in one chunk.
func groupBlocks(m *manifest.Manifest, blocks *bitset.BitSet) (batches [][]int) {
	for chunkIndex := range m.ChunkCount() {
		var indexes []int
		chunk := m.BlocksOfChunk(chunkIndex)
		for index := chunk.Start; index < chunk.End; index++ {
			if blocks.Test(uint(index)) {
				indexes = append(indexes, index)
			}
		}
		batches = slices.AppendSeq(batches, slices.Chunk(indexes, maxBatchBytes/m.BlockSize()))
	}
	return batches
}
