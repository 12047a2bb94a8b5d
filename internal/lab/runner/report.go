package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/lab/scenario"
	"github.com/gulmora/gulmora/internal/node/launch"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
	rollouttimeline "github.com/gulmora/gulmora/internal/timeline"
)

// observations is what a run collects for its report. run.mutex guards it while
// the timeline plays.
type observations struct {
	end                time.Time
	lastRolloutID      uint64
	random             *rand.Rand
	weightsDigests     map[core.VersionName]core.Digest
	sentBytesAtRollout map[core.NodeName]units.Bytes
	surges             map[string]surge
	faults             []*FaultRecord
	trackers           []*rolloutTracker
	marks              []report.Event
	links              []report.LinkBytes
	failures           []report.Expectation
}

func newObservations(plan scenario.Scenario) observations {
	return observations{
		random:             rand.New(rand.NewPCG(cmp.Or(plan.Traffic.Seed, rand.Uint64()), 0)),
		weightsDigests:     make(map[core.VersionName]core.Digest),
		sentBytesAtRollout: make(map[core.NodeName]units.Bytes),
		surges:             make(map[string]surge),
	}
}

// markEvent prints an event and marks it in the report.
func (r *run) markEvent(step scenario.Step, description string) {
	label := step.Name + ": " + description
	r.printProgress(label)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.marks = append(r.marks, report.Event{Time: time.Now(), Label: label})
}

// recordFailure adds an unmet expectation to the report, unless err is nil.
func (r *run) recordFailure(category string, err error) {
	if err != nil {
		r.failures = append(r.failures, report.Expectation{
			Subject: "run", Key: "limit on " + category, Limit: "0", Measured: "1: " + err.Error(),
		})
	}
}

// measureLinks returns the bytes on each link since the earlier result baseline,
// or since the cluster started if baseline is nil.
func (r *run) measureLinks(baseline []report.LinkBytes) []report.LinkBytes {
	var links []report.LinkBytes
	for _, link := range r.scenario.Topology.Links() {
		links = append(links, report.LinkBytes{From: link.From, To: link.To, Bytes: r.cluster.GetLinkBytes(link.From, link.To)})
	}
	for index, earlier := range baseline {
		links[index].Bytes -= earlier.Bytes
	}
	return links
}

func (r *run) buildReport(ctx context.Context) (*report.Report, error) {
	r.linkRollbacks()
	input := report.Input{
		Name:         r.scenario.Name,
		Start:        r.start,
		End:          r.end,
		HistoryPaths: []string{r.getHistoryPath()},
		Weights:      r.weightsDigests,
		Rollouts:     r.listRollouts(),
		Windows:      r.resolveWindows(),
		Events:       r.marks,
		Links:        r.links,
	}
	for _, tracker := range r.trackers {
		input.Staging = append(input.Staging, tracker.samples...)
	}
	input.Timelines = r.collectTimelines(ctx)
	var factsErr, metricsErr error
	input.Facts, factsErr = r.collectFacts(ctx)
	input.Migrations, metricsErr = r.measureMigrations(ctx)
	if err := errors.Join(factsErr, metricsErr, r.cluster.SaveMetrics(ctx), r.cluster.Close()); err != nil {
		return nil, err
	}
	input.Expectations = r.failures
	result, err := report.Build(ctx, input)
	if err != nil {
		return nil, err
	}
	return result, result.WriteFiles(r.options.OutputDirectory)
}

// collectTimelines returns those of the rollouts that began during the scenario's timeline. Without a leader there are none, which fetchFinalEpochs reports.
func (r *run) collectTimelines(ctx context.Context) []rollouttimeline.Timeline {
	history, err := r.cluster.Operator.GetHistory(ctx)
	first := slices.IndexFunc(history, func(rollout *controlv1.Rollout) bool { return !rollout.GetStarted().GetTime().AsTime().Before(r.start) })
	if err != nil || first < 0 {
		return nil
	}
	timelines, err := rollouttimeline.Collect(ctx, r.cluster.Operator.Client, history, history[first:])
	if err != nil {
		r.printProgress("no timelines of rollouts: " + err.Error())
	}
	return timelines
}

