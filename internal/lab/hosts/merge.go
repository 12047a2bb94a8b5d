package hosts

import (
	"cmp"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/lab/runner"
	"github.com/gulmora/gulmora/internal/lab/scenario"
	"github.com/gulmora/gulmora/internal/node/launch"
	"github.com/gulmora/gulmora/internal/provision"
)

// merger is the state of one MergeResults.
type merger struct {
	*Plan
	input report.Input
	// operator is the result of the operator's host.
	operator result
	// eventTimes is keyed by triggers without an offset.
	eventTimes map[scenario.Trigger]time.Time
	faults     []*runner.FaultRecord
}

// MergeResults finds the hosts' results under directories, and returns the input of their report.
// A host without a result, a failed step and a fault that never began are unmet expectations.
func (p *Plan) MergeResults(directories []string) (report.Input, error) {
	m := &merger{Plan: p}
	results, err := m.loadResults(directories)
	if err != nil {
		return m.input, err
	}
	operatorHost, _ := p.layout.findHost(Host.isOperator)
	if m.operator = results[operatorHost.Address]; m.operator.Host == "" {
		return m.input, fmt.Errorf("%v has no %s of the operator's host %s", directories, resultFile+gzipExtension, operatorHost.Address)
	}
	m.input.Name, m.input.Timelines = p.scenario.Name, m.operator.Timelines
	m.input.Start, m.input.End = m.operator.Start, m.operator.Start.Add(p.schedule.length)
	m.eventTimes = map[scenario.Trigger]time.Time{{}: m.input.Start}
	var faults []faultRecord
	for _, host := range p.layout.Hosts {
		m.addHost(host, results[host.Address])
		faults = append(faults, results[host.Address].Faults...)
	}
	m.addActions(faults)
	if err := m.addFacts(results); err != nil {
		return m.input, err
	}
	if err := m.addRollouts(); err != nil {
		return m.input, err
	}
	m.addWindows()
	return m.input, nil
}

func (m *merger) loadResults(directories []string) (map[string]result, error) {
	results := map[string]result{}
	visit := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Base(path) != resultFile+gzipExtension {
			return err
		}
		loaded, err := loadResult(path)
		if err != nil {
			return err
		}
		if _, isRepeated := results[loaded.Host]; isRepeated {
			return fmt.Errorf("%s: an earlier file also has the result of host %s", path, loaded.Host)
		}
		results[loaded.Host] = loaded
		for _, node := range m.nodes {
			if node.Role == core.RoleRouter && node.host.Address == loaded.Host {
				m.input.SummaryPaths = append(m.input.SummaryPaths, filepath.Join(filepath.Dir(path), string(node.Name)+summaryExtension))
			}
		}
		return nil
	}
	for _, directory := range directories {
		if err := filepath.WalkDir(directory, visit); err != nil {
			return nil, err
		}
	}
	return results, nil
}

func (m *merger) addFailure(subject, description string) {
	m.input.Expectations = append(m.input.Expectations, report.Expectation{Subject: subject, Key: "limit on failures", Limit: "0", Measured: "1: " + description})
}

func (m *merger) addHost(host Host, observed result) {
	subject := "host " + host.Address
	if observed.Host == "" {
		m.addFailure(subject, "its result is missing")
	} else if !observed.Start.Equal(m.input.Start) {
		m.addFailure(subject, fmt.Sprintf("it started at %v, and the operator at %v", observed.Start, m.input.Start))
	}
	for _, failure := range observed.Failures {
		m.addFailure(subject, failure)
	}
	for _, link := range observed.Links {
		m.input.Links = append(m.input.Links, report.LinkBytes{From: link.From, To: link.To, Bytes: units.Bytes(link.ByteCount)})
	}
	m.input.Hosts = append(m.input.Hosts, report.Host{Name: host.Address, Roles: host.describeRoles(), Samples: observed.Samples})
}

// addActions records when each step began and ended. An action's fault lasts from its first node's start to its last node's end.
func (m *merger) addActions(records []faultRecord) {
	for index, scheduled := range m.schedule.actions {
		step, from := scheduled.step, m.input.Start.Add(scheduled.from)
		to := from.Add(scheduled.length)
		if record, isCommand := m.operator.Steps[step.Name]; isCommand {
			from, to = record.Start, record.End
		}
		if step.Fault != nil {
			own := slices.DeleteFunc(slices.Clone(records), func(record faultRecord) bool { return record.ActionIndex != index })
			if len(own) == 0 {
				m.addFailure("step "+step.Name, "no host injected its fault")
				continue
			}
			from = slices.MinFunc(own, func(a, b faultRecord) int { return a.From.Compare(b.From) }).From
			to = slices.MaxFunc(own, func(a, b faultRecord) int { return a.To.Compare(b.To) }).To
			// A link fault affects only the weights, so it isolates no site.
			if !scheduled.isLinkFault() {
				nodes := m.listNodes(slices.DeleteFunc(slices.Clone(scheduled.nodes), func(node placement) bool {
					return !slices.ContainsFunc(own, func(record faultRecord) bool { return record.Node == node.Name })
				}))
				m.faults = append(m.faults, &runner.FaultRecord{Injection: &cluster.Injection{Spec: *step.Fault, Nodes: nodes, Sites: cluster.ListSites(nodes)}, From: from, To: to})
			}
		}
		if start := (scenario.Trigger{Step: step.Name, Event: scenario.EventStart}); m.eventTimes[start].IsZero() {
			m.eventTimes[start] = from
			m.input.Events = append(m.input.Events, report.Event{Time: from, Label: step.Name})
		}
		m.eventTimes[scenario.Trigger{Step: step.Name, Event: scenario.EventEnd}] = to
	}
}

