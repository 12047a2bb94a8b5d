package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/timeline"
)

// Host is one machine of a run on several hosts.
type Host struct {
	Name string
	// Roles names the group of hosts with which it is averaged.
	Roles   string
	Samples []HostSample
}

// HostSample is what a host did in the second that ended at UnixSecond.
type HostSample struct {
	UnixSecond int64    `json:"unix_second"`
	Usage      Usage    `json:"usage"`
	Dispatch   Dispatch `json:"dispatch,omitzero"`
	// QueueLength is the sum over the host's routers at UnixSecond.
	QueueLength int `json:"queued,omitempty"`
}

// Usage is the use of a machine, in seconds of its cores unless a field says otherwise.
type Usage struct {
	// Nodes is the nodes' processes, and Lab the generators, the sampler and the link emulator. Both include their system calls.
	Nodes float64 `json:"nodes"`
	Lab   float64 `json:"lab"`
	// Busy includes those, and also other processes and the kernel's handling of packets.
	Busy     float64 `json:"busy"`
	Stolen   float64 `json:"stolen"`
	DiskWait float64 `json:"disk_wait"`
	Idle     float64 `json:"idle"`
	// DiskSeconds is the time in which the busiest disk had requests, and SentBytes the count of the busiest interface.
	DiskSeconds float64 `json:"disk_seconds"`
	SentBytes   float64 `json:"sent_bytes"`
}

// Add adds other, multiplied by factor, to u.
func (u *Usage) Add(other Usage, factor float64) {
	u.Nodes += factor * other.Nodes
	u.Lab += factor * other.Lab
	u.Busy += factor * other.Busy
	u.Stolen += factor * other.Stolen
	u.DiskWait += factor * other.DiskWait
	u.Idle += factor * other.Idle
	u.DiskSeconds += factor * other.DiskSeconds
	u.SentBytes += factor * other.SentBytes
}

func (u Usage) computeShare(coreSeconds float64) float64 {
	return coreSeconds / cmp.Or(u.Busy+u.Stolen+u.DiskWait+u.Idle, 1)
}

// Dispatch is the increase of routers' counters.
type Dispatch struct {
	AttemptCount       int `json:"attempts"`
	RetryCount         int `json:"retries"`
	SpillCount         int `json:"spills"`
	MigrationCount     int `json:"migrations"`
	RepeatedTokenCount int `json:"repeated_prefill_tokens"`
}

// Add adds other to d.
func (d *Dispatch) Add(other Dispatch) {
	d.AttemptCount += other.AttemptCount
	d.RetryCount += other.RetryCount
	d.SpillCount += other.SpillCount
	d.MigrationCount += other.MigrationCount
	d.RepeatedTokenCount += other.RepeatedTokenCount
}

// HostInterval holds the hosts' figures for a window, or for a rollout until 90% of the workers had loaded its version.
type HostInterval struct {
	Name            string      `json:"name"`
	Groups          []HostGroup `json:"groups"`
	Dispatch        Dispatch    `json:"dispatch"`
	PeakQueueLength int         `json:"peak_queued"`
}

// HostGroup is the hosts that have the same roles.
type HostGroup struct {
	Roles string `json:"roles"`
	// Usage is the sum over SampleCount samples.
	Usage       Usage `json:"usage"`
	SampleCount int   `json:"samples"`
	// BusiestHost had the largest share of busy and stolen time, which is BusiestShare.
	BusiestHost  string  `json:"busiest_host"`
	BusiestShare float64 `json:"busiest_share"`
}

