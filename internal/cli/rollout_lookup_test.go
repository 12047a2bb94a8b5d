package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestLookupTimeIsTheNamedMinuteOrSecond(t *testing.T) {
	now := time.Date(2027, 1, 8, 15, 0, 0, 0, time.FixedZone("", 2*3600))
	for text, expected := range map[string]string{
		"14:02":                    "2027-01-08T12:02:00Z 1m0s",
		"23:59:30":                 "2027-01-07T21:59:30Z 1s",
		"14:02Z":                   "2027-01-07T14:02:00Z 1m0s",
		"2027-01-05 14:02":         "2027-01-05T12:02:00Z 1m0s",
		"2027-01-05T14:02:30.500Z": "2027-01-05T14:02:30.5Z 1ns",
	} {
		first, last, err := parseLookupTime(text, now)
		require.NoError(t, err)
		require.Equal(t, expected, first.UTC().Format(time.RFC3339Nano)+" "+(last.Sub(first)+1).String(), text)
	}
	for _, text := range []string{"25:00", "yesterday", "2027-01-09 10:00"} {
		_, _, err := parseLookupTime(text, now)
		require.ErrorContains(t, err, "--at is")
	}
}

func TestLookupStatesWhatTheHistoryCannotTell(t *testing.T) {
	var output strings.Builder
	require.NoError(t, lookupResult{Periods: selectLookupPeriods(controlapi.ListAdmissionPeriods([]*controlv1.Rollout{
		parseRollout(t, `version: "v1" epoch: 1 state: ROLLOUT_STATE_ACTIVE committed {time {seconds: 10}} ended {time {seconds: 11}}`),
		parseRollout(t, `version: "v2" epoch: 2 state: ROLLOUT_STATE_ACTIVE wave_count: 3 committed {time {seconds: 20}} ended {time {seconds: 30}}`),
		parseRollout(t, `version: "v3" state: ROLLOUT_STATE_ABORTED`),
		parseRollout(t, `version: "v4" epoch: 6 kind: ROLLOUT_KIND_RECOVERY waves {committed_at {seconds: 40} activated_at {seconds: 40}}`),
	}, 7), time.Time{}, time.Time{})}.printText(&output))
	require.Regexp(t, `:10\.000.*:20\.000.* v1 \(epoch 1\)\n.*:30\.000.* v1 \(epoch 1\) or v2 \(epoch 2\)\n.* v2 \(epoch 2\), unless the recovery.*\n.*:40\.000.* now +v4 \(epoch 6\)\n$`, output.String())
}

func TestLookupIncludesTheVersionOfARequestThatWaitedAcrossAWave(t *testing.T) {
	waveTime := time.Date(2027, 1, 8, 15, 0, 0, 0, time.UTC)
	periods := []controlapi.AdmissionPeriod{
		{From: waveTime.Add(-time.Hour), Until: waveTime, Candidates: []controlapi.EpochVersion{{Epoch: 1, Version: "v1"}}},
		{From: waveTime, Candidates: []controlapi.EpochVersion{{Epoch: 2, Version: "v2"}}},
	}
	for wait, expected := range map[time.Duration][]lookupPeriod{
		8 * time.Second:  {{periods[0], false}, {periods[1], true}},
		30 * time.Minute: {{periods[0], false}},
		-time.Second:     {{periods[1], false}},
	} {
		require.Equal(t, expected, selectLookupPeriods(periods, waveTime.Add(-wait), waveTime.Add(-wait)), wait)
	}
}
