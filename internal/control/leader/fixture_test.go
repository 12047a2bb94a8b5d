package leader_test

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
)

const (
	stepInterval   = 10 * time.Millisecond
	siteCount      = 4
	workersPerSite = 5
	slotsPerWorker = 100

	fetching = controlv1.VersionState_VERSION_STATE_FETCHING
	verified = controlv1.VersionState_VERSION_STATE_VERIFIED
	ready    = controlv1.VersionState_VERSION_STATE_READY
	failed   = controlv1.VersionState_VERSION_STATE_FAILED
)

// fleet is one coordinator with a manual clock and log, and one router in each
// site. Messages have no delay. Package simulation covers delays and real Raft.
type fleet struct {
	*leader.Coordinator
	t            testing.TB
	now          clock.Reading
	position     consensus.Position
	uncommitted  []consensus.Entry
	stepInterval time.Duration
	// waitTimeout limits the virtual time of one runUntil.
	waitTimeout time.Duration
	// beforeStep, if set, runs after each advance of the clock.
	beforeStep         func()
	hasQuorum          bool
	loggedBytes        int
	omitsWorkerReports bool
	sites              []*site
	foundingSnapshot   []byte
	appliedEntries     []consensus.Entry
}

type site struct {
	name          core.SiteName
	holder        *lease.Holder
	isPartitioned bool
	// hasOtherLeader makes the router answer requests although isPartitioned stops its renewals.
	hasOtherLeader bool
	streamCount    int64
	// getTargetState returns the state of the target version on a worker.
	getTargetState func(workerIndex int) controlv1.VersionState
	sampleReport   func() *controlv1.SiteReport
}

// newFleet returns a fleet that serves v1 at epoch 1, and has v2 and v3 registered.
func newFleet(t *testing.T, hasEarlyActivation bool) *fleet {
	return newFleetWithLayout(t, hasEarlyActivation, slices.Repeat([]int{workersPerSite}, siteCount), slices.Repeat([]int{slotsPerWorker}, siteCount))
}

func newFleetWithLayout(t testing.TB, hasEarlyActivation bool, workerCounts, slotCounts []int) *fleet {
	f := newFleetWithoutEpoch(t, hasEarlyActivation, workerCounts, slotCounts)
	f.execute(`start_rollout {version: "v1"}`)
	f.runUntilState("active")
	f.runFor(3 * time.Second)
	return f
}

func newFleetWithoutEpoch(t testing.TB, hasEarlyActivation bool, workerCounts, slotCounts []int) *fleet {
	f := &fleet{t: t, now: clock.Reading{Boot: 1e12, Wall: time.Unix(1e9, 0)}, position: consensus.Position{Index: 1}, hasQuorum: true, stepInterval: stepInterval, waitTimeout: 2 * time.Minute}
	config := leader.DefaultConfig()
	config.EarlyRelease = hasEarlyActivation
	f.Coordinator = leader.New(leader.Options{Name: "control", Incarnation: core.NewIncarnation(), Config: config, Clock: f, Logger: slog.New(slog.DiscardHandler), OnChange: func() {}})
	members := []core.Member{{Name: "control", Role: core.RoleControl, Site: "s0", Address: "host:1"}}
	for siteIndex, workerCount := range workerCounts {
		s := &site{name: core.SiteName(fmt.Sprintf("s%d", siteIndex))}
		router := core.Member{Name: core.NodeName(s.name + "-router"), Role: core.RoleRouter, Site: s.name, Address: "host:1"}
		s.holder = lease.NewHolder(router.Name, s.name, 1, nil)
		s.setReadyWorkerCount(workerCount)
		s.sampleReport = func() *controlv1.SiteReport { return s.newStaticReport(workerCount) }
		f.sites, members = append(f.sites, s), append(members, router)
		for index := range workerCount {
			members = append(members, core.Member{Name: core.NodeName(s.getWorkerName(index)), Role: core.RoleWorker, Site: s.name, Address: "host:1", SlotCount: slotCounts[siteIndex]})
		}
	}
	snapshot, err := state.EncodeInitialSnapshot(members)
	require.NoError(t, err)
	f.foundingSnapshot = snapshot
	require.NoError(t, f.RestoreSnapshot(consensus.Entry{Position: f.position, Data: snapshot, AppendedAt: f.now.Boot}))
	f.electLeader()
	for _, version := range []string{"v1", "v2", "v3"} {
		f.execute(newRegistration(version, version))
	}
	return f
}

func newRegistration(version, content string) string {
	return fmt.Sprintf(`register_version {version {name: %q digest: "%.16x" size_bytes: 1000}}`, version, sha256.Sum256([]byte(content)))
}

func (f *fleet) Now() clock.Reading { return f.now }

func (f *fleet) Propose(data []byte) (consensus.Position, error) {
	f.position.Index++
	f.loggedBytes += len(data)
	f.uncommitted = append(f.uncommitted, consensus.Entry{Position: f.position, Data: data, AppendedAt: f.now.Boot})
	return f.position, nil
}

// electLeader starts a new term, in which the coordinator knows only what a follower would.
func (f *fleet) electLeader() {
	f.position.Term++
	f.SetLeadership(consensus.Leadership{Term: f.position.Term})
	f.commitEntries()
	f.SetLeadership(consensus.Leadership{Term: f.position.Term, Leader: "control", IsLeader: true})
}

