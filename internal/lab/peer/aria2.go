package peer

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/process"
)

const (
	completionSuffix = ".complete"
	// completionHook runs when all pieces of a torrent are verified. Its third
	// argument is the data file.
	completionHook     = "#!/bin/sh\n: > \"$3" + completionSuffix + "\"\n"
	completionHookName = "on-complete"
)

// commonOptions lift aria2's limits on peers and seeding, and
// keep it from contacting anything but the lab's tracker and nodes.
var commonOptions = []string{
	"--bt-request-peer-speed-limit=100M", "--bt-max-peers=0", "--file-allocation=none", "--seed-ratio=0",
	"--no-conf", "--no-netrc", "--no-proxy=127.0.0.0/8", "--disable-ipv6",
	"--enable-dht=false", "--enable-dht6=false", "--bt-enable-lpd=false", "--enable-peer-exchange=false",
	"--summary-interval=0", "--show-console-readout=false",
}

// startAria2 starts one node's process. Origins seed from the run's directory.
func (r *run) startAria2(node core.NodeName, trackerURL string) (*process.Process, error) {
	address := r.links.GetAddress(node)
	arguments := append(slices.Clone(commonOptions),
		"--interface="+address.Addr().String(),
		fmt.Sprintf("--listen-port=%d", address.Port()),
		fmt.Sprintf("--bt-tracker=%s/%s", trackerURL, node),
		fmt.Sprintf("--max-concurrent-downloads=%d", len(r.torrents)),
		fmt.Sprintf("--stop-with-process=%d", os.Getpid()),
	)
	if slices.Contains(r.fleet.origins, node) {
		arguments = append(arguments, "--bt-seed-unverified", "--dir="+r.directory)
	} else {
		// aria2c abandons a download if another process creates a parent directory at the same time.
		if err := os.MkdirAll(r.getWorkerDirectory(node), 0o700); err != nil {
			return nil, err
		}
		arguments = append(arguments, "--dir="+r.getWorkerDirectory(node), "--on-bt-download-complete="+filepath.Join(r.directory, completionHookName))
	}
	arguments = append(arguments, r.options.Aria2Options...)
	for _, t := range r.torrents {
		arguments = append(arguments, t.metainfoPath)
	}
	return process.Start(process.Command{Executable: "aria2c", Arguments: arguments, LogPath: r.getLogPath(node)})
}

func (r *run) getWorkerDirectory(worker core.NodeName) string {
	return filepath.Join(r.directory, "workers", string(worker))
}

func (r *run) getLogPath(node core.NodeName) string {
	return filepath.Join(r.directory, string(node)+".log")
}

// readCompletionTime returns when a worker finished its last torrent.
func (r *run) readCompletionTime(worker core.NodeName) (completion time.Time, isComplete bool) {
	for _, t := range r.torrents {
		info, err := os.Stat(filepath.Join(r.getWorkerDirectory(worker), t.name+completionSuffix))
		if err != nil {
			return time.Time{}, false
		}
		if info.ModTime().After(completion) {
			completion = info.ModTime()
		}
	}
	return completion, true
}
