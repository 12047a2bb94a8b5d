package controlapi_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestSumCapacityCountsOnlyEligibleWorkers(t *testing.T) {
	const ready, verified = controlv1.VersionState_VERSION_STATE_READY, controlv1.VersionState_VERSION_STATE_VERIFIED
	desired := &controlv1.DesiredState{Target: &controlv1.Version{Digest: []byte{2}}, Registry: &controlv1.Registry{Members: []*controlv1.Member{
		{Name: "drained", Site: "east", Slots: 1, Drained: true},
		{Name: "not-loaded", Site: "east", Slots: 2},
		{Name: "other-site", Site: "west", Slots: 4},
		{Name: "other-version", Site: "east", Slots: 8},
		{Name: "ready", Site: "east", Slots: 16},
		{Name: "single-resident", Site: "east", Slots: 32},
	}}}
	newReport := func(name string, digest byte, state controlv1.VersionState) *controlv1.WorkerReport {
		return &controlv1.WorkerReport{Name: name, SingleResident: name == "single-resident", Versions: []*controlv1.WorkerVersion{{Digest: []byte{digest}, State: state}}}
	}
	capacity := controlapi.SumCapacity(desired, "east", []*controlv1.WorkerReport{
		newReport("drained", 2, ready), newReport("not-loaded", 2, verified), newReport("other-site", 2, ready), newReport("other-version", 1, ready),
		newReport("ready", 2, ready), newReport("ready", 2, ready), newReport("single-resident", 2, verified), newReport("unregistered", 2, ready),
	})
	require.EqualValues(t, 2+8+16+32, capacity.GetRunningSlots())
	require.EqualValues(t, 16+32, capacity.GetVerifiedSlots())
	require.EqualValues(t, 16, capacity.GetReadySlots())
}

func TestStatusJSONHasThePublicFields(t *testing.T) {
	encoded, err := json.Marshal(controlapi.ToJSONValue(&controlv1.Status{
		Epoch:    7,
		Phase:    controlv1.CutoverPhase_CUTOVER_PHASE_RELEASE_CANCELED,
		Rollout:  &controlv1.Rollout{State: controlv1.RolloutState_ROLLOUT_STATE_STALLED},
		Sites:    []*controlv1.SiteStatus{{ReceivedBytes: map[string]int64{"west": 5}}},
		Versions: []*controlv1.VersionStatus{{Digest: []byte{0xab}}},
	}))
	require.NoError(t, err)
	for _, expected := range []string{
		`"epoch":7`, `"phase":"release_canceled"`, `"state":"stalled"`, `"blocking_sites":[]`, `"live":false`, `"committed":null`, `{"west":5}`, `"digest":"ab"`,
	} {
		require.Contains(t, string(encoded), expected)
	}
}

func TestGateCountsNoMoreSlotsThanAWorkerHas(t *testing.T) {
	desired := &controlv1.DesiredState{
		Target:   &controlv1.Version{Digest: []byte{2}},
		Registry: &controlv1.Registry{Members: []*controlv1.Member{{Name: "worker", Site: "east", Slots: 48}}},
	}
	versions := []*controlv1.WorkerVersion{{Digest: []byte{2}, State: controlv1.VersionState_VERSION_STATE_READY}}
	for reported, expected := range map[int64]int64{0: 48, 1: 1, 64: 48} {
		capacity := controlapi.SumCapacity(desired, "east", []*controlv1.WorkerReport{{Name: "worker", Versions: versions, SlotCount: reported}})
		require.Equal(t, expected, capacity.GetVerifiedSlots())
	}
}
