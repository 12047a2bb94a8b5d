package worker

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// newNumberedVersion returns a version of 10*number bytes, or nil for 0.
func newNumberedVersion(number byte) *controlv1.Version {
	if number == 0 {
		return nil
	}
	digest := core.Digest{number}
	return &controlv1.Version{Name: fmt.Sprint("v", number), Digest: digest[:], SizeBytes: 10 * int64(number)}
}

func TestComputePlan(t *testing.T) {
	for name, test := range map[string]struct {
		previous, current, target      byte
		assigned, unprepared, unusable byte
		pending, isUnloaded            bool
		limit                          int
		memory                         units.Bytes
		resident                       []byte
		singleResident                 bool
		rejectedCount                  int
	}{
		"previous stays loaded":             {previous: 1, current: 2, limit: 2, resident: []byte{2, 1}},
		"target replaces previous":          {previous: 1, current: 2, target: 3, limit: 2, resident: []byte{2, 3}},
		"previous stays during a cutover":   {previous: 1, current: 2, target: 3, pending: true, limit: 2, resident: []byte{2, 1}},
		"rollback loads nothing":            {previous: 1, current: 2, target: 1, limit: 3, resident: []byte{2, 1}},
		"limit 3":                           {previous: 1, current: 2, target: 3, limit: 3, resident: []byte{2, 3, 1}},
		"limit 2 keeps the current version": {current: 1, target: 2, assigned: 2, limit: 2, resident: []byte{1, 2}},
		"limit 2, packing":                  {previous: 1, current: 2, target: 3, assigned: 1, limit: 2, resident: []byte{2, 1}},
		"limit 2 does not load for packing": {previous: 1, current: 2, target: 3, assigned: 1, isUnloaded: true, limit: 2, resident: []byte{2, 3}},
		"limit 1, packing":                  {previous: 1, current: 2, target: 3, assigned: 1, limit: 1, resident: []byte{1}, singleResident: true},
		"limit 1, aborted target":           {current: 1, assigned: 2, limit: 1, resident: []byte{1}, singleResident: true},
		"limit 1, first rollout":            {target: 1, limit: 1, resident: []byte{1}, singleResident: true},
		"limit 1, first cutover":            {current: 1, pending: true, limit: 1, resident: []byte{1}, singleResident: true},
		"limit 1, staging":                  {current: 1, target: 2, limit: 1, resident: []byte{1}, singleResident: true},
		"limit 1, preloading":               {current: 1, target: 2, assigned: 2, limit: 1, resident: []byte{2}, singleResident: true},
		"limit 1, outgoing side":            {previous: 1, current: 2, pending: true, limit: 1, resident: []byte{1}, singleResident: true},
		"limit 1, incoming side":            {previous: 1, current: 2, target: 3, pending: true, assigned: 2, limit: 1, resident: []byte{2}, singleResident: true},
		"limit 1, active":                   {previous: 1, current: 2, limit: 1, resident: []byte{2}, singleResident: true},
		"limit 1, unprepared target":        {current: 1, target: 2, assigned: 2, unprepared: 2, limit: 1, resident: []byte{1}, singleResident: true},
		"limit 1, unusable target":          {current: 1, target: 2, assigned: 2, unusable: 2, limit: 1, resident: []byte{1}, singleResident: true},
		"limit 1, unusable after a restart": {current: 1, target: 2, assigned: 2, unusable: 2, isUnloaded: true, limit: 1, resident: []byte{1}, singleResident: true},
		"limit 2, unusable target":          {previous: 1, current: 2, target: 3, unusable: 3, limit: 2, resident: []byte{2, 1}},
		"memory for one version":            {current: 1, target: 2, assigned: 2, limit: 2, memory: 29, resident: []byte{2}, singleResident: true},
		"target exceeds memory":             {previous: 1, current: 2, target: 4, limit: 2, memory: 30, resident: []byte{2, 1}, rejectedCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			desired := &controlv1.DesiredState{
				Epoch: uint64(test.current), Phase: phaseActive,
				Previous: newNumberedVersion(test.previous), Current: newNumberedVersion(test.current), Target: newNumberedVersion(test.target),
			}
			if test.pending {
				desired.Phase = phasePending
			}
			if test.assigned != 0 {
				desired.Assignments = map[string]string{workerName: newNumberedVersion(test.assigned).GetName()}
			}
			prepared := preparations{{1}: {}, {2}: {}, {3}: {}, {4}: {}}
			delete(prepared, core.Digest{test.unprepared})
			prepared[core.Digest{test.unusable}] = &preparation{failure: errors.New("unknown engine")}
			isLoaded := func(digest core.Digest) bool {
				return !test.isUnloaded && digest[0] != test.unprepared && digest[0] != test.unusable
			}
			actual := computePlan(desired, workerName, Config{ResidentVersionLimit: test.limit, MemoryLimit: test.memory}, isLoaded, prepared)
			var resident []byte
			for _, digest := range actual.resident {
				resident = append(resident, digest[0])
			}
			require.Equal(t, test.resident, resident)
			require.Equal(t, test.singleResident, actual.singleResident)
			require.Len(t, actual.rejected, test.rejectedCount)
		})
	}
}