func (m *merger) addFacts(results map[string]result) error {
	control := m.cluster.NodesWithRole(core.RoleControl)[0]
	config, err := launch.LoadConfig(provision.GetConfigPath(m.getPath(fleetDirectory), control.Name))
	if err != nil {
		return err
	}
	m.input.Facts = runner.DescribeFaults(m.scenario, m.cluster, config, m.faults)
	for _, observed := range results {
		for worker, records := range observed.WorkerRecords {
			for _, record := range records {
				record.Worker = worker
				m.input.Facts.WorkerRecords = append(m.input.Facts.WorkerRecords, record)
			}
		}
	}
	return nil
}

func (m *merger) addRollouts() error {
	var history controlv1.GetHistoryResponse
	if err := proto.Unmarshal(m.operator.History, &history); err != nil {
		return fmt.Errorf("decode the history in the result of host %s: %w", m.operator.Host, err)
	}
	rollouts, finalEpochs := map[uint64]*controlv1.Rollout{}, map[core.Epoch]core.VersionName{}
	for _, rollout := range history.GetRollouts() {
		if rollouts[rollout.GetId()] = rollout; rollout.GetEpoch() != 0 {
			finalEpochs[core.Epoch(rollout.GetEpoch())] = core.VersionName(rollout.GetVersion())
			m.addCommits(rollout)
		}
	}
	if m.operator.History != nil {
		m.input.Facts.FinalEpochs = finalEpochs
	}
	for _, scheduled := range m.schedule.actions {
		if record := m.operator.Steps[scheduled.step.Name]; record.RolloutID != 0 {
			m.addRollout(scheduled.step, record, rollouts[record.RolloutID])
		}
	}
	return nil
}

// addCommits omits the waves before the timeline, for which no host has recorded the stops of workers.
func (m *merger) addCommits(rollout *controlv1.Rollout) {
	version := core.VersionName(rollout.GetVersion())
	for waveIndex, wave := range rollout.GetWaves() {
		commit := checker.Commit{
			Epoch: core.Epoch(rollout.GetEpoch()), Version: version, WaveIndex: waveIndex, Digest: m.operator.Pushes[version].Digest,
			Earliest: wave.GetCommittedAt().AsTime(), Latest: m.input.End,
		}
		if wave.GetActivatedAt() != nil {
			commit.Latest = wave.GetActivatedAt().AsTime()
		}
		for _, share := range rollout.GetShares() {
			if waveIndex == 0 {
				commit.LiveSites = append(commit.LiveSites, core.SiteName(share.GetSite()))
			}
		}
		if !commit.Earliest.Before(m.input.Start) {
			m.input.Facts.Commits = append(m.input.Facts.Commits, commit)
		}
	}
}

func (m *merger) addRollout(step scenario.Step, record stepRecord, rollout *controlv1.Rollout) {
	observed := report.Rollout{
		Version: core.VersionName(rollout.GetVersion()), IsRollback: step.Rollback != nil, Start: record.Start, Epoch: core.Epoch(rollout.GetEpoch()),
		Outcome: report.Outcome(controlapi.FormatEnum(rollout.GetState())), Reason: rollout.GetReason(), WaveCount: int(rollout.GetWaveCount()),
		LoadTime:      *cmp.Or(m.scenario.Model.SwapDelay, &m.scenario.Model.LoadDelay),
		NetworkPhases: runner.ListNetworkPhases(m.scenario.Topology, m.faults, record.Start),
		Expect:        *cmp.Or(step.Expect, &report.RolloutExpectation{}),
	}
	observed.Expect.RequiredSites, observed.Expect.ExcludedSites = m.schedule.expandSites(observed.Expect.RequiredSites), m.schedule.expandSites(observed.Expect.ExcludedSites)
	if rollout.GetCommitted() != nil {
		observed.CommittedAt = rollout.GetCommitted().GetTime().AsTime()
		m.eventTimes[scenario.Trigger{Step: step.Name, Event: scenario.EventProposed}] = observed.CommittedAt
		if observed.Outcome == report.OutcomeAborted {
			observed.Outcome = report.OutcomeRolledBack
		}
	}
	isKnown := observed.IsRollback || observed.Version == m.scenario.Model.Versions[0].Name ||
		slices.ContainsFunc(m.input.Rollouts, func(earlier report.Rollout) bool { return earlier.Version == observed.Version })
	if pushed := m.operator.Pushes[observed.Version]; !isKnown {
		observed.NewBytes, observed.WireBytes, observed.PushTime = units.Bytes(pushed.NewByteCount), units.Bytes(record.WireByteCount), pushed.Duration
	}
	m.input.Rollouts = append(m.input.Rollouts, observed)
}

func (m *merger) addWindows() {
	resolveTrigger := func(window scenario.Window, trigger *scenario.Trigger) time.Time {
		if trigger == nil {
			return time.Time{}
		}
		instant := m.eventTimes[scenario.Trigger{Step: trigger.Step, Event: trigger.Event}]
		if instant.IsZero() {
			m.addFailure("window "+window.Name, fmt.Sprintf("trigger %q never fired", trigger))
			return m.input.End
		}
		return instant.Add(trigger.Offset)
	}
	for _, window := range m.scenario.Windows {
		limits := window.Limits
		limits.Sites, limits.ExcludedSites = m.schedule.expandSites(limits.Sites), m.schedule.expandSites(limits.ExcludedSites)
		m.input.Windows = append(m.input.Windows, report.Window{Name: window.Name, From: resolveTrigger(window, &window.From), To: resolveTrigger(window, window.To), Limits: limits})
	}
}
