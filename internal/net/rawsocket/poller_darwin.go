package rawsocket

import (
	"cmp"
	"context"
	"net"
)

// Poller reads each socket on its caller's goroutine on macOS.
type Poller struct{}

// ReadUntilDone passes conn's bytes to consume, which must neither block nor retain data,
// until it returns true. It takes ownership of conn, and after success returns a
// connection for the same socket. The error is io.EOF if conn ends first.
func (*Poller) ReadUntilDone(ctx context.Context, conn net.Conn, consume func(data []byte) (isDone bool)) (net.Conn, error) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	buffer := make([]byte, 4<<10)
	for isDone := false; !isDone; {
		byteCount, err := conn.Read(buffer)
		if err != nil {
			_ = conn.Close()
			return nil, cmp.Or(context.Cause(ctx), err)
		}
		isDone = consume(buffer[:byteCount])
	}
	return conn, nil
}
