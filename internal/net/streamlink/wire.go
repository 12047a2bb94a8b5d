package streamlink

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/gulmora/gulmora/internal/net/frame"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// Protocol is the ALPN name under which a worker serves the link.
const Protocol = "gulmora-worker/1"

// Sizes in bytes.
const (
	// MaxBodySize bounds the body of a request or of an End.
	MaxBodySize = 256 << 20
	// batchLimit bounds the unsent events that the link has copied.
	batchLimit = 64 << 20
	// A body of minAttachmentSize or more is not copied, but attached to its frame.
	minAttachmentSize = 32 << 10
	// With PermitBacklog, a frame takes no output beyond outputFrameSize.
	outputFrameSize = 1 << 20
	// attachmentLimit bounds the unsent frames that are sealed.
	attachmentLimit = 2 << 30
)

// StreamID identifies a stream. The Client's caller chooses it and does not
// reuse it on the same link.
type StreamID uint64

const (
	// frameBatch holds the sender's load in loadSize bytes, then any number of
	// events. One without events is a heartbeat.
	frameBatch frame.Type = iota + 1
	// frameCompressedBatch has the events' size as a uvarint, and their DEFLATE stream, in their place.
	frameCompressedBatch
)

const loadSize = 4

type eventKind byte

const (
	eventState    eventKind = iota + 1 // either end; payload is the caller's message
	eventStart                         // Client; payload is a workerv1.Request
	eventCancel                        // Client; no payload
	eventAccept                        // Session; payload is a workerv1.Accept
	_                                  // Reserved
	eventEnd                           // Session; payload is a workerv1.End
	eventSuspects                      // either end; payload is a workerv1.SuspectUpdates
	// eventOutput plus an openaiwire.OutputKind is a Session's Output of that kind.
	eventOutput
	lastOutputKind = eventOutput + eventKind(openaiwire.OutputLiteral)
	// eventReceipt is a Session's answer to an eventStart with needs_receipt. It has no payload.
	// With stream ID 0, it says only that a large frame is arriving. From a Client, it asks for those.
	eventReceipt = lastOutputKind + 1
	// eventEndPart is the next bytes of an eventEnd's payload, whose whole size is its tokenCount. The parts
	// of two streams do not interleave. From a Client it is empty, and permits such events.
	eventEndPart = lastOutputKind + 2
	// eventPace is a Session's workerv1.Pace. From a Client it is empty, and permits such events.
	eventPace = lastOutputKind + 3
	// eventClaim is a Client's workerv1.SlotClaim.
	eventClaim = lastOutputKind + 4
	// eventCredit is a Session's Credit, with StartLimit as its streamID, the excess of that over BurstLimit as its tokenCount, and MaxRank as its payload.
	eventCredit = lastOutputKind + 5
	// eventWindow is a Client's extension of a stream's window by tokenCount bytes.
	eventWindow = lastOutputKind + 6
	// eventLagProbe is empty. A Client returns it as soon as it has read it.
	eventLagProbe = lastOutputKind + 7
	// eventPromptLoad is a Session's PromptLoad in uvarints, and then the uvarint Index and the 8 bytes of Key of each BlockChange.
	eventPromptLoad = lastOutputKind + 8
)

var errMalformedBatch = errors.New("malformed batch frame")

// event is encoded as its kind byte, the uvarints streamID, tokenCount and
// len(payload), and the payload.
type event struct {
	kind       eventKind
	streamID   StreamID
	tokenCount int
	payload    []byte
	// body is the rest of the payload of an event that is being sent.
	body []byte
}

// appendEvent appends all of e but its body.
func appendEvent(buffer []byte, e event) []byte {
	buffer = append(buffer, byte(e.kind))
	buffer = binary.AppendUvarint(buffer, uint64(e.streamID))
	buffer = binary.AppendUvarint(buffer, uint64(e.tokenCount))
	buffer = binary.AppendUvarint(buffer, uint64(len(e.payload)+len(e.body)))
	return append(buffer, e.payload...)
}

// parseEvent decodes the event at the start of encoded, which is not empty, and
// returns the remaining bytes.
func parseEvent(encoded []byte) (event, []byte, error) {
	kind, rest := eventKind(encoded[0]), encoded[1:]
	var fields [3]uint64
	for index := range fields {
		value, size := binary.Uvarint(rest)
		if size <= 0 {
			return event{}, nil, fmt.Errorf("%w: an event of kind %d has an invalid header field %d", errMalformedBatch, kind, index)
		}
		fields[index], rest = value, rest[size:]
	}
	streamID, tokenCount, payloadSize := fields[0], fields[1], fields[2]
	if tokenCount > math.MaxInt32 || payloadSize > uint64(len(rest)) {
		return event{}, nil, fmt.Errorf("%w: an event of kind %d has %d tokens in %d bytes, and %d bytes remain", errMalformedBatch, kind, tokenCount, payloadSize, len(rest))
	}
	return event{kind: kind, streamID: StreamID(streamID), tokenCount: int(tokenCount), payload: rest[:payloadSize]}, rest[payloadSize:], nil
}
