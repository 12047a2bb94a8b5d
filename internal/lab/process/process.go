// Package process runs child processes that end when their supervisor does.
//
// A child's standard input is a pipe from the supervisor. The child must exit
// when that pipe closes, which also happens if the supervisor is killed.
package process

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"

	"github.com/gulmora/gulmora/internal/node/subprocess"
)

// Command describes a child.
type Command struct {
	Executable string
	Arguments  []string
	// Environment is appended to the supervisor's environment.
	Environment []string
	// LogPath is the file to which standard output and standard error are appended.
	LogPath string
	// Cores is a result of ReserveCores, or nil for the supervisor's own cores.
	Cores []int
}

// Process is one run of a child.
type Process struct {
	command *exec.Cmd
	input   io.Writer
	exited  chan struct{}
}

// Start starts a child in its own process group, so that a terminal's SIGINT
// reaches only the supervisor.
func Start(command Command) (*Process, error) {
	logFile, err := os.OpenFile(command.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = logFile.Close() }()

	child := exec.Command(command.Executable, command.Arguments...)
	child.Env = append(os.Environ(), command.Environment...)
	child.Stdout, child.Stderr = logFile, logFile
	child.SysProcAttr = subprocess.NewAttributes()
	input, err := child.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := startOnCores(child, command.Cores); err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Executable, err)
	}
	process := &Process{command: child, input: input, exited: make(chan struct{})}
	go func() {
		_ = child.Wait() // ExitState reports the outcome.
		close(process.exited)
	}()
	return process, nil
}

// PID returns the process ID.
func (p *Process) PID() int { return p.command.Process.Pid }

// Input returns the child's standard input.
func (p *Process) Input() io.Writer { return p.input }

// Exited returns a channel that is closed when the child has exited.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// ExitState waits for the child to exit and returns its status and resource usage.
func (p *Process) ExitState() *os.ProcessState {
	<-p.exited
	return p.command.ProcessState
}

// Signal sends a signal. A child that has already exited is not an error.
func (p *Process) Signal(signal syscall.Signal) error {
	if err := p.command.Process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send %s to process %d: %w", signal, p.PID(), err)
	}
	return nil
}

// Kill sends SIGKILL and waits for the child to exit.
func (p *Process) Kill() error {
	if err := p.Signal(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.exited
	return nil
}
