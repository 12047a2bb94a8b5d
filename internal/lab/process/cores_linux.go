package process

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// affinityMutex serializes changes of this process's affinity, and the starts that depend on it.
var affinityMutex sync.Mutex

// ReserveCores takes coreCount cores away from this process and from its later children,
// until release. A child runs on them through Command.Cores.
func ReserveCores(coreCount int) (cores []int, release func() error, err error) {
	err = changeAffinity(func(usable *unix.CPUSet) error {
		if usable.Count() <= coreCount {
			return fmt.Errorf("%d cores cannot be reserved: this process has %d, and needs one itself", coreCount, usable.Count())
		}
		for index := 0; len(cores) < coreCount; index++ {
			if usable.IsSet(index) {
				usable.Clear(index)
				cores = append(cores, index)
			}
		}
		return nil
	})
	return cores, func() error {
		return changeAffinity(func(usable *unix.CPUSet) error {
			addCores(usable, cores)
			return nil
		})
	}, err
}

func addCores(set *unix.CPUSet, cores []int) {
	for _, index := range cores {
		set.Set(index)
	}
}

func changeAffinity(change func(*unix.CPUSet) error) error {
	affinityMutex.Lock()
	defer affinityMutex.Unlock()
	var usable unix.CPUSet
	if err := unix.SchedGetaffinity(0, &usable); err != nil {
		return err
	}
	if err := change(&usable); err != nil {
		return err
	}
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if setErr := unix.SchedSetaffinity(thread.PID, &usable); !errors.Is(setErr, unix.ESRCH) {
			err = errors.Join(err, setErr)
		}
	}
	return err
}

// startOnCores relies on a child inheriting the affinity of the thread that starts it.
func startOnCores(child *exec.Cmd, cores []int) error {
	if len(cores) == 0 {
		return child.Start()
	}
	affinityMutex.Lock()
	defer affinityMutex.Unlock()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var usable, reserved unix.CPUSet
	addCores(&reserved, cores)
	if err := errors.Join(unix.SchedGetaffinity(0, &usable), unix.SchedSetaffinity(0, &reserved)); err != nil {
		return err
	}
	return errors.Join(child.Start(), unix.SchedSetaffinity(0, &usable))
}
