package leader_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
)

const (
	// exchangeInterval is how often the routers of a scaledFleet may renew, and the leader commits.
	exchangeInterval = 10 * time.Millisecond
	// responseDelay is the round trip of a renewal, all of which the response takes.
	responseDelay = 150 * time.Millisecond
)

// scaledFleet adds routers to a loadedFleet, and sends their renewals as lease/keeper does. It measures the leader's work.
type scaledFleet struct {
	*loadedFleet
	routers   []*scaledRouter
	responses []delayedResponse
	// fullReports and recordedStates are indexed by site. workerRecords has each worker's record of that state, by name.
	recordedStates []*controlv1.DesiredState
	fullReports    []*controlv1.SiteReport
	workerRecords  map[string]*controlv1.EpochRecord
	costs          leaderCosts
}

type scaledRouter struct {
	*lease.Holder
	siteIndex int
	// hasClients is true for one router of each site. The others report as many bytes, but no streams.
	hasClients bool
	isStopped  bool
	// hiddenCount is how many of the site's first workers the router does not reach.
	hiddenCount int
	// hasSentWorkers means that a request has had worker reports, or a delta.
	hasSentWorkers bool
	// losesWorkers means that such requests do not reach the leader.
	losesWorkers bool
}

type delayedResponse struct {
	router    *scaledRouter
	response  *controlv1.RenewResponse
	arrivesAt clock.Instant
}

type leaderCosts struct {
	// consensus is the time on the consensus goroutine, and decoding that on the handlers' goroutines.
	consensus, decoding, longestCall time.Duration
	renewalCount, requestBytes       int
}

func newScaledFleet(t testing.TB, siteCount, workerCount, routerCount int) *scaledFleet {
	options := newSwapOptions(0.65)
	options.workerCounts, options.slotCount, options.prefillShare = slices.Repeat([]int{workerCount}, siteCount), 4, 0
	f := &scaledFleet{loadedFleet: newLoadedFleet(t, options), fullReports: make([]*controlv1.SiteReport, siteCount), workerRecords: map[string]*controlv1.EpochRecord{}}
	f.recordedStates = make([]*controlv1.DesiredState, siteCount)
	var members strings.Builder
	for siteIndex, s := range f.sites {
		f.routers = append(f.routers, &scaledRouter{Holder: s.holder, siteIndex: siteIndex, hasClients: true})
		for index := 1; index < routerCount; index++ {
			name := core.NodeName(fmt.Sprintf("%s-router%d", s.name, index))
			f.routers = append(f.routers, &scaledRouter{Holder: lease.NewHolder(name, s.name, 1, nil), siteIndex: siteIndex})
			fmt.Fprintf(&members, `members {name: %q role: "router" site: %q address: "host:1"}`, name, s.name)
		}
	}
	f.execute("add_nodes {" + members.String() + "}")
	f.exchangeFor(6 * time.Second)
	return f
}

func (f *scaledFleet) exchangeFor(duration time.Duration) {
	for range duration / modelInterval {
		f.advanceModel()
		for siteIndex := range f.sites {
			f.sampleFullReport(siteIndex)
		}
		// Each router learns of its workers' changes at another time.
		const phaseCount = int(modelInterval / exchangeInterval)
		for phase := range phaseCount {
			f.now = clock.Reading{Boot: f.now.Boot.Add(exchangeInterval), Wall: f.now.Wall.Add(exchangeInterval)}
			for index, router := range f.routers {
				f.renewIfDue(router, (index+router.siteIndex)%phaseCount == phase)
			}
			f.commitAndRespond()
		}
	}
}

