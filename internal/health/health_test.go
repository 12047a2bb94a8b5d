package health

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// formatNodes returns one node of site a for each state, named ROLE0, ROLE1 and so on.
func formatNodes(role string, states ...string) string {
	var text strings.Builder
	for index, state := range states {
		fmt.Fprintf(&text, ` nodes {name: "%s%d" role: %[1]q site: "a" state: NODE_STATE_%[3]s}`, role, index, state)
	}
	return text.String()
}

func parseStatus(t *testing.T, text string) *controlv1.Status {
	status := &controlv1.Status{}
	require.NoError(t, prototext.Unmarshal([]byte("epoch: 1 "+text), status))
	return status
}

func TestDiagnoseFleet(t *testing.T) {
	formatTraffic := func(fields string) string { return `sites {name: "a" traffic {request_rate: 100 ` + fields + `}}` }
	const reloading = `sites {name: "a" registered_slots: 100 serving_slots: 60 reloading_slots: 30 active_streams: 60 traffic {first_token {sample_count: 5 p95_seconds: 9}}}`
	for _, testCase := range [][2]string{
		{reloading + `rollout {state: ROLLOUT_STATE_STAGING}`, ``},
		{reloading + `rollout {state: ROLLOUT_STATE_STAGING paused {}}`, `capacity_low: .*\nutilization_high: .*\nfirst_token_slow: .*`},
		{`sites {name: "a" registered_slots: 100 serving_slots: 60 reloading_slots: 10}`, `capacity_low: .*60 of 100.*`},
		{`sites {name: "a"}` + formatNodes("control", "RUNNING", "UNKNOWN", "RUNNING"), ``},
		{formatNodes("control", "RUNNING", "RUNNING", "RUNNING", "RUNNING", "NOT_READY"), `control_node_down: .*loss of 1 more.*control4\.`},
		{
			formatNodes("control", "RUNNING", "RUNNING", "RUNNING", "UNREACHABLE", "UNREACHABLE") + formatNodes("origin", "UNREACHABLE", "UNREACHABLE"),
			`control_node_down: The next failure loses the quorum. 2 of 5 .*\norigin_down: .*2 of 2 .*origin0, origin1\.`,
		},
		{`sites {name: "a" live: true traffic {reporting_router_count: 1}}` + formatNodes("router", "RUNNING", "UNREACHABLE"), `router_down: .*router1\.`},
		{`sites {name: "a" live: true traffic {reporting_router_count: 2}}` + formatNodes("router", "RUNNING", "NOT_READY"), `control_state_lost: .*router1\.`},
		{`sites {name: "a" traffic {reporting_router_count: 1}}` + formatNodes("router", "RUNNING"), `site_lost: .*a \(no lease\)\.`},
		{`recovery: "waiting" sites {name: "a" traffic {reporting_router_count: 1}}` + formatNodes("router", "RUNNING"), `recovering: .*waiting`},
		{formatNodes("control", "RUNNING", "RUNNING"), `control_not_redundant: .*control0, control1\.`},
		{`nodes {name: "r" role: "router" disk_error: "a write has taken 9s"}`, `router_disk_failed: .*r: "a write has taken 9s"`},
		{`sites {name: "a" worker_count: 1}`, `site_lost: .*no undrained router.*`},
		{`sites {name: "a" drained: true}` + formatNodes("router", "UNREACHABLE") + formatNodes("worker", "UNREACHABLE"), ``},
		{`nodes {name: "w" role: "worker" state: NODE_STATE_FAILED reason: "out of\n\x1b[31mmemory"}`, `worker_failed: .* w: "out of \\x1b\[31mmemory"`},
		{formatNodes("worker", "STALLED", "STALLED", "STALLED", "STALLED", "STALLED", "JOINING"), `engine_stalled: .* on 5 of 6 .*worker3 and 1 more\.`},
		{formatNodes("worker", "UNREACHABLE"), `worker_down: 1 of 1 worker is unreachable: worker0\.`},
		{`swaps {mismatch: "a swap on w differed"}`, `swap_mismatched: .* because a swap on w differed.`},
		{`nodes {name: "w" role: "worker" disk_error: "read-only file system"}`, `worker_disk_failed: .* on 1 of 1 worker: w: "read-only file system"`},
		{`nodes {name: "r" role: "router" address: "a:1" duplicate_address: "b:1"}`, `identity_shared: .*r: "a second process was refused, whose configured address is b:1"`},
		{`nodes {name: "w" role: "worker" engine_build: "vllm:2" engine_changed: true} nodes {name: "x" role: "worker" engine_build: "vllm:1"}`, `engine_changed: .* 1 of 2 workers: w: "vllm:2"`},
		{`nodes {name: "w" role: "worker" slow: true inter_token_seconds: 0.05 relative_speed: 0.5}`, `worker_slow: .*w: "50ms/token, 50% of their speed"`},
		{`sites {name: "a" registered_slots: 100 serving_slots: 80 active_streams: 73}`, `utilization_high: .*73 of 80.*`},
		{`sites {name: "a" registered_slots: 100 serving_slots: 0} sites {name: "b" registered_slots: 100}`, `capacity_low: .*: a \(0 of 100\)\.`},
		{`sites {name: "a" active_streams: 100 stalled_stream_count: 21} sites {name: "b" active_streams: 100 stalled_stream_count: 20}`, `streams_stalled: .*: a \(21 of 100\)\.`},
		{formatTraffic(`error_rates {key: "no_capacity" value: 1}`), ``},
		{`sites {name: "a" drained: true traffic {request_rate: 100 error_rates {key: "no_lease" value: 50}}}`, ``},
		{`sites {name: "a" traffic {request_rate: 0.2 error_rates {key: "no_capacity" value: 0.2}}}`, ``},
		{
			formatTraffic(`rejection_rates {key: "invalid_request" value: 11} error_rates {key: "no_capacity" value: 4} error_rates {key: "no_lease" value: 1}`),
			`error_rate_high: .*a \(5%, most often no_capacity\)\.\nrejection_rate_high: .*11%, most often invalid_request.*`,
		},
		{formatTraffic(`first_token {sample_count: 4 p95_seconds: 9} inter_token {sample_count: 5 p95_seconds: 0.125}`), `inter_token_slow: .*a \(125ms\)\.`},
		{formatTraffic(`first_token {sample_count: 5 p95_seconds: 9} lost_usage_record_count: 1`), `first_token_slow: .*a \(9s\)\.\nusage_records_lost: .*`},
		{formatTraffic(`client_certificate_remaining {seconds: 260000}`), `client_certificate_expiring: .*a \(3 days left\)\.`},
		{formatTraffic(`client_certificate_remaining {seconds: -130}`), `client_certificate_expired: .*a \(2 minutes ago\)\.`},
		{`sites {name: "a" region: "eu"} key_regions: ["eu", "us"]`, `region_unserved: .*: us\.`},
		{formatTraffic(`usage_disk_filling: true`), `usage_disk_filling: .*`},
		{formatTraffic(`delayed_usage_record_count: 1`), `usage_records_lost: .*`},
		{`rollout {state: ROLLOUT_STATE_STALLED reason: "full disk" staging {limited_by: "packet loss"}}`, `rollout_stalled: .*full disk\ntransfer_packet_loss: .*by packet loss\.`},
	} {
		var lines []string
		for _, problem := range DiagnoseFleet(parseStatus(t, testCase[0]), DefaultLimits()).GetProblems() {
			lines = append(lines, problem.GetCode()+": "+problem.GetMessage())
		}
		require.Regexp(t, "^"+testCase[1]+"$", strings.Join(lines, "\n"), testCase[0])
	}
}

func TestDiagnoseMissingLeader(t *testing.T) {
	for expected, states := range map[string][]string{
		"control_unreachable": {"UNREACHABLE", "UNREACHABLE", "UNREACHABLE"},
		"quorum_lost":         {"UNREACHABLE", "UNREACHABLE", "NOT_READY", "NOT_READY"},
		"no_leader":           {"UNREACHABLE", "NOT_READY", "NOT_READY"},
	} {
		require.Equal(t, expected, DiagnoseMissingLeader(parseStatus(t, formatNodes("control", states...)).GetNodes(), false).GetCode())
	}
	rebooted := parseStatus(t, formatNodes("control", "UNREACHABLE", "NOT_READY", "NOT_READY")).GetNodes()
	require.Contains(t, DiagnoseMissingLeader(rebooted, true).GetAdvice(), "run `gulmora quorum override`")
}

func TestEveryCodeIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../docs/monitoring.md")
	require.NoError(t, err)
	for _, code := range append(ListFleetCodes(), controlUnreachable, quorumLost, noLeader) {
		require.True(t, strings.Contains(string(page), "`"+code.Name+"`"), "the page lacks %s", code.Name)
	}
}
