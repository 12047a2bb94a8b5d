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
