package monitoring_test

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/dashboard/browsertest"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/history"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/traffic"
)

// maxFigureAge is the lifetime of a router's report plus the age at which the page marks its figures.
const maxFigureAge = 8 * time.Second

// recordingScript keeps what the page shows as current, twice a second.
const recordingScript = `samples = []; setInterval(() => document.querySelector(".stale") || samples.push({
	Time: new Date().toISOString(),
	Figures: Object.fromEntries([...document.querySelectorAll("#summary dd")].map((figure) => [figure.dataset.label, figure.textContent])),
	UnreachableWorkerCount: document.querySelectorAll("#sites .worker.unreachable").length,
}), 500)`

type pageSample struct {
	Time                   time.Time
	Figures                map[string]string
	UnreachableWorkerCount int
}

func openDashboard(t *testing.T, lab *labtest.Lab, page *browsertest.Page) *os.Process {
	command := lab.NewCommand(t.Context(), "dashboard", "--no-browser", "--json")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	startProcess(t, command)
	var announced struct{ URL string }
	require.NoError(t, json.NewDecoder(output).Decode(&announced))
	page.Do(chromedp.Navigate(announced.URL))
	return command.Process
}

// waitForRefusals returns once router has refused more requests for lack of a lease than a healthy site may.
func waitForRefusals(t *testing.T, lab *labtest.Lab, router string) {
	nodes, err := lab.FindNodes(router)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		metrics, err := cluster.ReadEndpoint(t.Context(), nodes[0], "/metrics")
		require.NoError(attempt, err)
		assert.Regexp(attempt, `gulmora_router_requests_total\{code="no_lease".*\} \d\d`, string(metrics))
	}, labtest.Timeout, pollInterval)
}

// computeRateRange returns the lowest and highest rates of selected responses in the windows that a page at shownAt can cover.
func computeRateRange(records []history.Record, shownAt time.Time, isSelected func(*history.Record) bool) (lowest, highest float64) {
	agesBySite := map[core.SiteName][]time.Duration{}
	for index := range records {
		if record := &records[index]; record.StatusCode != 0 && isSelected(record) {
			agesBySite[record.IngressSite] = append(agesBySite[record.IngressSite], history.TimeOf(shownAt).Sub(record.EndedAt))
		}
	}
	for _, ages := range agesBySite {
		siteLowest, siteHighest := math.Inf(1), 0.0
		for windowAge := time.Duration(0); windowAge <= maxFigureAge; windowAge += 250 * time.Millisecond {
			rate := 0.0
			for _, age := range ages {
				if age >= windowAge && age < windowAge+traffic.Window {
					rate += 1 / traffic.Window.Seconds()
				}
			}
			siteLowest, siteHighest = min(siteLowest, rate), max(siteHighest, rate)
		}
		lowest, highest = lowest+siteLowest, highest+siteHighest
	}
	return lowest, highest
}

// requireTruthfulRates returns the highest figure of each rate.
func requireTruthfulRates(t *testing.T, samples []pageSample, records []history.Record) map[string]float64 {
	// A router's window can be a second longer than traffic.Window, and the page rounds.
	const relativeTolerance, roundingTolerance = 0.12, 0.5
	highestFigures := map[string]float64{}
	for label, isSelected := range map[string]func(*history.Record) bool{
		"Requests/s": func(*history.Record) bool { return true },
		"Errors/s": func(record *history.Record) bool {
			return record.StatusCode/100 == 5 || record.Outcome == history.ErrorEvent
		},
		"4xx/s": func(record *history.Record) bool { return record.StatusCode/100 == 4 },
	} {
		var texts []string
		for _, sample := range samples {
			texts = append(texts, sample.Figures[label])
			number, isLowerBound := strings.CutPrefix(sample.Figures[label], "≥")
			if number == "unknown" {
				continue
			}
			shown, err := strconv.ParseFloat(number, 64)
			require.NoError(t, err)
			lowest, highest := computeRateRange(records, sample.Time, isSelected)
			isTruthful := shown <= highest*(1+relativeTolerance)+roundingTolerance && (isLowerBound || shown >= lowest*(1-relativeTolerance)-roundingTolerance)
			require.True(t, isTruthful, "%s was %v, and the generator's last rate was %.1f to %.1f", label, texts, lowest, highest)
			highestFigures[label] = max(highestFigures[label], shown)
		}
		t.Log(label, texts)
	}
	return highestFigures
}

