package transport

import (
	"context"
	"net"
)

// HandoffListener passes connections that were accepted elsewhere to an http.Server.
type HandoffListener struct {
	address     net.Addr
	connections chan net.Conn
	done        <-chan struct{}
}

// NewHandoffListener returns a listener that is closed when ctx ends.
func NewHandoffListener(ctx context.Context, address net.Addr) *HandoffListener {
	return &HandoffListener{address: address, connections: make(chan net.Conn), done: ctx.Done()}
}

// Deliver passes connection to Accept, or closes it if the listener is closed.
func (l *HandoffListener) Deliver(connection net.Conn) {
	select {
	case l.connections <- connection:
	case <-l.done:
		_ = connection.Close()
	}
}

// Accept implements net.Listener.
func (l *HandoffListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

// Close does nothing: the context closes the listener.
func (l *HandoffListener) Close() error { return nil }

// Addr implements net.Listener.
func (l *HandoffListener) Addr() net.Addr { return l.address }
