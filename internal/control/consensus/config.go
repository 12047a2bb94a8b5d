package consensus

import (
	"fmt"
	"time"
)

// TickInterval is the period of Replica.Tick.
const TickInterval = 50 * time.Millisecond

const (
	// MaxProposalBytes limits the data of one log entry. The raise of the cluster version holds a whole, compressed snapshot.
	MaxProposalBytes = MaxSnapshotBytes - 4<<20
	// MaxSnapshotBytes limits a message between members, and a backup file.
	MaxSnapshotBytes = 64 << 20

	minHeartbeatsPerElection = 4
)

// Config tunes elections and log compaction.
type Config struct {
	// HeartbeatInterval is the period of the leader's heartbeats.
	HeartbeatInterval time.Duration `yaml:"heartbeat_interval"`
	// ElectionTimeout is how long a follower waits for its leader. It must exceed
	// the longest round trip, and be the same on all members: see getVoteLifetime.
	ElectionTimeout time.Duration `yaml:"election_timeout"`
	// SnapshotEntryCount is the number of applied entries between snapshots.
	SnapshotEntryCount uint64 `yaml:"snapshot_entry_count"`
}

// DefaultConfig suits round trips of up to 500 ms.
func DefaultConfig() Config {
	return Config{
		HeartbeatInterval:  150 * time.Millisecond,
		ElectionTimeout:    1500 * time.Millisecond,
		SnapshotEntryCount: 4096,
	}
}

// Validate reports the first invalid field.
func (c Config) Validate() error {
	switch {
	case c.HeartbeatInterval < TickInterval:
		return fmt.Errorf("heartbeat_interval %v must be at least %v", c.HeartbeatInterval, TickInterval)
	case c.ElectionTimeout < minHeartbeatsPerElection*c.HeartbeatInterval:
		return fmt.Errorf("election_timeout %v must be at least %d times heartbeat_interval %v",
			c.ElectionTimeout, minHeartbeatsPerElection, c.HeartbeatInterval)
	case c.SnapshotEntryCount == 0:
		return fmt.Errorf("snapshot_entry_count %d must be positive", c.SnapshotEntryCount)
	}
	return nil
}

// countCampaignSlotTicks returns the ticks between the campaigns of successive candidates.
func (c Config) countCampaignSlotTicks() int {
	return countTicks(c.ElectionTimeout) / campaignSlotsPerTimeout
}

// getVoteLifetime returns how long after requesting votes a candidate counts them.
func (c Config) getVoteLifetime() time.Duration { return c.ElectionTimeout }

// getPollDelay returns how long after start-up a poll must be sent to count. It
// exceeds the vote lifetime on any clock whose rate is within 5%, so no vote
// that an earlier process cast and the disk forgot can still elect a leader.
func (c Config) getPollDelay() time.Duration { return c.getVoteLifetime() * 9 / 8 }

func (c Config) getPollInterval() time.Duration { return 2 * c.HeartbeatInterval }

// getReportLifetime returns how long after a poll was sent its report is used.
func (c Config) getReportLifetime() time.Duration { return 2 * c.ElectionTimeout }

// getOverrideDelay returns how long a member must lack a leader to accept an
// override. It is longer than a start-up poll followed by an election.
func (c Config) getOverrideDelay() time.Duration { return 4 * c.ElectionTimeout }

// getStepDownDelay returns how long a leader can run after the last message from its quorum.
func (c Config) getStepDownDelay() time.Duration { return 2 * c.ElectionTimeout }

// getSlowSaveDuration returns the duration from which a write to disk is slow.
// In an urgent failover, followers suspect a leader that is blocked for so long.
func (c Config) getSlowSaveDuration() time.Duration {
	return urgentHeartbeatCount * c.HeartbeatInterval
}

// getBlockedDuration returns the duration without a tick from which a member reports itself as unreachable.
// The other members have replaced such a leader by then.
func (c Config) getBlockedDuration() time.Duration { return 4 * c.ElectionTimeout }

// getLinkTimeout bounds the opening of a TCP connection, and its silence.
func (c Config) getLinkTimeout() time.Duration { return c.ElectionTimeout * 3 / 2 }

func countTicks(duration time.Duration) int { return int(duration / TickInterval) }
