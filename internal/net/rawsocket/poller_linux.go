package rawsocket

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// After each batch a Poller pauses for pausePerSocket for each of its sockets, up
	// to maxPause. That is the most that it delays a message.
	pausePerSocket = 5 * time.Microsecond
	maxPause       = 5 * time.Millisecond
	// pollTimeout bounds the life of a Poller's goroutine after its last socket closes.
	pollTimeout    = 100 * time.Millisecond
	pollBatchSize  = 1024
	pollBufferSize = 64 << 10
)

// Poller reads many sockets on which small messages arrive separately. A goroutine
// for each socket costs more to wake than the message costs to read, so one goroutine
// reads them all, in batches (journal/engine-path.md). The zero value is ready.
type Poller struct {
	mutex sync.Mutex
	// readers is keyed by descriptor. It is not nil exactly while run has epollDescriptor open.
	readers         map[int32]socketReader
	epollDescriptor int
}

type socketReader struct {
	consume func(data []byte) (isDone bool)
	result  chan error
}

// ReadUntilDone passes conn's bytes to consume, which must neither block nor retain data,
// until it returns true. It takes ownership of conn, and after success returns a
// connection for the same socket. The error is io.EOF if conn ends first.
func (p *Poller) ReadUntilDone(ctx context.Context, conn net.Conn, consume func(data []byte) (isDone bool)) (net.Conn, error) {
	// Only closing conn removes the socket from Go's own poller.
	descriptor, err := duplicateDescriptor(conn)
	if _ = conn.Close(); err != nil {
		return nil, fmt.Errorf("duplicate a socket: %w", err)
	}
	if err := p.runReader(ctx, int32(descriptor), socketReader{consume: consume, result: make(chan error, 1)}); err != nil {
		_ = unix.Close(descriptor)
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "socket")
	defer file.Close()
	return net.FileConn(file)
}

func (p *Poller) runReader(ctx context.Context, descriptor int32, reader socketReader) error {
	if err := p.addReader(descriptor, reader); err != nil {
		return fmt.Errorf("poll a socket: %w", err)
	}
	select {
	case err := <-reader.result:
		return err
	case <-ctx.Done():
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.removeReaderLocked(descriptor)
		return context.Cause(ctx)
	}
}

func duplicateDescriptor(conn net.Conn) (duplicate int, err error) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return 0, fmt.Errorf("a %T has no descriptor", conn)
	}
	raw, _ := socket.SyscallConn() // Fails only for a nil conn.
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, cmp.Or(controlErr, err)
}

func (p *Poller) addReader(descriptor int32, reader socketReader) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.readers == nil {
		if p.epollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return err
		}
		p.readers = map[int32]socketReader{}
		go p.run(p.epollDescriptor)
	}
	if err = unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_ADD, int(descriptor), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: descriptor}); err == nil {
		p.readers[descriptor] = reader
	}
	return err
}

func (p *Poller) removeReaderLocked(descriptor int32) {
	if _, isFound := p.readers[descriptor]; isFound {
		delete(p.readers, descriptor)
		_ = unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_DEL, int(descriptor), nil) // Both descriptors are open.
	}
}

func (p *Poller) run(epollDescriptor int) {
	defer unix.Close(epollDescriptor)
	events, buffer := make([]unix.EpollEvent, pollBatchSize), make([]byte, pollBufferSize)
	for {
		eventCount, _ := unix.EpollWait(epollDescriptor, events, int(pollTimeout.Milliseconds())) // Only EINTR is possible.
		socketCount := p.readSockets(events[:max(eventCount, 0)], buffer)
		if socketCount == 0 {
			return
		}
		if eventCount < len(events) {
			time.Sleep(min(time.Duration(socketCount)*pausePerSocket, maxPause))
		}
	}
}

// readSockets returns the number of sockets that remain.
func (p *Poller) readSockets(events []unix.EpollEvent, buffer []byte) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range events {
		reader, isFound := p.readers[event.Fd]
		if !isFound {
			continue
		}
		if isDone, err := reader.readOnce(uintptr(event.Fd), buffer); isDone {
			p.removeReaderLocked(event.Fd)
			reader.result <- err
		}
	}
	if len(p.readers) == 0 {
		p.readers = nil
	}
	return len(p.readers)
}

// readOnce may find no bytes, if the event was for an earlier socket with the same descriptor.
func (r socketReader) readOnce(descriptor uintptr, buffer []byte) (isDone bool, err error) {
	switch byteCount, errno := receiveBytes(descriptor, buffer); {
	case errno == syscall.EAGAIN || errno == syscall.EINTR:
		return false, nil
	case errno != 0:
		return true, errno
	case byteCount == 0:
		return true, io.EOF
	default:
		return r.consume(buffer[:byteCount]), nil
	}
}
