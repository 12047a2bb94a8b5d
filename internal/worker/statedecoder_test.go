package worker

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/registrydelta"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestEqualStatesAreDecodedOnceForEachBase(t *testing.T) {
	var decoder stateDecoder
	decode := func(desired *controlv1.DesiredState, base *controlv1.Registry) (*controlv1.DesiredState, error) {
		encoded, err := proto.Marshal(desired)
		require.NoError(t, err)
		return decoder.decodeState(encoded, base, "east")
	}
	local, remote := &controlv1.Member{Name: "a", Role: "router", Site: "east"}, &controlv1.Member{Name: "b", Role: "router", Site: "west"}
	whole, err := decode(&controlv1.DesiredState{LogIndex: 1, Registry: &controlv1.Registry{LogIndex: 1, Members: []*controlv1.Member{local, remote}}}, nil)
	require.NoError(t, err)
	require.Len(t, whole.GetRegistry().GetMembers(), 1, "the view has another site's router")

	base := whole.GetRegistry()
	update := &controlv1.DesiredState{LogIndex: 2, RegistryDelta: registrydelta.Compute(base, &controlv1.Registry{LogIndex: 2})}
	first, err := decode(update, base)
	require.NoError(t, err)
	require.Nil(t, controlapi.FindMember(first.GetRegistry(), "a"))
	second, err := decode(update, base)
	require.NoError(t, err)
	require.Same(t, first, second)
	_, err = decode(update, &controlv1.Registry{LogIndex: 5})
	require.ErrorContains(t, err, "the registry delta is for log index 1")
}
