package shm

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const ownerVariable = "GULMORA_TEST_SHM_OWNER"

// TestMain is also a process that holds a Directory until it is killed.
func TestMain(m *testing.M) {
	owner := os.Getenv(ownerVariable)
	if owner == "" {
		os.Exit(m.Run())
	}
	directory, err := CreateDirectory(owner)
	if err == nil {
		_, err = CreateFile(filepath.Join(directory.Path, "weights"), 1, 1)
	}
	if err != nil {
		panic(err)
	}
	fmt.Println(directory.Path, directory.cleaner.Process.Pid)
	time.Sleep(time.Minute)
}

func startOwner(t *testing.T, owner string) (process *exec.Cmd, path string, cleanerID int) {
	t.Helper()
	process = exec.CommandContext(t.Context(), os.Args[0])
	process.Env, process.SysProcAttr = append(os.Environ(), ownerVariable+"="+owner), &syscall.SysProcAttr{Setpgid: true}
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	_, err = fmt.Fscan(bufio.NewReader(output), &path, &cleanerID)
	require.NoError(t, err)
	return process, path, cleanerID
}

func TestKilledProcessGroupLeavesNoDirectory(t *testing.T) {
	process, path, _ := startOwner(t, rand.Text())
	require.DirExists(t, path)
	require.NoError(t, syscall.Kill(-process.Process.Pid, syscall.SIGKILL))
	require.Error(t, process.Wait())
	require.Eventually(t, func() bool { _, err := os.Stat(path); return os.IsNotExist(err) }, time.Minute, time.Millisecond)
}

func TestOnlyOrphansAreRemoved(t *testing.T) {
	owner := rand.Text()
	process, path, cleanerID := startOwner(t, owner)
	require.NoError(t, syscall.Kill(cleanerID, syscall.SIGKILL))
	RemoveOrphans(owner)
	require.DirExists(t, path)

	require.NoError(t, process.Process.Kill())
	require.Error(t, process.Wait())
	require.DirExists(t, path)
	RemoveOrphans(owner)
	require.NoDirExists(t, path)
}

func TestSystemdUnitRemovesTheDirectories(t *testing.T) {
	unit, err := os.ReadFile("../../../deploy/gulmora@.service")
	require.NoError(t, err)
	require.Contains(t, string(unit), filepath.Join(parentPath, namePrefix+"%i-*"))
}

func TestAllocationLeavesAReserveInTheTmpfs(t *testing.T) {
	const gibibyte = 1 << 30
	status := unix.Statfs_t{Bsize: gibibyte, Blocks: 100, Bavail: 6}
	require.NoError(t, checkFreeSpace(status, gibibyte, 95*gibibyte))
	require.ErrorIs(t, checkFreeSpace(status, gibibyte+1, 2*gibibyte), ErrNoMemory)
	require.ErrorIs(t, checkFreeSpace(status, 1, 96*gibibyte), ErrNoMemory)
	require.NoError(t, checkFreeSpace(unix.Statfs_t{Bsize: 4096}, gibibyte, gibibyte))
}

func TestAllocationLeavesAReserveInEachPool(t *testing.T) {
	const gibibyte = 1 << 30
	newRoot := func(files ...string) fstest.MapFS {
		root := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal: 104857600 kB\nMemAvailable: 52428800 kB\n")}}
		for _, file := range files {
			path, content, _ := strings.Cut(file, "=")
			root[path] = &fstest.MapFile{Data: []byte(content)}
		}
		return root
	}
	for name, test := range map[string]struct {
		root                   fstest.MapFS
		groupBytes, spareBytes int64
		pool                   string
	}{
		"small version":  {newRoot(), 1, 45 * gibibyte, "the machine"},
		"medium version": {newRoot(), 10 * gibibyte, 40 * gibibyte, "the machine"},
		"large version":  {newRoot(), 60 * gibibyte, 25 * gibibyte, "the machine"},
		"parent in cgroup v2": {newRoot("proc/self/cgroup=0::/slice/unit\n", "sys/fs/cgroup/slice/unit/memory.max=max\n",
			"sys/fs/cgroup/slice/memory.max=10000\n", "sys/fs/cgroup/slice/memory.current=9000\n",
			"sys/fs/cgroup/slice/memory.stat=shmem 4000\nactive_file 1000\ninactive_file 2000\n"), 1000, 3000, "cgroup /slice"},
		"container in cgroup v1": {newRoot("proc/self/cgroup=4:cpu:/other\n3:memory:/docker/id\n0::/\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes=10000\n", "sys/fs/cgroup/memory/memory.usage_in_bytes=9000\n",
			"sys/fs/cgroup/memory/memory.stat=total_active_file 1000\n"), 1000, 1000, "cgroup /"},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, checkFreeMemory(test.root, test.spareBytes, test.groupBytes))
			err := checkFreeMemory(test.root, test.spareBytes+1, test.groupBytes)
			require.ErrorIs(t, err, ErrNoMemory)
			require.ErrorContains(t, err, test.pool+" has")
		})
	}
}
