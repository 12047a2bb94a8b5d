package rawsocket

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
)

// Yielder lets a goroutine that never blocks give priority to network input.
// runtime.Gosched cannot: the scheduler polls the network only when no goroutine
// is runnable, or else every 10-20 ms. It is not safe for concurrent use.
type Yielder struct {
	sender, receiver *os.File
	raw              syscall.RawConn
	// attempt is the callback for raw.Read.
	attempt func(descriptor uintptr) (isDone bool)
}

// NewYielder opens a socket pair, which Close releases.
func NewYielder() (*Yielder, error) {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, fmt.Errorf("create socket pair: %w", err)
	}
	var files [2]*os.File
	for index, descriptor := range descriptors {
		syscall.CloseOnExec(descriptor)
		_ = syscall.SetNonblock(descriptor, true) // Fails only for an invalid descriptor.
		files[index] = os.NewFile(uintptr(descriptor), "yielder")
	}
	yielder := &Yielder{sender: files[0], receiver: files[1]}
	yielder.raw, _ = yielder.receiver.SyscallConn() // Fails only for a nil file.
	message, isSent := make([]byte, 1), false
	yielder.attempt = func(descriptor uintptr) bool {
		if isSent {
			_, _ = receiveBytes(descriptor, message)
			isSent = false
		} else {
			_, errno := sendBytes(uintptr(descriptors[0]), message)
			isSent = errno == 0
		}
		return !isSent
	}
	return yielder, nil
}

// Yield waits for a poll of the network, by sending a byte to itself, and then
// for the goroutines that the poll has made runnable.
func (y *Yielder) Yield() {
	_ = y.raw.Read(y.attempt)
	runtime.Gosched()
}

// Close implements io.Closer.
func (y *Yielder) Close() error { return errors.Join(y.sender.Close(), y.receiver.Close()) }
