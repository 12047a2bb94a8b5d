package clientapi

import "context"

// retirement notifies the connections that were open when it began.
type retirement struct {
	begin    func()
	register func(retire func()) (unregister func() bool)
}

func newRetirement() retirement {
	ctx, cancel := context.WithCancel(context.Background())
	return retirement{begin: cancel, register: func(retire func()) func() bool {
		if ctx.Err() != nil {
			return func() bool { return false } // A later connection gets an explicit refusal.
		}
		return context.AfterFunc(ctx, retire)
	}}
}

// RetireConnections closes each open connection as soon as it has no request. A load balancer that forwards
// connections cannot move one, so the client's next request on it would be refused by a router that is shutting down.
func (s *Server) RetireConnections() { s.retirement.begin() }
