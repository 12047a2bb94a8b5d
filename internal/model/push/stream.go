package push

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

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
)

const (
	blockHeaderSize = core.DigestSize + 4
	maxResultSize   = 16 << 10
	// frameTimeout bounds the transfer of one frame, at both ends.
	frameTimeout = time.Minute
)

// BlockWriter stores a block of the version that has the digest.
type BlockWriter func(digest core.Digest, index int, data []byte) error

// ServeStream is the origin's end of a block stream.
func ServeStream(connection net.Conn, writeBlock BlockWriter) error {
	err := receiveBlocks(connection, writeBlock)
	var message []byte
	if err != nil {
		message = []byte(err.Error())
	}
	_, writeErr := connection.Write(frame.Append(nil, frameResult, message))
	return errors.Join(err, writeErr)
}

func receiveBlocks(connection net.Conn, writeBlock BlockWriter) error {
	reader := frame.NewReader(connection, blockHeaderSize+manifest.MaxBlockSize)
	for {
		if err := connection.SetDeadline(time.Now().Add(frameTimeout)); err != nil {
			return err
		}
		frameType, payload, err := reader.Next()
		if err != nil || frameType == frameEnd {
			return err
		}
		if frameType != frameBlock || len(payload) < blockHeaderSize {
			return fmt.Errorf("unexpected frame of type %d and %d bytes", frameType, len(payload))
		}
		index := int(binary.BigEndian.Uint32(payload[core.DigestSize:]))
		if err := writeBlock(core.Digest(payload), index, payload[blockHeaderSize:]); err != nil {
			return err
		}
	}
}

// blockSender is the client's end of a block stream.
type blockSender struct {
	connection  net.Conn
	model       *model
	addProgress func(byteCount int64)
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
	s.close()
	if rejection, isRejection := errors.AsType[rejectionError](<-result); isRejection {
		return rejection
	}
	return sendErr
}

func (s blockSender) close() { _ = s.connection.Close() }

func (s blockSender) writeFrames(batches <-chan []int) error {
	m := s.model.manifest
	digest := m.Digest()
	buffer := make([]byte, frame.HeaderSize+blockHeaderSize+m.BlockSize())
	for batch := range batches {
		for _, index := range batch {
			header := frame.AppendHeader(buffer[:0], frameBlock, blockHeaderSize+m.BlockLength(index))
			header = binary.BigEndian.AppendUint32(append(header, digest[:]...), uint32(index))
			data, err := s.model.readBlock(index, buffer[len(header):])
			if err != nil {
				return err
			}
			if err := s.writeFrame(buffer[:len(header)+len(data)]); err != nil {
				return err
			}
			s.addProgress(int64(len(data)))
		}
	}
	return s.writeFrame(frame.Append(nil, frameEnd, nil))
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
