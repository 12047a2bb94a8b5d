package dashboard

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/dashboard/browsertest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/health"
)

const stallReason = `<img id="injected" src="x"> ap-southeast-0 is at 50%`

// fakeSource is a fleet of 12 sites with 60 workers. Half of the first site's workers are unreachable.
type fakeSource struct {
	mutex    sync.Mutex
	status   *controlv1.Status
	rollouts []*controlv1.Rollout
	err      error
}

func newFakeSource(t *testing.T) *fakeSource {
	digest := []byte{2}
	newTraffic := func(routerCount int64) *controlv1.Traffic {
		return &controlv1.Traffic{
			RouterCount: routerCount, ReportingRouterCount: routerCount, RequestRate: new(3333.0 * float64(routerCount)), ErrorRate: new(0.0), RejectionRate: new(0.5),
			FirstToken: &controlv1.Latency{P95Seconds: 1.25}, InterToken: &controlv1.Latency{P95Seconds: 0.05},
		}
	}
	status := &controlv1.Status{
		Epoch: 7, Version: "v1", Leader: "control-1", Traffic: newTraffic(12),
		VersionShares: []*controlv1.VersionShare{{Version: "v1", Epoch: 7, ClientIdShare: 1, IncludesAnonymous: true}},
		Versions:      []*controlv1.VersionStatus{{Name: "v2", Digest: digest, SizeBytes: 100}},
	}
	for siteIndex := range 12 {
		runningCount := int64(min(30+30*siteIndex, 60))
		site := &controlv1.SiteStatus{
			Name: fmt.Sprint("ap-southeast-", siteIndex), Live: true, Epoch: 7, LeaseCount: 1, WorkerCount: 60, RegisteredSlots: 60_000, TotalBytes: 60,
			VerifiedSlots: new(1000 * runningCount), ServingSlots: new(1000 * runningCount), StagedBytes: &runningCount, ActiveStreams: new(int64(25_000)),
			Traffic: newTraffic(1), TransferRates: map[string]float64{fmt.Sprint("ap-southeast-", (siteIndex+1)%12): 1.25e9},
		}
		status.Sites = append(status.Sites, site)
		status.Nodes = append(status.Nodes, &controlv1.NodeStatus{Name: site.Name + "-router", Role: "router", Site: site.Name, State: controlv1.NodeState_NODE_STATE_RUNNING})
		for workerIndex := range int64(60) {
			worker := &controlv1.NodeStatus{Name: fmt.Sprint(site.Name, "-worker-", workerIndex), Role: "worker", Site: site.Name, State: controlv1.NodeState_NODE_STATE_UNREACHABLE}
			if workerIndex < runningCount {
				worker.State = controlv1.NodeState_NODE_STATE_RUNNING
				worker.Versions = []*controlv1.WorkerVersion{{Digest: digest, State: controlv1.VersionState_VERSION_STATE_READY, StagedBytes: 100}}
			}
			status.Nodes = append(status.Nodes, worker)
		}
	}
	source := &fakeSource{status: status}
	source.addRollout(t, `state: ROLLOUT_STATE_STALLED reason: %q blocking_sites: "ap-southeast-0"`, stallReason)
	return source
}

func (s *fakeSource) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *fakeSource) addRollout(t *testing.T, format string, arguments ...any) {
	const common = `kind: ROLLOUT_KIND_ROLLOUT version: "v2" started {actor: "alice" time {seconds: 1800000000}} `
	rollout := &controlv1.Rollout{}
	require.NoError(t, prototext.Unmarshal([]byte(common+fmt.Sprintf(format, arguments...)), rollout))
	s.update(func() { s.status.Rollout, s.rollouts = rollout, append(s.rollouts, rollout) })
}

func (s *fakeSource) GetOverview(context.Context) (status *controlv1.Status, err error) {
	s.update(func() { status, err = proto.CloneOf(s.status), s.err })
	status.Health = health.DiagnoseFleet(status, health.DefaultLimits())
	return status, err
}

func (s *fakeSource) GetHistory(context.Context) (rollouts []*controlv1.Rollout, err error) {
	s.update(func() { rollouts = s.rollouts })
	return rollouts, nil
}

func openDashboard(t *testing.T, width int64) (*browsertest.Page, *fakeSource) {
	t.Parallel()
	source := newFakeSource(t)
	handler, path := NewHandler(source)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	page := browsertest.NewPage(t, width)
	page.Do(chromedp.Navigate(server.URL + path))
	page.WaitForCount("#sites .worker.ready", 690)
	return page, source
}

func TestHandlerIsReadOnlyAndNeedsTheSecretPath(t *testing.T) {
	handler, path := NewHandler(newFakeSource(t))
	getStatusCode := func(method, target string) int {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(method, target, nil))
		return recorder.Code
	}
	require.Equal(t, http.StatusOK, getStatusCode(http.MethodGet, path+"state.json"))
	require.Equal(t, http.StatusMethodNotAllowed, getStatusCode(http.MethodPost, path+"state.json"))
	require.Equal(t, http.StatusNotFound, getStatusCode(http.MethodGet, "/state.json"))
	require.Equal(t, http.StatusNotFound, getStatusCode(http.MethodGet, "/"))
}

