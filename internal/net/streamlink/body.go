package streamlink

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// newBodyEvent encodes message into buffer without copying its field number
// bodyNumber, to which body points. No other goroutine may use message meanwhile.
func newBodyEvent(kind eventKind, streamID StreamID, buffer []byte, message proto.Message, bodyNumber protowire.Number, body *[]byte) (event, error) {
	detached := *body
	*body = nil
	payload, err := proto.MarshalOptions{}.MarshalAppend(buffer, message)
	*body = detached
	if err != nil {
		return event{}, fmt.Errorf("encode %T: %w", message, err)
	}
	payload = protowire.AppendVarint(protowire.AppendTag(payload, bodyNumber, protowire.BytesType), uint64(len(detached)))
	return event{kind: kind, streamID: streamID, payload: payload, body: detached}, nil
}

func findBodyNumber(message proto.Message) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByName("body").Number()
}

// decodeBodyEvent is the inverse of newBodyEvent. A large body stays in its frame's
// buffer, which is not reused, because copying it would delay the link's other events.
func decodeBodyEvent(e event, message proto.Message, bodyNumber protowire.Number, body *[]byte) error {
	encoded := e.payload
	var attachment []byte
	for offset := 0; len(encoded) > retainedBufferLimit && offset < len(encoded); {
		number, wireType, size := protowire.ConsumeField(encoded[offset:])
		if size < 0 {
			break
		}
		if number == bodyNumber && wireType == protowire.BytesType && offset+size == len(encoded) {
			attachment, _ = protowire.ConsumeBytes(encoded[offset+protowire.SizeTag(number):])
			encoded = encoded[:offset]
		}
		offset += size
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return fmt.Errorf("decode %T: %w", message, err)
	}
	if attachment != nil {
		*body = slices.Clip(attachment)
	}
	return nil
}
