package subprocess

import (
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// findOwnExecutable returns a path that stays valid when an upgrade replaces the binary.
func findOwnExecutable() (string, error) { return "/proc/self/exe", nil }

func adoptOrphans() error { return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// killGroupAtExit makes the kernel send SIGKILL to a process group when this process exits, however it does. Pdeathsig
// reaches only a child. Whichever end of the pipe the kernel closes first raises the signal of the other.
func killGroupAtExit(groupID int) error {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	for _, end := range ends {
		for _, setting := range [][2]int{{unix.F_SETOWN, -groupID}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
			if _, err := unix.FcntlInt(uintptr(end), setting[0], setting[1]); err != nil {
				return err
			}
		}
	}
	return nil
}

func killDescendants() {
	for _, descendant := range listDescendants(os.Getpid()) {
		_ = syscall.Kill(descendant.PID, syscall.SIGKILL)
	}
}

// listDescendants omits processes that exit during the call.
func listDescendants(ancestorID int) []procfs.ProcStat {
	processes, _ := procfs.AllProcs()
	children := map[int][]procfs.ProcStat{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], stat)
		}
	}
	descendants := children[ancestorID]
	for index := 0; index < len(descendants); index++ {
		descendants = append(descendants, children[descendants[index].PID]...)
		delete(children, descendants[index].PID)
	}
	return descendants
}

// SampleActivity reads the state of every process on the machine, so it takes milliseconds.
func (t *Tree) SampleActivity() Activity {
	var activity Activity
	for _, descendant := range listDescendants(t.reaper.Pid) {
		activity.CPUTime += time.Duration(descendant.CPUTime() * float64(time.Second))
		if descendant.State == "T" {
			activity.StoppedProcessID = descendant.PID
		}
	}
	return activity
}
