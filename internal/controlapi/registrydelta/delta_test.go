package registrydelta_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi/registrydelta"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func newRandomRegistry(t *testing.T, random *rand.Rand, logIndex int) *controlv1.Registry {
	pickSome := func(format string) (text string) {
		for index := range 4 {
			if random.IntN(2) == 0 {
				text += fmt.Sprintf(format, index, random.IntN(2))
			}
		}
		return text
	}
	pickOne := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	access := "access {" + pickSome(`credentials {name: "c%d" generation: %d} `) + pickOne("", "api_keys {}", `api_keys {keys {name: "key"}}`) + "}"
	text := fmt.Sprint("log_index: ", logIndex, " ", pickSome(`members {name: "m%d" slots: %d} `), pickOne("", access, access), pickOne("", `drained_sites: "a"`),
		pickOne("", ` versions {name: "v1"}`), pickOne("", ` removed_versions {log_index: 1}`))
	registry := &controlv1.Registry{}
	require.NoError(t, prototext.Unmarshal([]byte(text), registry), text)
	return registry
}

func TestDeltaReproducesEveryRegistry(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 3000 {
		base, target := newRandomRegistry(t, random, 1), newRandomRegistry(t, random, 2)
		originalBase, originalTarget := proto.CloneOf(base), proto.CloneOf(target)
		encoded, err := proto.Marshal(&controlv1.DesiredState{RegistryDelta: registrydelta.Compute(base, target)})
		require.NoError(t, err)
		received := &controlv1.DesiredState{}
		require.NoError(t, proto.Unmarshal(encoded, received))
		require.NoError(t, registrydelta.Expand(received, base))
		require.True(t, proto.Equal(&controlv1.DesiredState{Registry: originalTarget}, received), "from %v\nto %v\ngives %v", base, target, received)
		require.True(t, proto.Equal(originalBase, base) && proto.Equal(originalTarget, target), "an argument was modified")
	}
}

func TestDeltaForAnotherBaseIsRefused(t *testing.T) {
	delta := registrydelta.Compute(&controlv1.Registry{LogIndex: 1}, &controlv1.Registry{LogIndex: 3})
	for _, base := range []*controlv1.Registry{nil, {LogIndex: 2}} {
		require.ErrorContains(t, registrydelta.Expand(&controlv1.DesiredState{RegistryDelta: delta}, base), "is for log index 1")
	}
}

func TestHistoryHasDeltasOnlyWithinOneLineage(t *testing.T) {
	var history registrydelta.History
	lineage := &controlv1.Lineage{GroupId: 1}
	record := func(logIndex uint64) *controlv1.Registry {
		registry := &controlv1.Registry{LogIndex: logIndex}
		history.Record(&controlv1.DesiredState{LogIndex: logIndex, Lineage: lineage, Registry: registry})
		return registry
	}
	findDelta := func(baseIndex uint64, registry *controlv1.Registry) *controlv1.RegistryDelta {
		desired := history.Compress(&controlv1.DesiredState{Registry: registry}, baseIndex)
		require.NotEqual(t, desired.GetRegistry() == nil, desired.GetRegistryDelta() == nil)
		return desired.GetRegistryDelta()
	}
	record(0)
	require.Nil(t, findDelta(0, record(1)), "a receiver without a registry")
	var latest *controlv1.Registry
	for logIndex := range uint64(100) {
		latest = record(logIndex + 1)
	}
	require.EqualValues(t, 90, findDelta(90, latest).GetBaseLogIndex())
	require.Same(t, findDelta(90, latest), findDelta(90, latest))
	require.Nil(t, findDelta(1, latest), "the base is too old")

	lineage = &controlv1.Lineage{GroupId: 1, RecoveryIndex: 200}
	require.Nil(t, findDelta(100, record(201)), "a recovery")
	require.NotNil(t, findDelta(201, record(202)))
	lineage = &controlv1.Lineage{GroupId: 2, RecoveryIndex: 200}
	require.Nil(t, findDelta(202, record(203)), "another group")
}
