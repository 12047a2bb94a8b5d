package hosts

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	exitPollInterval = 10 * time.Millisecond
	exitTimeout      = time.Minute
)

// daemon is a process that outlives the command which starts it. A file holds its ID and its start
// time, so that a later command never signals another process with the same ID.
type daemon struct {
	name             string
	pidPath, logPath string
	executable       string
	arguments        []string
	environment      []string
}

// readStatus is false unless the process is running or stopped.
func (d daemon) readStatus() (status procfs.ProcStat, exists bool) {
	var (
		pid       int
		startTick uint64
	)
	content, _ := os.ReadFile(d.pidPath) // Without the file there is no process.
	if _, err := fmt.Sscan(string(content), &pid, &startTick); err != nil {
		return status, false
	}
	status, err := readProcess(pid)
	return status, err == nil && status.Starttime == startTick && (status.State != "Z" || status.NumThreads > 1)
}

func readProcess(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// ensureStarted does nothing if the process exists.
func (d daemon) ensureStarted() error {
	if _, exists := d.readStatus(); exists {
		return nil
	}
	log, err := os.OpenFile(d.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	child := exec.Command(d.executable, d.arguments...)
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), d.environment...), log, log
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := child.Start(); err != nil {
		return fmt.Errorf("start %s: %w", d.name, err)
	}
	status, err := readProcess(child.Process.Pid)
	if err == nil {
		err = os.WriteFile(d.pidPath, fmt.Appendln(nil, status.PID, status.Starttime), 0o600)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("record the process of %s: %w", d.name, err), child.Process.Kill())
	}
	go func() { _ = child.Wait() }() // The sampler reports an exit.
	return nil
}

func (d daemon) sendSignal(signal syscall.Signal) error {
	status, exists := d.readStatus()
	if !exists {
		return nil
	}
	if err := syscall.Kill(status.PID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send %s to %s: %w", signal, d.name, err)
	}
	return nil
}

// killProcess returns when the process has exited.
func (d daemon) killProcess() error {
	if err := d.sendSignal(syscall.SIGKILL); err != nil {
		return err
	}
	for start := time.Now(); time.Since(start) < exitTimeout; time.Sleep(exitPollInterval) {
		if _, exists := d.readStatus(); exists {
			continue
		}
		if err := os.Remove(d.pidPath); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	return fmt.Errorf("%s has not exited %v after SIGKILL", d.name, exitTimeout)
}
