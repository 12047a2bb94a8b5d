package clientapi

import (
	"fmt"
	"maps"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/gulmora/gulmora/internal/core/starvation"
)

const (
	// reservedFileCount is kept free for links to other nodes, so that clients
	// cannot make a router lose its lease.
	reservedFileCount = 1024
	// excessConnectionCount connections over the limit stay open long enough to
	// receive a refusal. They use reserved files.
	excessConnectionCount = 128
)

// socketSet holds the open client connections.
type socketSet struct {
	limit        int
	writeTimeout time.Duration
	// clock measures the timeouts of sockets, so that a pause of the router does not count against a client.
	clock *starvation.Clock

	mutex   sync.Mutex
	sockets map[*socket]struct{}
}

func newSocketSet(limits Limits, clock *starvation.Clock) (*socketSet, error) {
	set := &socketSet{limit: limits.ConnectionCount, writeTimeout: limits.WriteTimeout, clock: clock, sockets: map[*socket]struct{}{}}
	if set.limit == 0 {
		var files syscall.Rlimit
		if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
			return nil, fmt.Errorf("read the limit on open files: %w", err)
		}
		fileLimit := int(min(files.Cur, math.MaxInt32))
		set.limit = max(fileLimit-reservedFileCount, fileLimit/2)
	}
	return set, nil
}

// isFull reports whether a further connection must close at once.
func (s *socketSet) isFull() bool { return s.countSockets() >= s.limit+excessConnectionCount }

func (s *socketSet) addSocket(conn net.Conn, address netip.Addr) *socket {
	accepted := &socket{set: s, address: address, acceptedAt: time.Now()}
	accepted.Init(conn)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	accepted.isExcess = len(s.sockets) >= s.limit
	s.sockets[accepted] = struct{}{}
	return accepted
}

func (s *socketSet) removeSocket(closed *socket) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sockets, closed)
}

func (s *socketSet) countSockets() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sockets)
}

func (s *socketSet) listSockets() []*socket {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.sockets))
}

func (s *socketSet) hasBacklog() bool {
	return slices.ContainsFunc(s.listSockets(), func(open *socket) bool { return open.GetBacklogSize() > 0 })
}

func (s *socketSet) closeAll() {
	for _, open := range s.listSockets() {
		_ = open.Close()
	}
}
