package relay

import (
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
)

// readAheadCount is the number of a connection's queued blocks that are encoded
// while an earlier one is written. One core encodes slower than a connection sends.
const readAheadCount = 3

// takeUpcomingBlocks returns the next blocks in the queue that no earlier call returned.
func (o *outbox) takeUpcomingBlocks() (blocks []scheduler.BlockData) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for ; o.upcomingCount < min(len(o.payloads), readAheadCount); o.upcomingCount++ {
		if block, isBlock := o.payloads[o.upcomingCount].(scheduler.BlockData); isBlock {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// encodeUpcomingBlocks fills the coder's cache in group. Workers rarely encode, so they skip it.
func (s *Service) encodeUpcomingBlocks(group *errgroup.Group, queue *outbox, coding *codingSession) {
	receiver, _ := coding.getReceiver()
	if s.role != core.RoleOrigin || !receiver.MayEncode {
		return
	}
	for _, block := range queue.takeUpcomingBlocks() {
		if stored := s.getVersion(block.Version).stored; stored != nil && s.coder.CanCache(stored.Manifest().BlockSize()) {
			group.TryGo(func() error {
				return s.coder.SendBlock(stored, int(block.Block), receiver, func(core.Digest, *io.SectionReader) error { return nil })
			})
		}
	}
}
