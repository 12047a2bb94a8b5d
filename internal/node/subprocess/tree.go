package subprocess

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// outputCloseTimeout bounds the wait for processes that hold the output pipe after the reaper has exited.
const outputCloseTimeout = 200 * time.Millisecond

// TreeOptions describes the program of a Tree.
type TreeOptions struct {
	// Arguments begins with the program.
	Arguments []string
	// Environment holds NAME=value entries that are added to the caller's environment.
	Environment []string
	// Output receives standard output and standard error.
	Output io.Writer
	// HeldFiles stay open until the whole tree has exited, even if the caller is killed.
	HeldFiles []*os.File
}

// Tree is a program and all of its descendants.
type Tree struct {
	programID int
	reaper    *os.Process
	// Closing reaperInput makes the reaper kill the tree.
	reaperInput io.Closer
	exited      chan struct{}
	// exitStatus is set before exited is closed.
	exitStatus string
}

// Activity is a sample of the processes of a Tree.
type Activity struct {
	// CPUTime is the total of the running processes since their start.
	CPUTime time.Duration
	// StoppedProcessID is a process that a signal has stopped, or 0.
	StoppedProcessID int
}

// StartTree starts the program of options.
func StartTree(options TreeOptions) (*Tree, error) {
	executable, err := findOwnExecutable()
	if err != nil {
		return nil, err
	}
	reaper := &exec.Cmd{
		Path: executable, Args: []string{reaperName}, Stderr: options.Output, ExtraFiles: options.HeldFiles,
		WaitDelay: outputCloseTimeout, SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	input, inputError := reaper.StdinPipe()
	output, outputError := reaper.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, err
	}
	if err := reaper.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", reaperName, err)
	}
	reports := gob.NewDecoder(output)
	programID, err := requestStart(input, reports, startRequest{options.Arguments, options.Environment, len(options.HeldFiles)})
	if err != nil {
		_ = input.Close()
		_ = reaper.Wait()
		return nil, err
	}
	tree := &Tree{programID: programID, reaper: reaper.Process, reaperInput: input, exited: make(chan struct{})}
	go func() {
		defer close(tree.exited)
		if err := reports.Decode(&tree.exitStatus); err != nil {
			_ = syscall.Kill(-programID, syscall.SIGKILL)
			tree.exitStatus = "the loss of its " + reaperName
		}
		_ = reaper.Wait() // exitStatus describes every outcome.
	}()
	return tree, nil
}

func requestStart(input io.Writer, reports *gob.Decoder, request startRequest) (programID int, err error) {
	if err := gob.NewEncoder(input).Encode(request); err != nil {
		return 0, fmt.Errorf("write to %s: %w", reaperName, err)
	}
	var report startReport
	if err := reports.Decode(&report); err != nil {
		return 0, fmt.Errorf("read from %s: %w", reaperName, err)
	}
	if report.Error != "" {
		return 0, errors.New(report.Error)
	}
	return report.ProgramID, nil
}

// ProcessID returns the ID of the program, which is also that of its process group.
func (t *Tree) ProcessID() int { return t.programID }

// Exited is closed when every process of the tree has exited.
func (t *Tree) Exited() <-chan struct{} { return t.exited }

// WaitForExit describes how the program ended, such as "exit status 3".
func (t *Tree) WaitForExit() string {
	<-t.exited
	return t.exitStatus
}

// Stop sends SIGTERM to the program's process group, and SIGKILL to the whole
// tree once the program has exited or timeout has passed. It returns when every
// process has exited.
func (t *Tree) Stop(timeout time.Duration) {
	_ = t.reaper.Signal(syscall.SIGTERM)
	timer := time.AfterFunc(timeout, func() { _ = t.reaperInput.Close() })
	defer timer.Stop()
	<-t.exited
}
