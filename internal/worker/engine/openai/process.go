package openai

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/gulmora/gulmora/internal/node/subprocess"
)

const (
	// outputTailSize is the number of output bytes that an exit error quotes.
	outputTailSize = 400
	// outputCloseTimeout bounds the wait for descendants that hold the output pipe.
	outputCloseTimeout = 200 * time.Millisecond
)

// process is a server and its descendants, in one process group.
type process struct {
	groupID int
	exited  chan struct{}
	// exitError is set before exited is closed, and is never nil afterward.
	exitError error
}

func startProcess(arguments, environment []string, logger *slog.Logger) (*process, error) {
	output := &outputLogger{logger: logger}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), environment...)
	command.Stdout, command.Stderr = output, output
	command.WaitDelay = outputCloseTimeout
	command.SysProcAttr = subprocess.NewAttributes()
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start engine: %w", err)
	}
	logger.Info("engine process started", "pid", command.Process.Pid)
	started := &process{groupID: command.Process.Pid, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // ProcessState describes every outcome, status 0 included.
		started.signalGroup(syscall.SIGKILL)
		started.exitError = fmt.Errorf("engine process ended with %v, last output %q", command.ProcessState, bytes.TrimSpace(output.tail))
		close(started.exited)
	}()
	return started, nil
}

func (p *process) signalGroup(signal syscall.Signal) {
	select {
	case <-p.exited: // The group ID may have been reused.
	default:
		_ = syscall.Kill(-p.groupID, signal)
	}
}

// stop sends SIGTERM, and SIGKILL after timeout. It returns once the process has exited.
func (p *process) stop(timeout time.Duration) {
	p.signalGroup(syscall.SIGTERM)
	timer := time.AfterFunc(timeout, func() { p.signalGroup(syscall.SIGKILL) })
	defer timer.Stop()
	<-p.exited
}

// outputLogger logs a process's output at debug level, because servers may
// print prompts, and keeps its end.
type outputLogger struct {
	logger *slog.Logger
	tail   []byte
}

func (o *outputLogger) Write(data []byte) (int, error) {
	o.logger.Debug("engine output", "text", string(data))
	o.tail = append(o.tail, data...)
	o.tail = o.tail[max(0, len(o.tail)-outputTailSize):]
	return len(data), nil
}
