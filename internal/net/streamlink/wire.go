package streamlink

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/gulmora/gulmora/internal/net/frame"
)

// Protocol is the ALPN name under which a worker serves the link.
const Protocol = "gulmora-worker/1"

// queueLimit bounds, in bytes, one end's unsent data, and so also one frame.
const queueLimit = 64 << 20

// StreamID identifies a stream. The Client's caller chooses it and does not
// reuse it on the same link.
type StreamID uint64

// frameBatch holds the sender's load in loadSize bytes, then any number of
// events. One without events is a heartbeat.
const frameBatch frame.Type = 1

const loadSize = 4

type eventKind byte

const (
	eventState  eventKind = iota + 1 // either end; payload is the caller's message
	eventStart                       // Client; payload is a workerv1.Request
	eventCancel                      // Client; no payload
	eventAccept                      // Session; payload is a workerv1.Accept
	eventTokens                      // Session; payload is the text of tokenCount tokens
	eventEnd                         // Session; payload is a workerv1.End
)

var errMalformedBatch = errors.New("malformed batch frame")

// event is encoded as its kind byte, the uvarints streamID, tokenCount and
// len(payload), and the payload.
type event struct {
	kind       eventKind
	streamID   StreamID
	tokenCount int
	payload    []byte
	// mayWait is not encoded. It means that the event needs no frame of its own.
	mayWait bool
}

func appendEvent(buffer []byte, e event) []byte {
	buffer = append(buffer, byte(e.kind))
	buffer = binary.AppendUvarint(buffer, uint64(e.streamID))
	buffer = binary.AppendUvarint(buffer, uint64(e.tokenCount))
	buffer = binary.AppendUvarint(buffer, uint64(len(e.payload)))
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
			return event{}, nil, errMalformedBatch
		}
		fields[index], rest = value, rest[size:]
	}
	streamID, tokenCount, payloadSize := fields[0], fields[1], fields[2]
	if tokenCount > math.MaxInt32 || payloadSize > uint64(len(rest)) {
		return event{}, nil, errMalformedBatch
	}
	return event{kind: kind, streamID: StreamID(streamID), tokenCount: int(tokenCount), payload: rest[:payloadSize]}, rest[payloadSize:], nil
}
