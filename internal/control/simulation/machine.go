package simulation

import (
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
)

// wallClockOrigin is the true wall time at which a run starts.
var wallClockOrigin = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// process is the program that a machine runs.
type process interface {
	start()
	// discardState drops what the process held in memory.
	discardState()
}

// machine has a clock and runs one process, which can crash or pause.
type machine struct {
	core.Member
	world   *world
	index   int // In world.machines.
	process process

	// crashCount is the number of crashes that have not ended.
	crashCount int
	// incarnation increases with each start and each crash.
	incarnation core.Incarnation
	pausedUntil time.Duration

	clockRate              float64
	bootOffset, wallOffset time.Duration
	// bootStoppedUntil is the end of a pause that the boot clock does not count.
	bootStoppedUntil time.Duration
}

func (w *world) addMachine(name core.NodeName, role core.Role, site core.SiteName, process process) *machine {
	added := w.newMachine(newMember(name, role, site), process)
	w.machines = append(w.machines, added)
	return added
}

// newMachine returns a machine that is not on the network until it is appended to w.machines.
func (w *world) newMachine(member core.Member, process process) *machine {
	return &machine{
		Member:     member,
		world:      w,
		index:      len(w.machines),
		process:    process,
		clockRate:  1 + chooseOne(w.random, -1.0, 0, 1)*w.parameters.coordinator.MaxClockRateError,
		bootOffset: w.drawUniform(time.Minute, 1000*time.Hour),
		wallOffset: w.drawUniform(0, time.Second),
	}
}

func newMember(name core.NodeName, role core.Role, site core.SiteName) core.Member {
	return core.Member{Name: name, Role: role, Site: site, Address: string(name) + ".invalid:7400"}
}

// Now implements clock.Clock.
func (m *machine) Now() clock.Reading {
	return clock.Reading{
		Boot: clock.Instant(m.bootOffset + m.toLocalDuration(max(m.world.now, m.bootStoppedUntil))),
		Wall: wallClockOrigin.Add(m.wallOffset + m.toLocalDuration(m.world.now)),
	}
}

func (m *machine) toLocalDuration(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * m.clockRate)
}

func (m *machine) isRunning() bool { return m.crashCount == 0 }

func (m *machine) isPaused() bool { return m.world.now < m.pausedUntil }

// setTimer calls run after localDelay on the machine's clock.
func (m *machine) setTimer(localDelay time.Duration, run func()) {
	incarnation := m.incarnation
	m.world.runAfter(time.Duration(math.Ceil(float64(localDelay)/m.clockRate)), func() { m.runInProcess(incarnation, run) })
}

// runInProcess calls run once the process is not paused, unless incarnation ends first.
func (m *machine) runInProcess(incarnation core.Incarnation, run func()) {
	switch {
	case incarnation != m.incarnation || !m.isRunning():
	case m.isPaused():
		m.world.runAfter(m.pausedUntil-m.world.now, func() { m.runInProcess(incarnation, run) })
	default:
		run()
	}
}

func (m *machine) startProcess() {
	m.incarnation++
	if m.process != nil {
		m.process.start()
	}
}

// crashProcess stops the process until the matching call of endCrash.
func (m *machine) crashProcess() {
	m.crashCount++
	m.incarnation++
	m.process.discardState()
}

func (m *machine) endCrash() {
	m.crashCount--
	if m.isRunning() {
		m.world.logger.Info("process started", "node", m.Name)
		m.startProcess()
	}
}

func (m *machine) crashFor(length time.Duration) {
	m.crashProcess()
	m.pausedUntil = m.bootStoppedUntil
	m.world.runAfter(length, m.endCrash)
}

func (m *machine) pauseFor(length time.Duration) {
	m.pausedUntil = max(m.pausedUntil, m.world.now+length)
}

// freezeFor is a pause by a hypervisor, which only the wall clock reveals.
func (m *machine) freezeFor(length time.Duration) {
	if m.isPaused() {
		return
	}
	m.pauseFor(length)
	m.bootStoppedUntil = m.pausedUntil
	m.bootOffset -= m.toLocalDuration(m.pausedUntil) - m.toLocalDuration(m.world.now)
}