// sampleFullReport adds to the model's report what real workers and routers send besides.
func (f *scaledFleet) sampleFullReport(siteIndex int) {
	f.sampleSite(siteIndex)
	report, desired := f.reports[siteIndex], f.sites[siteIndex].holder.GetDesiredState()
	report.UnmovableStreamCounts, report.TokenIntervalMicroseconds = nil, map[string]uint32{}
	report.ReceivedBytes = map[string]int64{}
	for _, s := range f.sites {
		report.ReceivedBytes[string(s.name)] = 140e9
	}
	report.Traffic.ReceivedBytes = report.GetReceivedBytes()
	for _, worker := range report.GetWorkers() {
		name := worker.GetName()
		hash := fmt.Sprintf("%.8x", sha256.Sum256([]byte(name)))
		if desired != f.recordedStates[siteIndex] {
			f.workerRecords[name] = controlapi.AdvanceEpochRecord(f.workerRecords[name], desired, core.NodeName(name))
		}
		worker.EpochRecord, worker.Process = f.workerRecords[name], &controlv1.Process{Incarnation: hash, BinaryHash: hash, SettingsHash: hash}
		for _, version := range worker.GetVersions() {
			version.WireBytes = version.GetStagedBytes()
			if controlapi.HasCompleteCopy(version) {
				worker.StoredDigests = append(worker.StoredDigests, version.GetDigest())
			}
		}
		report.TokenIntervalMicroseconds[name] = 50_000 + f.random.Uint32N(1000)
	}
	f.fullReports[siteIndex], f.recordedStates[siteIndex] = report, desired
}

func (f *scaledFleet) getRouterReport(router *scaledRouter) *controlv1.SiteReport {
	full := f.fullReports[router.siteIndex]
	report := &controlv1.SiteReport{
		Workers: full.GetWorkers()[router.hiddenCount:], ActiveStreams: full.GetActiveStreams(), Load: full.GetLoad(), Traffic: full.GetTraffic(),
		TokenIntervalMicroseconds: full.GetTokenIntervalMicroseconds(), ReceivedBytes: full.GetReceivedBytes(),
	}
	if !router.hasClients {
		report.Load = &controlv1.LoadReport{
			QueueTimeout: full.GetLoad().GetQueueTimeout(), CohortRequestRates: make([]float32, core.CohortCount),
			CohortStreamCounts: make([]uint32, core.CohortCount), YoungerStreamCounts: make([]uint32, controlapi.AgeLimitCount),
		}
	}
	return report
}

// renewIfDue advances the leader after each renewal, as consensus.Group does while it is not saturated.
func (f *scaledFleet) renewIfDue(router *scaledRouter, observesReport bool) {
	if router.isStopped {
		return
	}
	if known := router.GetDesiredState(); known.GetLogIndex() != f.GetState().GetDesiredState().GetLogIndex() {
		var update *controlv1.WatchResponse
		f.measureCall(func() { update = f.NewWatchResponse(f.sites[router.siteIndex].name, known.GetRegistry().GetLogIndex()) })
		router.HandleDesiredState(update.GetDesiredState())
	}
	if observesReport {
		router.ObserveReport(f.getRouterReport(router))
	}
	if !router.IsRenewalDue(f.now) {
		return
	}
	sent, received := router.NewRequest(f.now, f.getRouterReport(router)), &controlv1.RenewRequest{}
	sent.PersistedTtlLimitIndex = router.GetEpochRecord().GetTtlLimit().GetLogIndex()
	router.CompressReport(f.now, sent)
	if sent.GetWorkersId() != 0 || sent.GetWorkerDelta() != nil {
		router.hasSentWorkers = true
		if router.losesWorkers {
			return
		}
	}
	encoded, err := proto.Marshal(sent)
	require.NoError(f.t, err)
	start := time.Now()
	require.NoError(f.t, proto.Unmarshal(encoded, received))
	f.costs.decoding += time.Since(start)
	f.costs.renewalCount, f.costs.requestBytes = f.costs.renewalCount+1, f.costs.requestBytes+len(encoded)
	f.measureCall(func() {
		f.Renew(received, func(response *controlv1.RenewResponse, _ error) {
			f.responses = append(f.responses, delayedResponse{router, response, f.now.Boot.Add(responseDelay)})
		})
		f.Advance(f)
	})
}