func (f *fleet) commitEntries() {
	for ; f.hasQuorum && len(f.uncommitted) > 0; f.uncommitted = f.uncommitted[1:] {
		require.NoError(f.t, f.Apply(f.uncommitted[0]))
		f.appliedEntries = append(f.appliedEntries, f.uncommitted[0])
	}
}

func (f *fleet) runStep() {
	f.now = clock.Reading{Boot: f.now.Boot.Add(f.stepInterval), Wall: f.now.Wall.Add(f.stepInterval)}
	if f.beforeStep != nil {
		f.beforeStep()
	}
	for _, s := range f.sites {
		if s.isPartitioned {
			continue
		}
		s.holder.HandleDesiredState(f.NewWatchResponse(s.name, 0).GetDesiredState())
		if s.holder.ObserveReport(s.sampleReport()); s.holder.IsRenewalDue(f.now) {
			request := s.holder.NewRequest(f.now, s.sampleReport())
			request.PersistedTtlLimitIndex = s.holder.GetEpochRecord().GetTtlLimit().GetLogIndex()
			if !f.omitsWorkerReports {
				request.WorkersId = 1
			}
			f.Renew(request, func(response *controlv1.RenewResponse, _ error) { s.holder.HandleResponse(f.now, response) })
		}
	}
	for _, source := range f.ListRevocationSources() {
		if source.Role == core.RoleRouter && !slices.ContainsFunc(f.sites, func(s *site) bool { return s.isReachableRouter(source.Name) }) {
			f.RecordCollectionFailure(source.Name, os.ErrDeadlineExceeded)
		} else {
			f.CollectRevocations(source.Name, nil)
		}
	}
	f.Advance(f)
	f.commitEntries()
}

func (f *fleet) runFor(duration time.Duration) {
	for range duration / f.stepInterval {
		f.runStep()
	}
}

// runUntilState returns the time until the latest rollout has state.
func (f *fleet) runUntilState(state string) time.Duration {
	f.t.Helper()
	return f.runUntil(func(rollout *controlv1.Rollout) bool { return controlapi.FormatEnum(rollout.GetState()) == state })
}

func (f *fleet) runUntil(condition func(latest *controlv1.Rollout) bool) time.Duration {
	f.t.Helper()
	start := f.now.Boot
	for rollout := f.getStatus().GetRollout(); !condition(rollout); rollout = f.getStatus().GetRollout() {
		require.Less(f.t, f.now.Boot.Sub(start), f.waitTimeout, "the rollout is %v", rollout)
		f.runStep()
	}
	return f.now.Boot.Sub(start)
}

// submitCommand queues a command, which the next step proposes.
func (f *fleet) submitCommand(text string) {
	command := &controlv1.Command{}
	require.NoError(f.t, prototext.Unmarshal(fmt.Appendf(nil, `idempotency_key: "%d" %s`, f.position.Index, text), command))
	f.Execute(&controlv1.ExecuteRequest{Command: command}, func(_ *controlv1.ExecuteResponse, err error) { require.NoError(f.t, err) })
}

func (f *fleet) execute(text string) {
	f.submitCommand(text)
	f.runStep()
}

func (f *fleet) getStatus() *controlv1.Status {
	status, err := f.GetStatus(&controlv1.GetStatusRequest{})
	require.NoError(f.t, err)
	return status
}

func (f *fleet) getRolloutState() string {
	return controlapi.FormatEnum(f.getStatus().GetRollout().GetState())
}

func (s *site) isReachableRouter(name core.NodeName) bool {
	return name == core.NodeName(s.name+"-router") && (!s.isPartitioned || s.hasOtherLeader)
}

func (s *site) getWorkerName(index int) string { return fmt.Sprintf("%s-w%d", s.name, index) }

func (s *site) setReadyWorkerCount(count int) {
	s.getTargetState = func(workerIndex int) controlv1.VersionState {
		if workerIndex < count {
			return ready
		}
		return fetching
	}
}

func (s *site) newStaticReport(workerCount int) *controlv1.SiteReport {
	desired := s.holder.GetDesiredState()
	if desired == nil {
		return &controlv1.SiteReport{} // A router connects to its workers once it has a registry.
	}
	streamCounts := []uint32{uint32(s.streamCount)}
	load := &controlv1.LoadReport{CohortStreamCounts: streamCounts, YoungerStreamCounts: slices.Repeat(streamCounts, controlapi.AgeLimitCount), QueueTimeout: durationpb.New(modelQueueTimeout)}
	report := &controlv1.SiteReport{ActiveStreams: s.streamCount, Load: load}
	for index := range workerCount {
		current := &controlv1.WorkerVersion{Digest: desired.GetCurrent().GetDigest(), State: ready}
		target := &controlv1.WorkerVersion{Digest: desired.GetTarget().GetDigest(), State: s.getTargetState(index)}
		report.Workers = append(report.Workers, &controlv1.WorkerReport{
			Name: s.getWorkerName(index), Versions: []*controlv1.WorkerVersion{current, target},
		})
	}
	return report
}

// requireAbout allows for a few steps between an event and its observation.
func requireAbout(t *testing.T, expected, actual time.Duration) {
	t.Helper()
	require.InDelta(t, expected.Seconds(), actual.Seconds(), 0.3)
}
