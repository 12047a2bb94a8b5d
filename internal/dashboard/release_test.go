package dashboard

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/dashboard/browsertest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	bakingRollout = `kind: ROLLOUT_KIND_ROLLOUT version: "v2" epoch: 8 wave_count: 1 started {time {}} options {bake {seconds: 120}} bake_started {} `
	canaryShares  = `version_shares {version: "v2" epoch: 8 client_id_share: 0.039 traffic_share: 0.04}
		version_shares {version: "v1" epoch: 7 client_id_share: 0.961 includes_anonymous: true traffic_share: 0.96}`
	healthyEvidence = `answered_count: 31 comparisons {signal: BAKE_SIGNAL_ERRORS sample_count: 33 baseline_sample_count: 500 baseline_share: 0.002}
		comparisons {signal: BAKE_SIGNAL_FIRST_TOKEN sample_count: 31 baseline_sample_count: 500 limit_milliseconds: 1200 median_milliseconds: 140 baseline_median_milliseconds: 120}`
	failingEvidence = `comparisons {signal: BAKE_SIGNAL_ERRORS sample_count: 9 baseline_sample_count: 500}
		comparisons {signal: BAKE_SIGNAL_CRASHES sample_count: 9 share: 1 baseline_sample_count: 500 regression: true}`
)

// setRelease replaces the shares and the rollouts by those of a Status.
func (s *fakeSource) setRelease(t *testing.T, format string, arguments ...any) {
	release := &controlv1.Status{}
	require.NoError(t, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), release))
	s.update(func() {
		s.status.VersionShares, s.status.Rollout, s.status.RolledBack = release.VersionShares, release.Rollout, release.RolledBack
		s.rollouts = []*controlv1.Rollout{release.Rollout}
		if release.RolledBack != nil {
			s.rollouts = []*controlv1.Rollout{release.RolledBack, release.Rollout}
		}
	})
}

func requireOnFirstScreen(t *testing.T, page *browsertest.Page, selectors string) {
	t.Helper()
	require.Empty(t, browsertest.Evaluate[[]string](page, `[...document.querySelectorAll(%q)]
		.filter((element) => { const box = element.getBoundingClientRect(); return box.height === 0 || box.bottom > innerHeight || box.right > innerWidth; })
		.map((element) => element.id)`, selectors))
}

func TestTheFirstScreenShowsTheSharesTheEvidenceAndTheCauseOfARollback(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, width := range []int64{390, 1280} {
		t.Run(fmt.Sprint(width), func(t *testing.T) {
			page, source := openDashboard(t, width)
			setEvidence := func(evidence string) {
				source.setRelease(t, `%s rollout {%s state: ROLLOUT_STATE_COMMITTED bake_time_left {seconds: 70} bake_evidence {%s}}`, canaryShares, bakingRollout, evidence)
			}
			setEvidence(`deficiency: "only 0 of the required 5 sampled clients have had a complete answer"`)
			page.WaitForText("#bake-verdict.warning", `^Not enough evidence: only 0 of .* 1m10s of 2m0s left`)
			page.WaitForText("#shares", `^v24%of the traffic; 3.9% of client IDs; epoch 8v196%`)

			setEvidence(healthyEvidence)
			page.WaitForText("#bake-verdict.healthy", "^Healthy so far.* 31 sampled clients")
			page.WaitForText("#bake-evidence", "Engine 5xx0% n=330.2% n=500okFirst token140 ms n=31120 ms n=500ok$")
			page.SaveScreenshot("baking")
			requireOnFirstScreen(t, page, "#shares, #bake-verdict, #bake-evidence")

			setEvidence(failingEvidence)
			page.WaitForText("#bake-verdict.critical", "^Failing")
			page.WaitForText("#bake-evidence tr.errors", "^Crashes100% n=90% n=500regression$")

			const rollback = `rolled_back {%s state: ROLLOUT_STATE_ABORTED reason: "the bake found <b>engine crashes" bake_evidence {%s}}
				rollout {kind: ROLLOUT_KIND_ROLLBACK version: "v1" epoch: 9 started {time {}} %s} %s`
			source.setRelease(t, rollback, bakingRollout, failingEvidence, `state: ROLLOUT_STATE_COMMITTED wave_count: 1`,
				`version_shares {version: "v1" epoch: 9 client_id_share: 0.7 includes_anonymous: true traffic_share: 0.67}
				version_shares {version: "v2" epoch: 8 client_id_share: 0.3 traffic_share: 0.33}`)
			page.WaitForText("#rolled-back", `^v2 is being rolled back: the bake found <b>engine crashes\.$`)
			page.WaitForText("#history", "9v167%rollbackcommitted.*8v233%rolloutrolling back")
			requireOnFirstScreen(t, page, "#rolled-back, #shares, #bake-verdict, #bake-evidence")
			page.SaveScreenshot("rolling-back")

			source.setRelease(t, rollback, bakingRollout, failingEvidence, `state: ROLLOUT_STATE_ACTIVE ended {time {}}`,
				`version_shares {version: "v1" epoch: 9 client_id_share: 1 includes_anonymous: true}`)
			page.WaitForText("#rolled-back", "^v2 was rolled back: the bake found")
			page.WaitForText("#bake-verdict.critical", "^Failed")
			page.WaitForText("#shares", "^v1100%all clients; epoch 9$")
		})
	}
}

func TestPageSaysWhichWorkersWillSwapAndWhyOthersWillNot(t *testing.T) {
	slowtest.SkipIfShort(t)
	page, source := openDashboard(t, 1280)
	source.update(func() {
		source.status.Rollout, source.rollouts = nil, nil
		source.status.Swaps = &controlv1.SwapStatus{Description: "1 worker will swap weights"}
		source.status.Nodes[1].NextLoad = &controlv1.LoadForecast{Swaps: true}
		source.status.Nodes[2].NextLoad = &controlv1.LoadForecast{RestartReason: "config.json differs"}
	})
	page.WaitForText("#swaps", "^1 worker will swap weights$")
	requireOnFirstScreen(t, page, "#swaps")
	page.WaitForCount(`#sites .worker[title$="will swap weights"]`, 1)
	page.WaitForCount(`#sites .worker[title$="will start an engine (config.json differs)"]`, 1)
}

func TestAnOpenPageSaysThatARestartHasChangedItsAddress(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var current atomic.Pointer[http.Handler]
	startHandler := func() string {
		handler, path := NewHandler(newFakeSource(t))
		current.Store(&handler)
		return path
	}
	path := startHandler()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { (*current.Load()).ServeHTTP(writer, request) }))
	defer server.Close()
	page := browsertest.NewPage(t, 1280)
	page.Do(chromedp.Navigate(server.URL + path))
	page.WaitForText("#problems", "worker_down")
	startHandler()
	page.WaitForText("#problems", "has restarted, and this page's address has expired.*prints a new address")
	server.Close()
	page.WaitForText("#problems", "has stopped or restarted.*prints a new address")
}