func (f *scaledFleet) commitAndRespond() {
	f.measureCall(func() {
		f.Advance(f)
		f.commitEntries()
	})
	for ; len(f.responses) > 0 && f.responses[0].arrivesAt <= f.now.Boot; f.responses = f.responses[1:] {
		f.responses[0].router.HandleResponse(f.now, f.responses[0].response)
	}
}

func (f *scaledFleet) measureCall(call func()) {
	start := time.Now()
	call()
	duration := time.Since(start)
	f.costs.consensus, f.costs.longestCall = f.costs.consensus+duration, max(f.costs.longestCall, duration)
}

// runCutover returns the time until command's rollout is active. It requests no status, which would compute plans.
func (f *scaledFleet) runCutover(command string) time.Duration {
	start, epoch := f.now.Boot, f.GetState().GetDesiredState().GetEpoch()
	f.submitCommand(command)
	for f.GetState().GetDesiredState().GetEpoch() == epoch || f.GetState().GetIncomingRollout() != nil {
		require.Less(f.t, f.now.Boot.Sub(start), time.Minute)
		f.exchangeFor(modelInterval)
	}
	return f.now.Boot.Sub(start)
}

// BenchmarkLeaderAtScale reports the leader's costs for each virtual second. The rollout transfers
// for 5 s and swaps in 4 s, at 65% utilization. A cutover's window ends 15 s after its activation.
func BenchmarkLeaderAtScale(b *testing.B) {
	for _, size := range [][3]int{{12, 60, 2}, {30, 200, 10}} {
		b.Run(fmt.Sprintf("%dx%dx%d", size[0], size[1], size[2]), func(b *testing.B) {
			for b.Loop() {
				f := newScaledFleet(b, size[0], size[1], size[2])
				f.reportCosts(b, "steady", func() { f.exchangeFor(5 * time.Second) })
				f.stagedAt = slices.Repeat([]clock.Instant{f.now.Boot.Add(5 * time.Second)}, size[0])
				for _, cutover := range []struct{ name, command string }{{"rollout", startV2}, {"rollback", undo}} {
					f.reportCosts(b, cutover.name, func() {
						b.ReportMetric(f.runCutover(cutover.command).Seconds(), cutover.name+"-s")
						f.exchangeFor(15 * time.Second)
					})
				}
			}
		})
	}
}

// BenchmarkStatusAtScale times the part of `gulmora status`, of a dashboard's poll and of a scrape that blocks the consensus goroutine.
func BenchmarkStatusAtScale(b *testing.B) {
	f := newScaledFleet(b, 30, 200, 10)
	f.exchangeFor(5 * time.Second)
	for _, includesNodes := range []bool{false, true} {
		b.Run(fmt.Sprint("nodes=", includesNodes), func(b *testing.B) {
			for b.Loop() {
				_, err := f.GetStatus(&controlv1.GetStatusRequest{IncludeNodes: includesNodes})
				require.NoError(b, err)
			}
		})
	}
}

func (f *scaledFleet) reportCosts(b *testing.B, name string, run func()) {
	f.costs = leaderCosts{}
	start := f.now.Boot
	run()
	seconds := f.now.Boot.Sub(start).Seconds()
	b.ReportMetric(100*f.costs.consensus.Seconds()/seconds, name+"-consensus-%")
	b.ReportMetric(100*f.costs.decoding.Seconds()/seconds, name+"-decoding-%")
	b.ReportMetric(float64(f.costs.requestBytes)/1e6/seconds, name+"-MB/s")
	b.ReportMetric(float64(f.costs.renewalCount)/seconds, name+"-renewals/s")
	b.ReportMetric(1e3*f.costs.longestCall.Seconds(), name+"-longest-call-ms")
}
