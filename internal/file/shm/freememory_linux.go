package shm

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
)

// memoryPool is the machine's memory, or a cgroup's. availableBytes includes the page cache.
type memoryPool struct {
	name                       string
	totalBytes, availableBytes int64
}

// CheckFreeMemory fails unless the machine and every cgroup have neededBytes beyond a reserve. The kernel cannot reclaim shared
// or locked memory, and would kill an engine instead. The reserve holds an engine's own copy of the groupBytes
// of weights, and is between a twentieth and a quarter of the pool.
func CheckFreeMemory(neededBytes, groupBytes int64) error {
	return checkFreeMemory(os.DirFS("/"), neededBytes, groupBytes)
}

func checkFreeMemory(root fs.FS, neededBytes, groupBytes int64) error {
	for _, pool := range listMemoryPools(root) {
		if reserveBytes := min(max(groupBytes, pool.totalBytes/20), pool.totalBytes/4); pool.availableBytes-neededBytes < reserveBytes {
			return fmt.Errorf("%w: %s has %s available, of which %s is reserved for engines",
				ErrNoMemory, pool.name, humanize.Bytes(uint64(max(pool.availableBytes, 0))), humanize.Bytes(uint64(reserveBytes)))
		}
	}
	return nil
}

// checkFreeSpace fails unless the tmpfs can hold groupBytes at all, and has neededBytes beyond a reserve.
// An engine's ranks communicate through the same tmpfs, and crash if it is full.
func checkFreeSpace(status unix.Statfs_t, neededBytes, groupBytes int64) error {
	const minReserveBytes = 1 << 30
	totalBytes, freeBytes := int64(status.Blocks)*status.Bsize, int64(status.Bavail)*status.Bsize
	reserveBytes := min(max(totalBytes/20, minReserveBytes), totalBytes/2)
	// A tmpfs without a size limit reports no blocks.
	if totalBytes > 0 && min(totalBytes-groupBytes, freeBytes-neededBytes) < reserveBytes {
		return fmt.Errorf("%w: the files need %s, and %s has %s of %s free, of which %s is reserved for engines", ErrNoMemory, humanize.Bytes(uint64(groupBytes)),
			parentPath, humanize.Bytes(uint64(freeBytes)), humanize.Bytes(uint64(totalBytes)), humanize.Bytes(uint64(reserveBytes)))
	}
	return nil
}

// cgroupLayout has the names of one cgroup version.
type cgroupLayout struct{ mountPath, limitFile, usageFile, statisticPrefix string }

var (
	cgroupVersion1 = cgroupLayout{"sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"}
	cgroupVersion2 = cgroupLayout{"sys/fs/cgroup", "memory.max", "memory.current", ""}
)

func listMemoryPools(root fs.FS) (pools []memoryPool) {
	const kibibyte = 1 << 10
	values := readStatistics(root, "proc/meminfo")
	machine := memoryPool{"the machine", values["MemTotal:"] * kibibyte, values["MemAvailable:"] * kibibyte}
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup") // The file is absent without cgroups.
	for line := range strings.Lines(string(memberships)) {
		switch fields := strings.SplitN(strings.TrimSpace(line), ":", 3); {
		case len(fields) < 3:
		case fields[1] == "":
			pools = append(pools, cgroupVersion2.listPools(root, fields[2], machine.totalBytes)...)
		case slices.Contains(strings.Split(fields[1], ","), "memory"):
			pools = append(pools, cgroupVersion1.listPools(root, fields[2], machine.totalBytes)...)
		}
	}
	return append(pools, machine)
}

// listPools returns the cgroup and its ancestors that have a limit below machineBytes.
func (l cgroupLayout) listPools(root fs.FS, cgroup string, machineBytes int64) (pools []memoryPool) {
	for ; ; cgroup = path.Dir(cgroup) {
		directory := path.Join(l.mountPath, cgroup)
		if limit, err := readNumber(root, path.Join(directory, l.limitFile)); err == nil && limit < machineBytes {
			usage, _ := readNumber(root, path.Join(directory, l.usageFile)) // It exists beside the limit.
			values := readStatistics(root, path.Join(directory, "memory.stat"))
			cachedBytes := values[l.statisticPrefix+"active_file"] + values[l.statisticPrefix+"inactive_file"]
			pools = append(pools, memoryPool{"cgroup " + cgroup, limit, limit - usage + cachedBytes})
		}
		if cgroup == path.Dir(cgroup) {
			return pools
		}
	}
}

func readNumber(root fs.FS, filePath string) (int64, error) {
	content, err := fs.ReadFile(root, filePath)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64)
}

// readStatistics parses lines that begin with a name and a number. An unreadable file has none.
func readStatistics(root fs.FS, filePath string) map[string]int64 {
	content, _ := fs.ReadFile(root, filePath)
	values := map[string]int64{}
	for line := range strings.Lines(string(content)) {
		if fields := strings.Fields(line); len(fields) >= 2 {
			values[fields[0]], _ = strconv.ParseInt(fields[1], 10, 64)
		}
	}
	return values
}
