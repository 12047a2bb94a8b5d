package push

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/net/frame"
)

// Protocol is the ALPN name of a block stream. The client sends block frames
// without waiting, then an end frame. The origin sends one result frame: after
// the end frame, or at the first block that it cannot store.
const Protocol = "gulmora-push/1"

const (
	// frameBlock has the manifest digest, a big-endian uint32 index and the data.
	frameBlock frame.Type = iota + 1
	frameEnd
	// frameResult has an error message, or nothing if every block was stored.
	frameResult
	// frameCodedBlock has the digest of the base, or zeros, between the index and the data.
	frameCodedBlock
)

const (
	blockHeaderSize = core.DigestSize + 4
	codedHeaderSize = blockHeaderSize + core.DigestSize
	maxResultSize   = 16 << 10
	// frameTimeout bounds the transfer of one frame, at both ends.
	frameTimeout = time.Minute
)

// Block is one pushed block.
type Block struct {
	Version core.Digest
	Index   int
	IsCoded bool
	// Base is zero unless Data is coded against that version.
	Base core.Digest
	// Data is valid until the BlockWriter returns.
	Data []byte
}

// BlockWriter stores a block.
type BlockWriter func(Block) error

// ServeStream is the origin's end of a block stream.
func ServeStream(connection net.Conn, writeBlock BlockWriter) error {
	err := receiveBlocks(connection, writeBlock)
	var message []byte
	if err != nil {
		message = []byte(err.Error())
	}
	_, writeErr := connection.Write(frame.Append(nil, frameResult, message))
	if err != nil {
		// Closing with unread data would reset the connection, which can discard the result.
		_, _ = io.Copy(io.Discard, connection)
	}
	return errors.Join(err, writeErr)
}

func receiveBlocks(connection net.Conn, writeBlock BlockWriter) error {
	reader := frame.NewReader(connection, codedHeaderSize+manifest.MaxBlockSize)
	for {
		if err := connection.SetDeadline(time.Now().Add(frameTimeout)); err != nil {
			return err
		}
		frameType, payload, err := reader.Next()
		if err != nil || frameType == frameEnd {
			return err
		}
		block, err := parseBlock(frameType, payload)
		if err == nil {
			err = writeBlock(block)
		}
		if err != nil {
			return err
		}
	}
}

func parseBlock(frameType frame.Type, payload []byte) (block Block, err error) {
	switch {
	case frameType == frameBlock && len(payload) >= blockHeaderSize:
		block.Data = payload[blockHeaderSize:]
	case frameType == frameCodedBlock && len(payload) >= codedHeaderSize:
		block.IsCoded, block.Base, block.Data = true, core.Digest(payload[blockHeaderSize:]), payload[codedHeaderSize:]
	default:
		return block, fmt.Errorf("unexpected frame of type %d and %d bytes", frameType, len(payload))
	}
	block.Version, block.Index = core.Digest(payload), int(binary.BigEndian.Uint32(payload[core.DigestSize:]))
	return block, nil
}

// blockSender is the client's end of a block stream.
type blockSender struct {
	connection net.Conn
	model      *manifest.HashedSource
	coding     coding
	// takeBlock reports whether a block of a batch must still be sent.
	takeBlock   func(index int) bool
	recordBlock func(rawBytes, wireBytes int)
}

// sendBatches sends the blocks of each batch until batches is closed, and
// returns nil if the origin stored them all. It closes the connection.
func (s blockSender) sendBatches(ctx context.Context, batches <-chan []int) error {
	defer context.AfterFunc(ctx, s.close)()
	result := make(chan error, 1)
	go func() {
		defer s.close()
		result <- s.readResult()
	}()
	sendErr := s.writeFrames(batches)
	if sendErr == nil {
		return <-result
	}
	// A later result only reports that this end closed the stream.
	hasResult := len(result) > 0
	s.close()
	if rejection, isRejection := errors.AsType[rejectionError](<-result); isRejection && hasResult {
		return rejection
	}
	return sendErr
}

func (s blockSender) close() { _ = s.connection.Close() }

func (s blockSender) writeFrames(batches <-chan []int) error {
	buffer := make([]byte, s.model.Manifest.BlockSize())
	var encoded []byte
	for batch := range batches {
		for _, index := range batch {
			hasTaken := s.takeBlock(index)
			if !hasTaken {
				continue
			}
			data, err := s.model.ReadBlock(index, buffer)
			if err != nil {
				return err
			}
			var wireBytes int
			encoded, wireBytes = s.buildFrame(encoded, index, data)
			if err := s.writeFrame(encoded); err != nil {
				return err
			}
			s.recordBlock(len(data), wireBytes)
		}
	}
	return s.writeFrame(frame.Append(nil, frameEnd, nil))
}

// buildFrame overwrites buffer with a block's frame, which is plain unless coding shortens it.
func (s blockSender) buildFrame(buffer []byte, index int, data []byte) (encoded []byte, dataSize int) {
	digest, base := s.model.Manifest.Digest(), controlapi.GetDigest(s.coding.base)
	startFrame := func(frameType frame.Type) []byte {
		return binary.BigEndian.AppendUint32(append(frame.AppendHeader(buffer[:0], frameType, blockHeaderSize+len(data)), digest[:]...), uint32(index))
	}
	if s.coding.encoder != nil {
		encoded, err := s.coding.encoder.EncodeBlock(append(startFrame(frameCodedBlock), base[:]...), s.model.Manifest.LocateBlock(index), data)
		if dataSize = len(encoded) - frame.HeaderSize - codedHeaderSize; err == nil && dataSize < len(data) {
			frame.SetLength(encoded)
			return encoded, dataSize
		}
	}
	return append(startFrame(frameBlock), data...), len(data)
}

func (s blockSender) writeFrame(encoded []byte) error {
	if err := s.connection.SetDeadline(time.Now().Add(frameTimeout)); err != nil {
		return err
	}
	_, err := s.connection.Write(encoded)
	return err
}

// rejectionError is an origin's reason for not storing a block.
type rejectionError string

func (e rejectionError) Error() string { return string(e) }

func (s blockSender) readResult() error {
	frameType, message, err := frame.NewReader(s.connection, maxResultSize).Next()
	switch {
	case err != nil:
		return fmt.Errorf("read the result of a block stream: %w", err)
	case frameType != frameResult:
		return fmt.Errorf("unexpected frame of type %d", frameType)
	case len(message) > 0:
		return rejectionError(message)
	}
	return nil
}