func TestPageFollowsARollout(t *testing.T) {
	slowtest.SkipIfShort(t)
	page, source := openDashboard(t, 1440)
	page.WaitForCount("#sites .worker.unreachable", 30)
	page.WaitForCount("#sites .capacity.passes", 11)
	page.WaitForText("#sites .blocking", "^ap-southeast-0$")
	page.WaitForText("#problems", "worker_down 30 of 720.*capacity_low.*rollout_stalled.*"+stallReason)
	page.WaitForCount("#injected", 0)
	page.WaitForText("#summary", "Requests/s39,996Errors/s04xx/s0.5First token p951,250 ms")
	page.WaitForText("#flows tbody tr:nth-child(3) td:nth-child(3)", "^1,250$")

	source.addRollout(t, `state: ROLLOUT_STATE_STAGING staging {staged_share: 0.92 slowest_site: "ap-southeast-3" slowest_site_share: 0.4 time_left {seconds: 75}}`)
	page.WaitForText("#rollout", "Staged92%Slowest siteap-southeast-3, at 40%Transfer time left1m15s$")
	source.addRollout(t, `state: ROLLOUT_STATE_STAGING progress {estimated_wave_count: 4 time_left {seconds: 200}}`)
	page.WaitForText("#rollout", "Waves committednone of about 4Time left3m20s$")
	source.addRollout(t, `state: ROLLOUT_STATE_COMMITTED wave_count: 3 paused {} progress {time_left {seconds: 200}}`)
	page.WaitForText("#rollout", "StatepausedWaves committed3Time leftunknown$")

	source.addRollout(t, `state: ROLLOUT_STATE_ACTIVE epoch: 5`)
	source.addRollout(t, `state: ROLLOUT_STATE_ABORTED epoch: 6 reason: "too many errors"`)
	source.addRollout(t, `state: ROLLOUT_STATE_ACTIVE epoch: 7`)
	page.WaitForText("#history", `7v2100%rolloutactive2027-01-15 08:00:00 UTCalice-6v2-rolloutrolled back.*too many errors5v2-rolloutsuperseded`)
	page.WaitForText("#history-note", "^$")
	for range historyLimit {
		source.addRollout(t, `state: ROLLOUT_STATE_ABORTED`)
	}
	page.WaitForText("#history-note", "latest 20 of 27.*gulmora rollout history")

	source.update(func() {
		slow, faulty := source.status.Nodes[1], source.status.Nodes[2]
		slow.Slow, slow.InterTokenSeconds, slow.RelativeSpeed, faulty.DiskError = true, new(0.05), new(0.5), "read-only file system"
	})
	page.WaitForCount(`#sites .worker.slow[title$="slow, 50 ms/token (50% speed)"], #sites .worker.faulty[title$="read-only file system"]`, 2)
	page.WaitForText("#problems", "worker_disk_failed.*worker-1.*worker_slow.*worker-0")

	source.update(func() { source.err = errors.New("unavailable\nraw error of one node") })
	page.WaitForText("#problems", `^critical data_stale The fleet's state is unknown: unavailable\. Check`)
	page.WaitForCount(".stale section:has(.age:not(:empty))", browsertest.Evaluate[int](page, "document.querySelectorAll('section').length"))
}

func TestPageIsUsableAtPhoneWidthAndWithAKeyboard(t *testing.T) {
	slowtest.SkipIfShort(t)
	page, source := openDashboard(t, 390)
	page.Do(chromedp.KeyEvent(kb.Tab), chromedp.KeyEvent(kb.Tab), chromedp.KeyEvent(kb.Enter))
	page.WaitForText("#sites .nodes", "ap-southeast-0-worker-29: readyap-southeast-0-worker-30: unreachable")

	// Only the matrix of transfers may scroll sideways, and no text may be clipped.
	require.Empty(t, browsertest.Evaluate[[]string](page, `[...document.querySelectorAll("html, body *:not(#flows, svg *)")]
		.filter((element) => element.clientWidth > 0 && element.scrollWidth > element.clientWidth ||
			!element.closest("#flows") && element.getBoundingClientRect().right > 390)
		.map((element) => element.outerHTML.slice(0, 80))`))

	const selector = "#sites .nodes li:last-child"
	browsertest.Evaluate[bool](page, "getSelection().selectAllChildren(document.querySelector(%q)), true", selector)
	source.update(func() { source.status.Sites[0].Epoch = 8 })
	page.WaitForText(`#sites [data-label="Epoch"]`, "^8$")
	require.Equal(t, []string{"ap-southeast-0-worker-59: unreachable", "ap-southeast-0"},
		browsertest.Evaluate[[]string](page, "[getSelection().toString(), document.activeElement.value]"))
}
