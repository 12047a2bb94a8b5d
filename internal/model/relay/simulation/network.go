package simulation

import (
	"time"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
)

const (
	// messageOverheadBytes approximates a frame's fields and its TLS record.
	messageOverheadBytes  = 42
	manifestBytesPerBlock = 32
	tlsRecordBytes        = 16 << 10
	// quantaPerBlock is the number of turns in which a block passes a cap.
	quantaPerBlock = 8
	localDelay     = 100 * time.Microsecond
)

// Resource is a capped link, site or machine, in one direction. Connections share it equally.
type Resource struct {
	// Bandwidth is 0 for no cap.
	Bandwidth units.Bandwidth
	// ByteCount is the traffic so far.
	ByteCount int64
	busyUntil time.Duration
}

// reserveBytes returns the time at which byteCount more bytes have passed.
func (r *Resource) reserveBytes(now time.Duration, byteCount int) time.Duration {
	r.ByteCount += int64(byteCount)
	if r.Bandwidth == 0 {
		return now
	}
	r.busyUntil = max(r.busyUntil, now) + time.Duration(float64(byteCount)/float64(r.Bandwidth)*float64(time.Second))
	return r.busyUntil
}

// Link is the path from one site to another.
type Link struct {
	Resource
	Delay time.Duration
	// IsCut silently holds back all traffic.
	IsCut bool
}

// stream is one direction of a connection.
type stream struct {
	connection *connection
	from, to   *Node
	deliver    func(scheduler.Message)
	// unsent[0] is in transmission, with sentBytes of it sent.
	unsent    []scheduler.Message
	sentBytes int
	// arrived waits for a cut link or a frozen receiver.
	arrived []scheduler.Message
}

func (s *stream) getLink() *Link { return &s.from.site.Links[s.to.site.index] }

func (s *stream) sendMessage(message scheduler.Message) {
	fleet := s.from.fleet
	size := fleet.getMessageSize(message)
	if len(s.unsent) == 0 && !hasPayload(message) {
		// Fair queueing lets a short message on an idle connection pass at once.
		s.reserveBytes(size)
		s.propagateMessage(message)
		return
	}
	if s.unsent = append(s.unsent, message); len(s.unsent) == 1 {
		s.transmitQuantum()
	}
}

func (s *stream) reserveBytes(byteCount int) time.Duration {
	now := s.from.fleet.now
	doneAt := max(s.from.Egress.reserveBytes(now, byteCount), s.to.Ingress.reserveBytes(now, byteCount))
	processorCost := byteCount
	if s.from.site != s.to.site {
		processorCost *= s.from.fleet.WideAreaByteCost
		doneAt = max(doneAt, s.getLink().reserveBytes(now, byteCount),
			s.from.site.Egress.reserveBytes(now, byteCount), s.to.site.Ingress.reserveBytes(now, byteCount))
	}
	receiverCost := processorCost + byteCount*s.from.fleet.StoredByteCost
	return max(doneAt, s.from.Processor.reserveBytes(now, processorCost), s.to.Processor.reserveBytes(now, receiverCost))
}

func (s *stream) transmitQuantum() {
	fleet := s.from.fleet
	size := fleet.getMessageSize(s.unsent[0])
	quantum := size - s.sentBytes
	isMachineCapped := max(s.from.Egress.Bandwidth, s.to.Ingress.Bandwidth, s.from.Processor.Bandwidth, s.to.Processor.Bandwidth) > 0
	if s.from.site != s.to.site || isMachineCapped && !fleet.SendsWholeLocalBlocks {
		quantum = min(quantum, fleet.model.BlockBytes/quantaPerBlock+messageOverheadBytes)
	}
	doneAt := s.reserveBytes(quantum)
	if !hasPayload(s.unsent[0]) {
		doneAt = fleet.now
	}
	fleet.scheduleAt(doneAt, func() {
		if s.sentBytes += quantum; s.sentBytes == size {
			s.propagateMessage(s.unsent[0])
			s.unsent, s.sentBytes = s.unsent[1:], 0
		} else if s.sentBytes%tlsRecordBytes < quantum && s != &s.connection.upstream {
			// A nil message stands for a part of a payload.
			s.propagateMessage(nil)
		}
		if len(s.unsent) > 0 && !s.connection.isClosed {
			s.transmitQuantum()
		}
	})
}

func (s *stream) propagateMessage(message scheduler.Message) {
	s.from.fleet.scheduleAfter(s.getLink().Delay, func() {
		if s.arrived = append(s.arrived, message); len(s.arrived) == 1 {
			s.deliverMessages()
		}
	})
}

func (s *stream) deliverMessages() {
	if !s.connection.isClosed && (s.getLink().IsCut || s.to.IsFrozen) {
		s.from.fleet.scheduleAfter(retransmissionDelay, s.deliverMessages)
		return
	}
	for _, message := range s.arrived {
		if !s.connection.isClosed {
			s.deliver(message)
		}
	}
	s.arrived = s.arrived[:0]
}

func hasPayload(message scheduler.Message) bool {
	switch message.(type) {
	case scheduler.BlockData, scheduler.ManifestData:
		return true
	default:
		return false
	}
}

func (f *Fleet) getMessageSize(message scheduler.Message) int {
	switch message := message.(type) {
	case scheduler.BlockData:
		return messageOverheadBytes + f.model.getWireBytes(message.Block)
	case scheduler.ManifestData:
		return messageOverheadBytes + manifestBytesPerBlock*f.model.BlockCount
	case scheduler.Announcement:
		return messageOverheadBytes + len(message.Blocks) + len(message.Sizes)
	case scheduler.Holdings:
		return messageOverheadBytes + len(message.Blocks)
	default:
		return messageOverheadBytes
	}
}
