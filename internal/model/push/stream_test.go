package push

import (
	"bytes"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/net/frame"
)

func generateModel(t *testing.T, directory string) *manifest.HashedSource {
	require.NoError(t, synthetic.Generate(t.Context(), directory, synthetic.Options{Size: 100_000}))
	generated, err := Client{}.prepareModel(t.Context(), Request{Directory: directory, ReportProgress: func(Progress) {}}, nil)
	require.NoError(t, err)
	return generated
}

func TestStreamReturnsRejectionToSender(t *testing.T) {
	directory := t.TempDir()
	model := generateModel(t, directory)
	client, server := net.Pipe()
	var received []int
	served := make(chan error)
	go func() {
		served <- ServeStream(server, func(block Block) error {
			if block.Index == 4 || block.Version != model.Manifest.Digest() || !model.Manifest.MatchesBlock(block.Index, block.Data) {
				return errors.New("disk is full")
			}
			received = append(received, block.Index)
			return nil
		})
	}()
	sender := blockSender{connection: client, model: model, takeBlock: func(index int) bool { return index != 2 }, recordBlock: func(_, _ int) {}}
	batches := make(chan []int, 1)
	batches <- []int{1, 2, 3, 4, 5, 6}
	close(batches)
	require.EqualError(t, sender.sendBatches(t.Context(), batches), "disk is full")
	require.EqualError(t, <-served, "disk is full")
	require.Equal(t, []int{1, 3}, received)
}

// halfClosingConnection can still read after Close, as a TLS connection can between its alert and its socket's closure.
type halfClosingConnection struct {
	net.Conn
	output net.Conn
}

func (c halfClosingConnection) Write(data []byte) (int, error) { return c.output.Write(data) }
func (c halfClosingConnection) Close() error                   { return c.output.Close() }

func TestSourceErrorIsNotReplacedByTheOriginsReply(t *testing.T) {
	directory := t.TempDir()
	model := generateModel(t, directory)
	require.NoError(t, os.RemoveAll(directory))
	clientOutput, serverInput := net.Pipe()
	serverOutput, clientInput := net.Pipe()
	go func() {
		_ = ServeStream(halfClosingConnection{serverInput, serverOutput}, func(Block) error { return nil })
	}()
	sender := blockSender{connection: halfClosingConnection{clientInput, clientOutput}, model: model, takeBlock: func(int) bool { return true }}
	batches := make(chan []int, 1)
	batches <- []int{0}
	require.ErrorIs(t, sender.sendBatches(t.Context(), batches), manifest.ErrSourceChanged)
}

// bufferConnection reads from input and writes to output.
type bufferConnection struct {
	net.Conn
	input, output bytes.Buffer
}

func (c *bufferConnection) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (c *bufferConnection) Write(data []byte) (int, error)  { return c.output.Write(data) }
func (c *bufferConnection) SetDeadline(time.Time) error     { return nil }

func FuzzServeStream(f *testing.F) {
	f.Add(frame.Append(frame.Append(nil, frameBlock, make([]byte, blockHeaderSize+3)), frameEnd, nil))
	f.Add(frame.Append(nil, frameBlock, make([]byte, blockHeaderSize-1)))
	f.Add(frame.Append(nil, frameCodedBlock, make([]byte, codedHeaderSize-1)))
	f.Add(frame.AppendHeader(nil, frameBlock, 1<<30))
	f.Fuzz(func(t *testing.T, input []byte) {
		connection := &bufferConnection{}
		connection.input.Write(input)
		err := ServeStream(connection, func(Block) error { return nil })
		frameType, message, readErr := frame.NewReader(&connection.output, maxResultSize).Next()
		require.NoError(t, readErr)
		require.Equal(t, frameResult, frameType)
		require.Equal(t, err == nil, len(message) == 0)
	})
}
