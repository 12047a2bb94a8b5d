package streamlink

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// MaxBlockCount bounds a worker's table of cached blocks, and so each router's copy.
	MaxBlockCount = 16384
	blockKeySize  = 8
	// usableKVShare of the KV memory is for starting streams. The rest is for their output.
	usableKVShare = 0.9
	// A Client reuses the buffer of up to retainedChangeCount changes.
	retainedChangeCount = 256
)

// PromptLoad is the work that a worker's open streams give its engine. Sizes are in bytes of prompts.
type PromptLoad struct {
	// BacklogSize is the uncached part of the prompts that are in a prefill or wait for one, and BacklogCount is the
	// streamed ones of them. Both omit the streamed requests of the link's own Client, which counts those without a delay.
	BacklogSize, BacklogCount int
	// ContextSize is the prompts and the output of all open streams.
	ContextSize int
	// KVUsedSize is ContextSize with each shared block counted once. KVSize is its limit, or 0 if that is unknown.
	KVUsedSize, KVSize int
	// PreemptibleKVSize is the part of KVUsedSize that the streams of low priority have added.
	PreemptibleKVSize int
}

// GetUsableKVSize returns the KVUsedSize at which the worker is full, or 0 if that is unknown.
func (l *PromptLoad) GetUsableKVSize() int { return int(usableKVShare * float64(l.KVSize)) }

func (l *PromptLoad) listFields() [6]*int {
	return [...]*int{&l.BacklogSize, &l.BacklogCount, &l.ContextSize, &l.KVUsedSize, &l.KVSize, &l.PreemptibleKVSize}
}

// BlockChange replaces one entry of a worker's table of cached blocks. No two entries have the same Key, except 0, which is no block.
type BlockChange struct {
	// Index is below MaxBlockCount.
	Index int
	Key   uint64
}

// GetBlockKey returns the key of a prompt's block in the cache of the version with digest.
func GetBlockKey(digest core.Digest, blockHash uint64) uint64 {
	return (binary.LittleEndian.Uint64(digest[:]) ^ blockHash) | 1<<63
}

// PromptLoadReceiver is a Receiver that handles the arguments of the peer's SendPromptLoad.
type PromptLoadReceiver interface {
	// HandlePromptLoad must not retain changes.
	HandlePromptLoad(load PromptLoad, changes []BlockChange)
}

// SendPromptLoad queues its arguments for the next frame. It requires HasReceivedClaim.
func (s *Session) SendPromptLoad(load PromptLoad, changes []BlockChange) {
	payload := make([]byte, 0, 128)
	for _, field := range load.listFields() {
		payload = binary.AppendUvarint(payload, uint64(min(max(*field, 0), math.MaxInt32)))
	}
	for _, change := range changes {
		payload = binary.LittleEndian.AppendUint64(binary.AppendUvarint(payload, uint64(change.Index)), change.Key)
	}
	s.enqueue(event{kind: eventPromptLoad, payload: payload})
}

// ScheduleFlush calls Flush within loadFlushDelay.
func (s *Session) ScheduleFlush() {
	s.isPromptLoadDue.Store(true)
	s.scheduleLoadFlush()
}

func (c *Client) receivePromptLoad(e event, receiver Receiver) error {
	var load PromptLoad
	rest := e.payload
	for index, field := range load.listFields() {
		value, size := binary.Uvarint(rest)
		if size <= 0 || value > math.MaxInt32 {
			return fmt.Errorf("%w: field %d of a prompt load is invalid", errMalformedBatch, index)
		}
		*field, rest = int(value), rest[size:]
	}
	changes := c.blockChanges[:0]
	for len(rest) > 0 {
		index, size := binary.Uvarint(rest)
		if size <= 0 || index >= MaxBlockCount || len(rest) < size+blockKeySize {
			return fmt.Errorf("%w: block change %d has index %d and %d bytes, expected an index below %d and a key", errMalformedBatch, len(changes), index, len(rest), MaxBlockCount)
		}
		changes, rest = append(changes, BlockChange{int(index), binary.LittleEndian.Uint64(rest[size:])}), rest[size+blockKeySize:]
	}
	if len(changes) <= retainedChangeCount {
		c.blockChanges = changes
	}
	if handler, handlesLoad := receiver.(PromptLoadReceiver); handlesLoad {
		handler.HandlePromptLoad(load, changes)
	}
	return nil
}
