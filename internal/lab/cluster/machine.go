package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/inject"
	"github.com/gulmora/gulmora/internal/lab/process"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
	"github.com/gulmora/gulmora/internal/worker/engine/openai"
)

// timeSlice is how long a slowed process runs between two SIGSTOPs.
const timeSlice = 10 * time.Millisecond

// machine supervises one node. Its process state is a function of its active
// faults, so overlapping faults compose: the node starts again only when the
// last fault that keeps it down ends.
type machine struct {
	node              clusterfile.Node
	command           process.Command
	snapshotDirectory string
	reportFailure     func(error)

	mutex  sync.Mutex
	faults []*Injection
	// process is nil while the node is down.
	process *process.Process
	// isRetired is set once the lab has ended the run of process, which may
	// still exist: frozen by a silent crash, or shutting down.
	isRetired     bool
	isDescheduled bool
	isClosed      bool
	// hasHadFullDisk is set once process has been told that its disk is full.
	hasHadFullDisk bool
	// sentState is the last state that process received, or nil.
	sentState     *inject.State
	nextDiskState fault.DiskState
	stopTimes     []time.Time
}

func (m *machine) addFault(injection *Injection) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults = append(m.faults, injection)
	if injection.Spec.Disk != "" {
		m.nextDiskState = injection.Spec.Disk
	}
	if injection.Spec.Kind == fault.SlowMachine && injection.Spec.Factor > 1 {
		go m.throttleProcessor(injection)
	}
	return m.reconcile()
}

func (m *machine) removeFaults(matches func(*Injection) bool) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults = slices.DeleteFunc(m.faults, matches)
	return m.reconcile()
}

func (m *machine) start() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.reconcile()
}

// engineExitTimeout bounds the wait for the model servers of a killed worker.
const engineExitTimeout = 30 * time.Second

// close kills the node and prevents any later start.
func (m *machine) close() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
	ctx, cancel := context.WithTimeout(context.Background(), engineExitTimeout)
	defer cancel()
	return errors.Join(m.reconcile(), openai.WaitForServers(ctx, m.node.DataDir))
}

func (m *machine) getProcess() *process.Process {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.process
}

// throttleProcessor lets the node run for one time slice in every Factor, while
// injection is active.
func (m *machine) throttleProcessor(injection *Injection) {
	for isActive := true; isActive; {
		m.mutex.Lock()
		isActive = !m.isClosed && slices.Contains(m.faults, injection)
		m.isDescheduled = isActive && !m.isDescheduled
		delay := timeSlice
		if m.isDescheduled {
			delay = time.Duration(float64(timeSlice) * (injection.Spec.Factor - 1))
		}
		err := m.applyRunState()
		m.mutex.Unlock()
		if err != nil {
			m.reportFailure(err)
		}
		time.Sleep(delay)
	}
}

// watchProcess reports an exit that the lab did not cause.
func (m *machine) watchProcess(child *process.Process) {
	<-child.Exited()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process != child {
		return
	}
	m.process = nil
	m.stopTimes = append(m.stopTimes, time.Now())
	if err := m.handleExit(child); err != nil {
		m.reportFailure(err)
	}
}

// The methods below require m.mutex.

// handleExit accepts that a control node stops when a write finds its disk full.
// The node starts again once that fault has ended.
func (m *machine) handleExit(child *process.Process) error {
	if m.node.Role == core.RoleControl && m.hasHadFullDisk && strings.Contains(findFatalLine(m.command.LogPath), syscall.ENOSPC.Error()) {
		if m.hasFault(fault.FullDisk) {
			return nil
		}
		return m.reconcile()
	}
	if m.isRetired && child.ExitState().Success() {
		return nil
	}
	return newExitError(string(m.node.Name), child, m.command.LogPath)
}

func (m *machine) hasFault(kinds ...fault.Kind) bool {
	return slices.ContainsFunc(m.faults, func(injection *Injection) bool { return slices.Contains(kinds, injection.Spec.Kind) })
}

func (m *machine) reconcile() error {
	var err error
	switch {
	case m.isClosed || m.hasFault(fault.Crash):
		err = m.killProcess()
	case m.hasFault(fault.SilentCrash):
		// A frozen process keeps its sockets open, so its peers see no reset
		// until the machine returns, as after a power loss.
		m.isRetired = true
		m.stopTimes = append(m.stopTimes, time.Now())
	case m.hasFault(fault.Shutdown):
		if m.process != nil && !m.isRetired {
			m.isRetired = true
			err = m.process.Signal(syscall.SIGTERM)
		}
	case m.process == nil || m.isRetired:
		err = m.restartProcess()
	default:
		m.sendInjectedState()
	}
	if err = errors.Join(err, m.applyRunState()); err != nil {
		return fmt.Errorf("%s: %w", m.node.Name, err)
	}
	return nil
}

func (m *machine) applyRunState() error {
	switch {
	case m.process == nil:
		return nil
	case m.isDescheduled || m.hasFault(fault.Pause, fault.SilentCrash):
		return m.process.Signal(syscall.SIGSTOP)
	default:
		return m.process.Signal(syscall.SIGCONT)
	}
}

func (m *machine) killProcess() error {
	if m.process == nil {
		return nil
	}
	err := m.process.Kill()
	m.process = nil
	m.stopTimes = append(m.stopTimes, time.Now())
	return err
}

func (m *machine) restartProcess() (err error) {
	if err := m.killProcess(); err != nil {
		return err
	}
	if err := m.replaceDisk(m.nextDiskState); err != nil {
		return err
	}
	m.nextDiskState, m.isRetired, m.hasHadFullDisk, m.sentState = "", false, false, nil
	if m.process, err = process.Start(m.command); err != nil {
		return err
	}
	go m.watchProcess(m.process)
	m.sendInjectedState()
	return nil
}

func (m *machine) sendInjectedState() {
	var state inject.State
	for _, injection := range m.faults {
		state.AddFault(injection.Spec)
	}
	if m.sentState != nil && *m.sentState == state {
		return // Repeated messages would fill the pipe of a paused node.
	}
	m.sentState, m.hasHadFullDisk = &state, m.hasHadFullDisk || state.Disk.Full
	// A write fails only if the node has exited, which watchProcess reports.
	_ = json.NewEncoder(m.process.Input()).Encode(state)
}
