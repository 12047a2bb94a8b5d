package subprocess

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

const (
	// reaperName is the reaper's whole command line. The program's arguments go
	// through standard input, so that a search for the program does not find the reaper.
	reaperName = "gulmora-reaper"
	// killInterval is the time between scans for descendants that were forked during the previous scan.
	killInterval = 50 * time.Millisecond
)

type startRequest struct {
	Arguments, Environment []string
	// HeldFileCount descriptors follow standard error.
	HeldFileCount int
}

type startReport struct {
	ProgramID int
	Error     string
}

func init() {
	if len(os.Args) == 1 && os.Args[0] == reaperName {
		runReaper()
		syscall.Exit(0) // os.Exit sleeps for a second in builds with the race detector.
	}
}

// runReaper reads a startRequest from standard input, and writes a startReport
// and later the exit status to standard output. It returns when it has no
// descendant. It kills the tree when the program exits or standard input ends.
func runReaper() {
	terminate := make(chan os.Signal, 1)
	signal.Notify(terminate, syscall.SIGTERM)
	// The parent's death causes these. Unlike signal.Ignore, a handler is not inherited.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE, syscall.SIGHUP)
	reports := gob.NewEncoder(os.Stdout)
	programID, err := startProgram()
	if err != nil {
		_ = reports.Encode(startReport{Error: err.Error()})
		return
	}
	_ = reports.Encode(startReport{ProgramID: programID})

	inputEnded, programExited := make(chan struct{}), make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		close(inputEnded)
	}()
	go func() {
		<-terminate
		_ = syscall.Kill(-programID, syscall.SIGTERM)
		_ = syscall.Kill(-programID, syscall.SIGCONT)
	}()
	go func() {
		select {
		case <-inputEnded:
		case <-programExited:
		}
		killTreeRepeatedly(programID)
	}()
	status := reapChildren(programID, programExited)
	_ = reports.Encode(formatStatus(status))
}

func startProgram() (programID int, err error) {
	var request startRequest
	if err := gob.NewDecoder(os.Stdin).Decode(&request); err != nil {
		return 0, err
	}
	if err := adoptOrphans(); err != nil {
		return 0, fmt.Errorf("become a subreaper: %w", err)
	}
	for index := range request.HeldFileCount {
		syscall.CloseOnExec(syscall.Stderr + 1 + index)
	}
	program := exec.Command(request.Arguments[0], request.Arguments[1:]...)
	program.Env = append(os.Environ(), request.Environment...)
	program.Stdout, program.Stderr = os.Stderr, os.Stderr
	program.SysProcAttr = NewAttributes()
	if err := program.Start(); err != nil {
		return 0, err
	}
	if err := killGroupAtExit(program.Process.Pid); err != nil {
		fmt.Fprintf(os.Stderr, "WARNING: the program's descendants may outlive a killed %s: %v\n", reaperName, err)
	}
	return program.Process.Pid, nil
}

// reapChildren returns the program's status once no child is left.
func reapChildren(programID int, programExited chan<- struct{}) (programStatus syscall.WaitStatus) {
	for {
		var status syscall.WaitStatus
		childID, err := syscall.Wait4(-1, &status, 0, nil)
		if errors.Is(err, syscall.ECHILD) {
			return programStatus
		}
		if childID == programID {
			// Where orphans cannot be adopted, the next call finds no child.
			_ = syscall.Kill(-programID, syscall.SIGKILL)
			programStatus, programID = status, 0
			close(programExited)
		}
	}
}

// killTreeRepeatedly runs until the reaper exits.
func killTreeRepeatedly(groupID int) {
	_ = syscall.Kill(-groupID, syscall.SIGKILL)
	for {
		killDescendants()
		time.Sleep(killInterval)
	}
}

func formatStatus(status syscall.WaitStatus) string {
	if status.Signaled() {
		return "signal: " + status.Signal().String()
	}
	return fmt.Sprint("exit status ", status.ExitStatus())
}
