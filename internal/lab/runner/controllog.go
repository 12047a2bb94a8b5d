package runner

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"os"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

const logPollInterval = 4 * time.Millisecond

// A proposal is not part of the status until it has committed, so its only
// trace is the leader's log.
var eventsByLogMessage = map[string]scenario.Event{
	"commit proposed":  scenario.EventProposed,
	"release proposed": scenario.EventReleasing,
}

// followControlLogs passes each later proposal to the tracker of the latest rollout.
func (r *run) followControlLogs() error {
	for _, node := range r.cluster.File.NodesWithRole(core.RoleControl) {
		log, err := os.Open(r.cluster.LogPath(node.Name))
		if err != nil {
			return err
		}
		r.observers.Go(func() {
			defer log.Close()
			FollowLines(r.observerContext, log, r.observeLogLine)
		})
	}
	return nil
}

func (r *run) observeLogLine(line []byte) {
	var record struct {
		Time      time.Time `json:"time"`
		Message   string    `json:"msg"`
		WaveIndex int       `json:"wave_index"`
	}
	if err := json.Unmarshal(line, &record); err != nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if event, isEvent := eventsByLogMessage[record.Message]; isEvent && len(r.trackers) > 0 && record.Time.After(r.start) {
		r.trackers[len(r.trackers)-1].observeProposal(event, record.WaveIndex+1, record.Time)
	}
}

// FollowLines reads the complete lines of a growing file until ctx ends.
func FollowLines(ctx context.Context, file io.Reader, handleLine func([]byte)) {
	reader := bufio.NewReader(file)
	var line []byte
	for {
		fragment, err := reader.ReadBytes('\n')
		line = append(line, fragment...)
		if err == nil {
			handleLine(line)
			line = line[:0]
		} else if backoff.Sleep(ctx, logPollInterval) != nil {
			return
		}
	}
}
