package state

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/klauspost/compress/gzip"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// GetClusterVersion returns the rules by which the next entry applies. A change
// of the rules must depend on it, so that binaries of different releases compute
// the same state. It rises only through the log, but a restore from a backup
// returns to the backup's version.
func (s *State) GetClusterVersion() uint32 { return s.snapshot.GetStateMachineVersion() }

// RequireClusterVersion returns an error for the operator if feature needs a higher cluster version.
func (s *State) RequireClusterVersion(version uint32, feature string) error {
	return controlapi.Requirement{ClusterVersion: version, Feature: feature}.Check(s.GetClusterVersion())
}

// RequireRouterVersion is RequireClusterVersion for a feature that every serving router must also support.
func (s *State) RequireRouterVersion(version uint32, feature string) error {
	if routers := s.ListOutdatedHolders(version); len(routers) > 0 {
		return fmt.Errorf("%s requires cluster version %d on every router that holds a lease: upgrade %s", feature, version, strings.Join(routers, ", "))
	}
	return s.RequireClusterVersion(version, feature)
}

// ListOutdatedHolders returns the routers that hold a lease and do not support version, sorted by name.
func (s *State) ListOutdatedHolders(version uint32) []string {
	var routers []string
	for _, holder := range s.ListHolders() {
		if renewal := holder.GetRenewal(); IsLive(holder) && renewal.GetClusterVersion() < version {
			routers = insertSorted(routers, renewal.GetRouter())
		}
	}
	return routers
}

func checkClusterVersion(version uint32) error {
	if version == 0 || version > core.LatestClusterVersion {
		return fmt.Errorf("the cluster version is %d, but this binary supports versions 1 to %d", version, core.LatestClusterVersion)
	}
	return nil
}

func (t transition) raiseClusterVersion(raise *controlv1.RaiseClusterVersion) error {
	version := raise.GetVersion()
	if err := checkClusterVersion(version); err != nil {
		return err
	}
	if version <= t.GetClusterVersion() {
		return fmt.Errorf("cluster version %d is not above the current version %d", version, t.GetClusterVersion())
	}
	if version >= core.ClusterVersion5 {
		if err := t.adoptLeaderState(raise); err != nil {
			return err
		}
		if t.GetClusterVersion() < core.ClusterVersion4 {
			t.snapshot.HasUncheckedKeyLimits = t.HasKeyLimits()
		}
	}
	earlierVersion := t.GetClusterVersion()
	t.snapshot.StateMachineVersion = version
	t.revokeEarlierRemovals(earlierVersion)
	t.stampDesiredState()
	return nil
}

// adoptLeaderState ends any difference that earlier releases have left between the members' snapshots.
func (t transition) adoptLeaderState(raise *controlv1.RaiseClusterVersion) error {
	encoded, err := ExtractLeaderState(raise)
	if err != nil {
		return err
	}
	leaderState, err := DecodeSnapshot(encoded)
	if err == nil {
		*t.State = *leaderState
	}
	return err
}

// NewRaise returns the entry that raises this state to version. Compression keeps
// it from delaying the entries behind it, because most of a large state is text.
func (s *State) NewRaise(version uint32) (*controlv1.RaiseClusterVersion, error) {
	if version < core.ClusterVersion5 {
		return &controlv1.RaiseClusterVersion{Version: version}, nil
	}
	encoded, err := s.EncodeSnapshot()
	if err != nil {
		return nil, err
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err = writer.Write(encoded)
	err = errors.Join(err, writer.Close())
	return &controlv1.RaiseClusterVersion{Version: version, LeaderState: compressed.Bytes()}, err
}

// ExtractLeaderState returns the snapshot in raise.
func ExtractLeaderState(raise *controlv1.RaiseClusterVersion) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(raise.GetLeaderState()))
	if err != nil {
		return nil, fmt.Errorf("decompress leader_state: %w", err)
	}
	return io.ReadAll(reader)
}
