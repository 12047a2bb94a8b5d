package controlapi_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func parseDesiredState(t *testing.T, text string) *controlv1.DesiredState {
	desired := &controlv1.DesiredState{}
	require.NoError(t, prototext.Unmarshal([]byte(text), desired))
	return desired
}

func TestContinuityOfAHistory(t *testing.T) {
	const (
		epoch3      = `epoch: 3 current {digest: "a"} phase: CUTOVER_PHASE_ACTIVE `
		firstBranch = `group_id: 7 branches {leader_id: 7 first_index: 2} `
	)
	accepted := parseDesiredState(t, epoch3+`log_index: 100 lineage {`+firstBranch+`}`)
	position := controlapi.GetPosition(controlapi.AdvanceEpochRecord(nil, accepted, ""), nil)
	for text, expectedError := range map[string]string{
		epoch3 + `log_index: 100 lineage {` + firstBranch + `}`:                                         "",
		epoch3 + `log_index: 200 lineage {` + firstBranch + `branches {leader_id: 8 first_index: 101}}`: "",
		epoch3 + `log_index: 900 lineage {group_id: 7 branches {leader_id: 9 first_index: 800}}`:        "",
		`epoch: 5 log_index: 901 lineage {group_id: 9 recovery_index: 900}`:                             "",
		`log_index: 901 lineage {group_id: 9 recovery_index: 900}`:                                      "",
		epoch3 + `log_index: 99 lineage {` + firstBranch + `}`:                                          "has a newer state",
		epoch3 + `log_index: 200 lineage {` + firstBranch + `branches {leader_id: 8 first_index: 100}}`: "has applied log entry 100",
		`epoch: 9 log_index: 200 lineage {group_id: 8}`:                                                 "founded again",
		epoch3 + `log_index: 901 lineage {group_id: 7 recovery_index: 900}`:                             "recovered without its record",
		`epoch: 5 lagging_groups {epoch: 2} log_index: 901 lineage {recovery_index: 900}`:               "serves epoch 2",
		`epoch: 2 log_index: 200`:                       "has only epoch 2",
		`epoch: 3 current {digest: "b"} log_index: 200`: "another version",
	} {
		err := controlapi.CheckContinuity(position, parseDesiredState(t, text))
		if expectedError == "" {
			require.NoError(t, err, text)
		} else {
			require.ErrorContains(t, err, expectedError, text)
		}
	}
}

func TestRecordOfClusterVersion3BoundsTheEpoch(t *testing.T) {
	position := controlapi.GetPosition(&controlv1.EpochRecord{HighestEpoch: 4, Epoch: 2, TtlLimit: &controlv1.TtlLimit{LogIndex: 2}}, nil)
	require.ErrorContains(t, controlapi.CheckContinuity(position, parseDesiredState(t, `epoch: 1 log_index: 500 lineage {group_id: 8}`)), "has stored epoch 3")
	require.NoError(t, controlapi.CheckContinuity(position, parseDesiredState(t, `epoch: 3 log_index: 500 lineage {group_id: 8}`)))
}

func TestRecordChangesOnlyWithTheServingState(t *testing.T) {
	const state = `epoch: 3 current {name: "v2"} previous {name: "v1"} phase: CUTOVER_PHASE_ACTIVE `
	record := controlapi.AdvanceEpochRecord(nil, parseDesiredState(t, state+`log_index: 10`), "worker")
	require.Same(t, record, controlapi.AdvanceEpochRecord(record, parseDesiredState(t, state+`log_index: 11 assignments {key: "other" value: "v1"}`), "worker"))
	record = controlapi.AdvanceEpochRecord(record, parseDesiredState(t, state+`log_index: 12 assignments {key: "worker" value: "v1"}`), "worker")
	require.Equal(t, "v1", record.GetServing().GetAssignedVersion())
}