func (r *Report) addHosts(hosts []Host, windows []Window) {
	if len(hosts) == 0 {
		return
	}
	queueLengths := map[int64]int{}
	for _, host := range hosts {
		for _, sample := range host.Samples {
			queueLengths[sample.UnixSecond] += sample.QueueLength
		}
	}
	for index, sample := range r.Series {
		r.Series[index].QueueLength = queueLengths[sample.UnixSecond]
	}
	for _, window := range slices.Concat(listLoadWindows(r.Timelines), windows) {
		from, to := cmp.Or(window.From, r.Start).Unix(), cmp.Or(window.To, r.End).Unix()
		interval := measureHosts(hosts, from, to)
		interval.Name = window.Name
		for unixSecond, length := range queueLengths {
			if unixSecond > from && unixSecond <= to {
				interval.PeakQueueLength = max(interval.PeakQueueLength, length)
			}
		}
		r.Intervals = append(r.Intervals, interval)
	}
}

// listLoadWindows returns the time from each rollout's start until 90% of the workers had finished their last phase.
func listLoadWindows(timelines []timeline.Timeline) (windows []Window) {
	for _, rollout := range timelines {
		var length timeline.Seconds
		for _, phase := range rollout.Phases {
			length = max(length, phase.Most)
		}
		windows = append(windows, Window{
			Name: fmt.Sprintf("%s to %s (ID %d), to 90%%", rollout.Kind, rollout.Version, rollout.ID),
			From: rollout.StartedAt, To: rollout.StartedAt.Add(time.Duration(float64(length) * float64(time.Second))),
		})
	}
	return windows
}

// measureHosts sums the samples in the Unix seconds (from, to].
func measureHosts(hosts []Host, from, to int64) (interval HostInterval) {
	groups := map[string]HostGroup{}
	for _, host := range hosts {
		group := groups[host.Roles]
		var total Usage
		for _, sample := range host.Samples {
			if sample.UnixSecond > from && sample.UnixSecond <= to {
				total.Add(sample.Usage, 1)
				interval.Dispatch.Add(sample.Dispatch)
				group.SampleCount++
			}
		}
		group.Roles = host.Roles
		group.Usage.Add(total, 1)
		if share := total.computeShare(total.Busy + total.Stolen); share > group.BusiestShare {
			group.BusiestHost, group.BusiestShare = host.Name, share
		}
		if group.SampleCount > 0 {
			groups[host.Roles] = group
		}
	}
	for _, roles := range slices.Sorted(maps.Keys(groups)) {
		interval.Groups = append(interval.Groups, groups[roles])
	}
	return interval
}

func (r *Report) buildHostTable() table {
	section := newTable("Hosts, in percent of their cores",
		"INTERVAL", "ROLES", "NODES", "LAB", "OTHER", "STOLEN", "DISK WAIT", "IDLE", "DISK BUSY", "SENT MBIT/S", "BUSIEST")
	formatPercent := func(share float64) string { return fmt.Sprintf("%.0f", 100*share) }
	for _, interval := range r.Intervals {
		for _, group := range interval.Groups {
			usage, row := group.Usage, []any{interval.Name, group.Roles}
			for _, coreSeconds := range []float64{usage.Nodes, usage.Lab, max(usage.Busy-usage.Nodes-usage.Lab, 0), usage.Stolen, usage.DiskWait, usage.Idle} {
				row = append(row, formatPercent(usage.computeShare(coreSeconds)))
			}
			section.addRow(append(row, formatPercent(usage.DiskSeconds/float64(group.SampleCount)),
				fmt.Sprintf("%.0f", usage.SentBytes*8/1e6/float64(group.SampleCount)), formatPercent(group.BusiestShare)+" at "+group.BusiestHost)...)
		}
	}
	return section
}

func (r *Report) buildDispatchTable() table {
	section := newTable("Routers' counters", "INTERVAL", "LONGEST QUEUE", "ATTEMPTS", "RETRIES", "SPILLS", "MIGRATIONS", "REPEATED PREFILL TOKENS")
	for _, interval := range r.Intervals {
		counts := interval.Dispatch
		section.addRow(interval.Name, interval.PeakQueueLength, counts.AttemptCount, counts.RetryCount, counts.SpillCount, counts.MigrationCount, counts.RepeatedTokenCount)
	}
	return section
}
