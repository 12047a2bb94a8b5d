package rawsocket

import (
	"cmp"
	"context"
	"net"
)

// Poller reads each socket on its caller's goroutine on macOS.
type Poller struct{}

// ReadUntilDone passes conn's bytes to consume until that returns true, and closes
// conn. consume must neither block nor retain data. The error is io.EOF if conn ends first.
func (*Poller) ReadUntilDone(ctx context.Context, conn *net.TCPConn, consume func(data []byte) (isDone bool)) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	buffer := make([]byte, 4<<10)
	for isDone := false; !isDone; {
		byteCount, err := conn.Read(buffer)
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		isDone = consume(buffer[:byteCount])
	}
	return nil
}