func TestDashboardAndStatusAgreeWithTheGeneratorThroughIncidents(t *testing.T) {
	t.Parallel()
	page, topology := browsertest.NewPage(t, 1440), labtest.NewTopology()
	topology.SiteCount, topology.WorkerCount, topology.RouterCount, topology.ControlCount, topology.LeaseTTL = 3, 1, 2, 3, 5*time.Second
	lab := labtest.Start(t, labtest.Options{Topology: topology})
	stopLoad, dashboard := startLoad(t, lab), openDashboard(t, lab, page)
	const currentSummary = "main:not(.stale) #summary"
	getLeader := func() string { return gjson.Get(lab.Run(t, "status", "--json"), "leader").String() }
	waitForCompleteFigures := func() {
		t.Helper()
		page.WaitForText(currentSummary, `Live sites3 / 3Routers reporting6 / 6.*Requests/s\d+Errors/s\d`)
	}
	page.WaitForText(currentSummary, `Requests/s6\dErrors/s04xx`)
	browsertest.Evaluate[int](page, recordingScript)

	firstLeader := getLeader()
	applyAction(t, lab, cluster.ActionKill, firstLeader)
	page.WaitForText(currentSummary, "Leader(?!"+firstLeader+")")
	page.WaitForText("#problems", "control_node_down The next failure loses the quorum.*"+firstLeader)
	waitForCompleteFigures()
	applyAction(t, lab, cluster.ActionStart, firstLeader)

	applyAction(t, lab, cluster.ActionPause, "site1-router1")
	page.WaitForText("#problems", "router_down.*site1-router1")
	page.WaitForText(currentSummary, "Requests/s≥")
	applyAction(t, lab, cluster.ActionResume, "site1-router1")
	waitForCompleteFigures()

	page.WaitForText("#problems", "^(?!.*control_node_down)")
	applyAction(t, lab, cluster.ActionPartition, "site3")
	page.WaitForText("#problems", "site_lost.*site3")
	page.WaitForText("#sites tbody:last-child", "^site3none-(unknown){9}$")
	page.WaitUntil(`document.getElementById("unknown-area").isPointInFill(new DOMPoint(119.5, 50))`)
	// The page's figures for site3 do not imply that the other sites' reports are current.
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		assert.Regexp(attempt, `(?s)^CRITICAL +site_lost.*site3 +0/2( +unknown){5}\nall sites +\d/6 +>=`, lab.Run(t, "status"))
	}, labtest.Timeout, pollInterval)
	page.SaveScreenshot("partition")
	waitForRefusals(t, lab, "site3-router1")
	applyAction(t, lab, cluster.ActionHeal, "")
	page.WaitForText("#problems", "error_rate_high.*site3.*no_lease")
	waitForCompleteFigures()

	require.NoError(t, dashboard.Signal(syscall.SIGSTOP))
	page.WaitForText("#problems", "^critical data_stale.*no response")
	page.WaitForText(".stale .age", `^\d+s old$`)
	applyAction(t, lab, cluster.ActionKill, "origin1", "origin2")
	require.NoError(t, dashboard.Signal(syscall.SIGCONT))
	page.WaitForText("#problems", "origin_down.*2 of 2")
	require.Contains(t, lab.Run(t, "status"), "origin_down")
	require.Regexp(t, `origin2 .* unreachable`, lab.Run(t, "node", "list"))

	// A leader that survived would answer for another election timeout.
	killedControls := []string{"control1", max("control2", getLeader())}
	applyAction(t, lab, cluster.ActionKill, killedControls...)
	output, err := lab.NewCommand(t.Context(), "status", "--json").Output()
	require.EqualError(t, err, "exit status 1")
	require.JSONEq(t, fmt.Sprintf(`[null,null,"quorum_lost",[%q,%q]]`, killedControls[0], killedControls[1]),
		gjson.GetBytes(output, "[epoch,sites,health.problems.0.code,health.problems.0.nodes]").Raw)
	page.WaitForText("#problems", "^critical quorum_lost")
	page.WaitForCount(".stale #summary", 1)
	page.SaveScreenshot("quorum")

	samples := browsertest.Evaluate[[]pageSample](page, "samples")
	for label, highest := range requireTruthfulRates(t, samples, stopLoad()) {
		assert.Positive(t, highest, label)
	}
	require.NotEmpty(t, samples)
	for _, sample := range samples {
		require.Less(t, sample.UnreachableWorkerCount, topology.SiteCount, "every worker was shown as unreachable at %v", sample.Time)
	}
}