func (r *run) resolveWindows() []report.Window {
	resolveTrigger := func(window scenario.Window, trigger *scenario.Trigger) time.Time {
		if trigger == nil {
			return time.Time{} // The window includes streams that fail after the last arrival.
		}
		instant, hasFired := r.events.getTime(*trigger)
		if !hasFired {
			r.recordFailure("unfired triggers", fmt.Errorf("window %s: trigger %q never fired", window.Name, trigger))
			return r.end
		}
		return r.start.Add(min(max(instant.Sub(r.start), 0), r.end.Sub(r.start)))
	}
	var windows []report.Window
	for _, window := range r.scenario.Windows {
		limits := window.Limits
		limits.Sites, limits.ExcludedSites = r.expandSites(limits.Sites), r.expandSites(limits.ExcludedSites)
		windows = append(windows, report.Window{
			Name: window.Name, From: resolveTrigger(window, &window.From), To: resolveTrigger(window, window.To), Limits: limits,
		})
	}
	return windows
}

func (r *run) collectFacts(ctx context.Context) (facts checker.Facts, err error) {
	file := r.cluster.File
	config, err := r.cluster.LoadConfig(file.NodesWithRole(core.RoleControl)[0].Name)
	if err != nil {
		return facts, err
	}
	facts = DescribeFaults(r.scenario, file, config, r.faults)
	facts.FinalEpochs = r.fetchFinalEpochs(ctx)
	for _, tracker := range r.trackers {
		for _, commit := range tracker.commits {
			if version, isPublished := r.cluster.Operator.GetVersion(commit.Version); isPublished {
				commit.Digest = version.Manifest.Digest()
				facts.Commits = append(facts.Commits, commit)
			}
		}
	}
	for _, worker := range facts.Workers {
		records, err := r.readWorkerRecords(worker.Name)
		if err != nil {
			return facts, err
		}
		facts.WorkerRecords = append(facts.WorkerRecords, records...)
	}
	return facts, nil
}

// DescribeFaults returns the facts that follow from the fleet and the injected faults. config is that of a control node.
func DescribeFaults(plan scenario.Scenario, file *clusterfile.File, config launch.Config, faults []*FaultRecord) checker.Facts {
	facts := checker.Facts{Workers: file.MembersWithRole(core.RoleWorker), Routers: file.MembersWithRole(core.RoleRouter), Outages: listOutages(faults), LeaseTTL: config.Control.LeaseTTL}
	if !slices.ContainsFunc(plan.Timeline, mayChangeMembership) {
		sources := leaseSources{file.NodesWithRole(core.RoleControl), file.NodesWithRole(core.RoleRouter), config.Control.ExtensionLimit}
		facts.Isolations = listIsolations(faults, plan.Topology.SiteNames(), sources)
	}
	return facts
}

// mayChangeMembership reports whether step can change which control nodes form a majority.
func mayChangeMembership(step scenario.Step) bool {
	return len(step.Command) > 0 && (step.Command[0] == "node" || step.Command[0] == "quorum")
}

// fetchFinalEpochs returns the version of each epoch that the control group still records.
func (r *run) fetchFinalEpochs(ctx context.Context) map[core.Epoch]core.VersionName {
	rollouts, err := r.cluster.Operator.GetHistory(ctx)
	if err != nil {
		r.recordFailure("failures to read the final history", err)
		return nil
	}
	epochs := make(map[core.Epoch]core.VersionName)
	for _, rollout := range rollouts {
		if rollout.GetEpoch() != 0 {
			epochs[core.Epoch(rollout.GetEpoch())] = core.VersionName(rollout.GetVersion())
		}
	}
	return epochs
}

func (r *run) readWorkerRecords(worker core.NodeName) ([]checker.WorkerRecord, error) {
	log, err := os.Open(r.cluster.LogPath(worker))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	records, err := checker.ReadWorkerRecords(log, worker)
	for _, stoppedAt := range r.cluster.ListStopTimes(worker) {
		records = append(records, checker.WorkerRecord{Time: stoppedAt, Worker: worker, Event: checker.WorkerStopped})
	}
	return records, err
}
