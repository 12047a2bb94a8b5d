package leader

import (
	"log/slog"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/recovery"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// Options are the inputs of New.
type Options struct {
	Name core.NodeName
	// Incarnation identifies this process in the lineage.
	Incarnation core.Incarnation
	Config      Config
	Clock       clock.Clock
	Logger      *slog.Logger
	// OnChange is called whenever NewWatchResponse has a new result.
	OnChange func()
}

// Coordinator implements consensus.Application.
type Coordinator struct {
	options    Options
	config     Config
	state      *state.State
	leadership consensus.Leadership
	voters     []core.NodeName
	controls   controlapi.MemberCache
	siteStates map[siteStateKey]*controlv1.DesiredState
	// servedGroups is by router name.
	servedGroups         map[string]servedGroup
	highestReportedIndex uint64
	// leader is nil unless leadership.IsLeader.
	leader        *leader
	interruptions releaseInterruptions
	// override is the latest one that this member accepted.
	override overrideRequest
	// binaries has the latest report of each node that has contacted this member.
	binaries map[core.NodeName]binaryReport

	// Every member records when it appended these entries, in case it becomes
	// the leader. Each time is no earlier than the entry's proposal. For entries
	// inside a snapshot, it is the time of the snapshot's installation.
	grantAppendedAt map[holderKey]clock.Instant
	// longGrantExpiry is when every grant with a TTL above config.LeaseTTL has expired.
	longGrantExpiry clock.Instant
	// fenceAppendedAt is for the latest commit or the start of recovery.
	fenceAppendedAt clock.Instant
	// restrictionAppendedAt is for the latest command that can state that a router is stopped.
	restrictionAppendedAt clock.Instant
	// earlierVoterExpiry is when the grants of a holder that name other voters than its latest have expired.
	earlierVoterExpiry map[holderKey]clock.Instant
	// rolloutAppendedAt is for the entry that made a rollout the incoming one, or for the latest command that changed it.
	rolloutAppendedAt clock.Instant
	// activationAppendedAt is for the latest end of a wave or of a recovery, from which a bake counts.
	activationAppendedAt clock.Instant
	loggedBakeTime       loggedBakeTime

	// waveBarrierIndex is the index of the latest commit, or a later barrier.
	waveBarrierIndex uint64

	// upload is kept only by the leader.
	upload uploadRenewal
}

type holderKey struct {
	router      string
	incarnation uint64
}

func getHolderKey(holder *controlv1.Holder) holderKey {
	return holderKey{holder.GetRenewal().GetRouter(), holder.GetRenewal().GetIncarnation()}
}

// New returns a follower with an empty state.
func New(options Options) *Coordinator {
	return &Coordinator{
		options:            options,
		config:             options.Config,
		state:              state.NewState(),
		binaries:           map[core.NodeName]binaryReport{options.Name: {Binary: core.GetBinary()}},
		controls:           controlapi.MemberCache{Roles: []core.Role{core.RoleControl}},
		grantAppendedAt:    map[holderKey]clock.Instant{},
		earlierVoterExpiry: map[holderKey]clock.Instant{},
		siteStates:         map[siteStateKey]*controlv1.DesiredState{},
		servedGroups:       map[string]servedGroup{},
	}
}

// GetState returns the replicated state, for reading.
func (c *Coordinator) GetState() *state.State { return c.state }

// NewWatchResponse returns this member's view for a node in site that has the registry of registryIndex.
func (c *Coordinator) NewWatchResponse(site core.SiteName, registryIndex uint64) *controlv1.WatchResponse {
	return &controlv1.WatchResponse{
		DesiredState: c.getSiteState(site, registryIndex),
		Leader:       string(c.leadership.Leader),
		Term:         c.leadership.Term,
	}
}

// RecordWatch takes what node reports in its watch. The caller repeats it after
// each change, because this member may have become the leader.
func (c *Coordinator) RecordWatch(node core.NodeName, request *controlv1.WatchRequest) {
	c.RecordBinary(node, controlapi.DecodeBinary(request.GetBinary()))
	c.recordReportedIndex(request.GetEpochRecord())
	if record := request.GetEpochRecord(); record != nil && c.leader != nil {
		c.leader.recordPersistedLimit(string(node), record.GetTtlLimit().GetLogIndex())
		c.leader.records.AddWatch(string(node), record)
	}
}

// Apply implements consensus.Application.
func (c *Coordinator) Apply(committed consensus.Entry) error {
	entry, err := state.DecodeEntry(committed.Data)
	if err != nil {
		return err
	}
	if err := c.restoreLeaderState(committed, entry.GetRaiseClusterVersion()); err != nil {
		return err
	}
	incomingID := c.state.GetIncomingRollout().GetId()
	rollout, rejection := c.state.Apply(committed.Index, entry)
	clear(c.siteStates)
	isChanged := c.state.GetDesiredState().GetLogIndex() == committed.Index
	if rejection == nil {
		c.recordAppendTime(committed, entry)
	}
	c.loggedBakeTime.addEntry(c.state, entry.GetAction(), c.options.Clock.Now().Wall)
	if incoming := c.state.GetIncomingRollout(); incoming.GetId() != incomingID || isChanged && rollout != nil && rollout.GetId() == incoming.GetId() {
		c.rolloutAppendedAt = committed.AppendedAt
	}
	if c.leader != nil {
		c.leader.completeProposal(committed.Position, outcome{index: committed.Index, rollout: rollout, rejection: rejection})
	}
	if isChanged {
		c.logDesiredState(entry.GetAction())
		c.options.OnChange()
	}
	return nil
}

func (c *Coordinator) recordAppendTime(committed consensus.Entry, entry *controlv1.Entry) {
	switch operation := entry.GetOperation().(type) {
	case *controlv1.Entry_RenewLeases:
		c.recordGrantTTL(committed.AppendedAt, operation.RenewLeases.GetTtl().AsDuration())
		for _, holder := range c.state.ListHolders() {
			if holder.GetGrantIndex() == committed.Index {
				c.grantAppendedAt[getHolderKey(holder)] = committed.AppendedAt
			}
		}
		c.forgetSurrenderedGrants(operation.RenewLeases)
		c.recordVoterChanges(committed, false)
	case *controlv1.Entry_Command:
		if isRestriction(operation.Command) {
			c.restrictionAppendedAt = committed.AppendedAt
		}
	case *controlv1.Entry_ExpireLease:
		delete(c.grantAppendedAt, holderKey{operation.ExpireLease.GetRouter(), operation.ExpireLease.GetIncarnation()})
	case *controlv1.Entry_Commit:
		c.fenceAppendedAt = committed.AppendedAt
		c.waveBarrierIndex = committed.Index
	case *controlv1.Entry_Activate:
		c.activationAppendedAt = committed.AppendedAt
	case *controlv1.Entry_FinishRecovery:
		c.activationAppendedAt, c.rolloutAppendedAt = committed.AppendedAt, committed.AppendedAt
	}
}

func (c *Coordinator) logDesiredState(action *controlv1.Action) {
	desired := c.state.GetDesiredState()
	c.options.Logger.Info("desired state changed", "log_index", desired.GetLogIndex(), "actor", action.GetActor(),
		"epoch", desired.GetEpoch(), "phase", controlapi.FormatEnum(desired.GetPhase()),
		"version", desired.GetCurrent().GetName(), "target", desired.GetTarget().GetName())
}

// ApplyRecovery implements consensus.Application.
func (c *Coordinator) ApplyRecovery(entry consensus.Entry) error {
	change := c.describeOverride(entry.Index)
	c.state.BeginRecovery(entry.Index, change.GetAction())
	c.state.RecordChange(change)
	clear(c.siteStates)
	clear(c.grantAppendedAt)
	c.fenceAppendedAt = entry.AppendedAt
	c.options.OnChange()
	return nil
}

// EncodeSnapshot implements consensus.Application.
func (c *Coordinator) EncodeSnapshot() ([]byte, error) { return c.state.EncodeSnapshot() }

// RestoreSnapshot implements consensus.Application.
func (c *Coordinator) RestoreSnapshot(snapshot consensus.Entry) error {
	restored, err := state.DecodeSnapshot(snapshot.Data)
	if err != nil {
		return err
	}
	c.state, c.loggedBakeTime = restored, loggedBakeTime{}
	clear(c.siteStates)
	clear(c.grantAppendedAt)
	for _, holder := range restored.ListHolders() {
		c.grantAppendedAt[getHolderKey(holder)] = snapshot.AppendedAt
	}
	c.recordGrantTTL(snapshot.AppendedAt, restored.GetLongestTTL())
	c.recordVoterChanges(snapshot, true)
	c.waveBarrierIndex, c.restrictionAppendedAt = restored.GetFencing().GetBarrierIndex(), snapshot.AppendedAt
	c.fenceAppendedAt, c.rolloutAppendedAt, c.activationAppendedAt = snapshot.AppendedAt, snapshot.AppendedAt, snapshot.AppendedAt
	c.options.OnChange()
	return nil
}

// ListControlMembers implements consensus.Application.
func (c *Coordinator) ListControlMembers() []core.Member {
	return slices.Clone(c.controls.List(c.getRegistry()))
}

// SummarizeHistory implements consensus.Application.
func (c *Coordinator) SummarizeHistory() consensus.HistorySummary {
	summary := consensus.HistorySummary{GroupID: c.state.GetDesiredState().GetLineage().GetGroupId(), IsRecovering: c.state.IsRecovering()}
	summary.PredatesGroupIDs = c.state.GetClusterVersion() < core.ClusterVersion4
	if recovery.HasProvisionalGroupID(c.state) {
		summary.GroupID = 0
	}
	if changes := c.state.ListChanges(); len(changes) > 0 {
		latest := changes[len(changes)-1]
		summary.ChangeIndex, summary.ChangedAt = latest.GetLogIndex(), latest.GetAction().GetTime().AsTime()
	}
	return summary
}

// SetVoters implements consensus.Application.
func (c *Coordinator) SetVoters(voters []core.NodeName) { c.voters = voters }

// SetLeadership implements consensus.Application. Everything that a leader
// holds outside the log, the fence included, ends with its term.
func (c *Coordinator) SetLeadership(leadership consensus.Leadership) {
	if c.leader != nil && (!leadership.IsLeader || leadership.Term != c.leadership.Term) {
		c.leader.failRequests()
		c.leader = nil
	}
	if c.leader == nil && leadership.IsLeader {
		c.leader = newLeader(c)
	}
	c.recordLeadership(leadership)
	c.leadership = leadership
	c.options.OnChange()
}

// Advance implements consensus.Application.
func (c *Coordinator) Advance(log consensus.Log) {
	if c.leader != nil {
		c.leader.advance(log)
	}
}

func (c *Coordinator) encodeEntry(entry *controlv1.Entry) ([]byte, error) {
	entry.LeaderId = uint64(c.options.Incarnation)
	return c.state.EncodeEntry(entry)
}

// readClock first accounts for any starvation, so that no comparison with its result blames a peer for that.
func (c *Coordinator) readClock() clock.Instant {
	now := c.options.Clock.Now().Boot
	if c.leader != nil {
		c.leader.discountStarvation(now)
	}
	return now
}

func (c *Coordinator) getRegistry() *controlv1.Registry {
	return c.state.GetDesiredState().GetRegistry()
}

func (c *Coordinator) newAction(actor string) *controlv1.Action {
	return &controlv1.Action{Actor: actor, Time: timestamppb.New(c.options.Clock.Now().Wall)}
}
