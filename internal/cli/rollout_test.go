package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func parseRollout(t *testing.T, text string) *controlv1.Rollout {
	rollout := &controlv1.Rollout{}
	require.NoError(t, prototext.Unmarshal([]byte(text), rollout))
	return rollout
}

func TestProgressNamesTheStepAndTheTimeLeft(t *testing.T) {
	for _, testCase := range [][2]string{
		{
			`staging {staged_share: 0.92 slowest_site: "tokyo" slowest_site_share: 0.5219 time_left {seconds: 75}}`,
			"92% staged; the slowest site is tokyo, at 52.1%; about 1m15s of transfer left.",
		},
		{
			`wave_count: 1 bake_started {} progress {moved_share: 0.008 estimated_wave_count: 4 time_left {seconds: 200}}`,
			"Wave 1 of about 4: 0.8% of the traffic has moved; baking; about 3m20s left.",
		},
		{`staging {slowest_site: "a" limited_by: "packet loss"}`, "0% staged; the slowest site is a, at 0%; limited by packet loss."},
		{`progress {preparation {prepared_share: 0.4 round_count: 2} time_left {seconds: 380}}`, "Preparing engines: 40% done; 2 rounds of starts to go; about 6m20s left."},
		{`wave_count: 3 progress {moved_share: 0.9999}`, "Wave 3: 99.9% of the traffic has moved."},
		{`wave_count: 3 state: ROLLOUT_STATE_ACTIVE`, ""},
	} {
		require.Equal(t, testCase[1], describeProgress(parseRollout(t, testCase[0])))
	}
}

func TestHistoryMarksTheCurrentEpochAndShowsTheEvidence(t *testing.T) {
	var output strings.Builder
	printHistory(&output, []*controlv1.Rollout{
		parseRollout(t, `kind: ROLLOUT_KIND_ROLLOUT state: ROLLOUT_STATE_ACTIVE version: "v1" epoch: 1 ended {actor: "control1" time {}}`),
		parseRollout(t, `kind: ROLLOUT_KIND_ROLLOUT state: ROLLOUT_STATE_ABORTED version: "v2" epoch: 2 reason: "it failed" bake_evidence {
			comparisons {signal: BAKE_SIGNAL_ERRORS sample_count: 9 baseline_sample_count: 500}
			comparisons {signal: BAKE_SIGNAL_CRASHES sample_count: 9 share: 1 baseline_sample_count: 500 p_value: 3e-14 regression: true}}`),
		parseRollout(t, `kind: ROLLOUT_KIND_ROLLBACK state: ROLLOUT_STATE_ACTIVE version: "v1" epoch: 3`),
		parseRollout(t, `kind: ROLLOUT_KIND_ROLLOUT state: ROLLOUT_STATE_ABORTED version: "v3" reason: "wrong checkpoint"`),
	}, []*controlv1.VersionShare{{Epoch: 3, ClientIdShare: 1, IncludesAnonymous: true}})
	require.Equal(t, `The rollout to v1 was epoch 1, and is superseded.
  activated  1970-01-01T00:00:00Z by control1
The rollout to v2 (epoch 2) was rolled back: it failed
  regression engine crashes for 100.0% of 9 sampled clients, against 0.0% of 500 at the previous version; p <= 3e-14
The rollback to v1 is active as epoch 3. (current)
The rollout to v3 is aborted: wrong checkpoint
`, output.String())
}

func TestRegressionOfFewClientsIsConclusive(t *testing.T) {
	var output strings.Builder
	printBakeEvidence(&output, parseRollout(t, `bake_evidence {
		comparisons {signal: BAKE_SIGNAL_ERRORS sample_count: 3 share: 1 baseline_sample_count: 61 p_value: 8e-6 regression: true}}`).BakeEvidence)
	require.Regexp(t, `^  regression .*\n$`, output.String())
}

func TestStatusAndHistoryShowWhoStillHasARolledBackVersion(t *testing.T) {
	status := &controlv1.Status{}
	require.NoError(t, prototext.Unmarshal([]byte(`epoch: 3 version: "v1"
		version_shares {version: "v1" epoch: 3 client_id_share: 0.75 includes_anonymous: true traffic_share: 0.66}
		version_shares {version: "v2" epoch: 2 client_id_share: 0.25 traffic_share: 0.34}
		rollout {kind: ROLLOUT_KIND_ROLLBACK state: ROLLOUT_STATE_COMMITTED version: "v1" epoch: 3}
		rolled_back {kind: ROLLOUT_KIND_ROLLOUT state: ROLLOUT_STATE_ABORTED version: "v2" epoch: 2 reason: "it failed"}`), status))
	var output strings.Builder
	require.NoError(t, printStatus(&output, status))
	require.Contains(t, output.String(), "Version:  v2 (epoch 2) for 34% of the traffic, 25% of the client IDs\n")
	require.Contains(t, output.String(), "v2 is being rolled back: it failed.\n")
	output.Reset()
	printHistory(&output, []*controlv1.Rollout{status.RolledBack, status.Rollout}, status.VersionShares)
	require.Equal(t, `The rollout to v2 (epoch 2) is being rolled back: it failed
  serves     34% of the traffic, 25% of the client IDs
The rollback to v1 is committed as epoch 3.
  serves     66% of the traffic, 75% of the client IDs and all requests without one
`, output.String())
}

func TestHistoryShowsBothEpochsOfARecoveryBetweenWaves(t *testing.T) {
	var output strings.Builder
	printHistory(&output, []*controlv1.Rollout{
		parseRollout(t, `kind: ROLLOUT_KIND_ROLLOUT state: ROLLOUT_STATE_ABORTED version: "v2" epoch: 2 reason: "`+controlapi.ResumedReason+`"`),
		parseRollout(t, `kind: ROLLOUT_KIND_ROLLOUT state: ROLLOUT_STATE_COMMITTED version: "v2" epoch: 5 recovered: true waves {lagging {epoch: 4 version: "v1"}}`),
	}, []*controlv1.VersionShare{{Version: "v1", Epoch: 4, ClientIdShare: 0.75}})
	require.Equal(t, `The rollout to v2 was epoch 2: it continues after an override or a restore
The rollout to v2 is committed as epoch 5.
  recovered  the other clients kept v1, as epoch 4, which serves 75% of the client IDs
`, output.String())
}

func TestExitStatusReflectsWhatClientsGet(t *testing.T) {
	staged := parseRollout(t, `kind: ROLLOUT_KIND_ROLLOUT state: ROLLOUT_STATE_STAGING version: "v2" staged: true`)
	require.Empty(t, describeFailure(staged, nil, true))
	require.Contains(t, describeFailure(staged, nil, false), "no client has moved")

	rollback := parseRollout(t, `kind: ROLLOUT_KIND_ROLLBACK state: ROLLOUT_STATE_ACTIVE version: "v1" epoch: 3 ended {}`)
	require.Empty(t, describeFailure(rollback, parseRollout(t, `version: "v2" bake_evidence {} bake_passed {}`), true))
	require.Contains(t, describeFailure(rollback, parseRollout(t, `version: "v2" bake_evidence {} reason: "errors"`), true), "v2 was rolled back: errors.")
}
