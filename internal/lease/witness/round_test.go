package witness_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

func TestWaveIsNotVisibleBeforeEarlierPromisesEnd(t *testing.T) {
	now := clock.Reading{Boot: clock.Instant(time.Hour), Wall: time.Unix(1e9, 0)}
	voter := witness.New(now, "a")
	requestVote := func(epoch uint64) (*controlv1.Vote, *controlv1.Fencing) {
		fencing := &controlv1.Fencing{BarrierIndex: epoch, FenceDelay: durationpb.New(time.Second), ExtensionLimit: durationpb.New(time.Hour), ClockRateRatio: 1}
		desired := &controlv1.DesiredState{LogIndex: epoch, Epoch: epoch, Fencing: fencing, Lineage: &controlv1.Lineage{GroupId: 1, Branches: []*controlv1.Branch{{LeaderId: 1}}}}
		voter.AdoptState(now, desired)
		voter.ConfirmState(now, now) // No set names it yet, so it assumes no promise.
		fencing.Witnesses = []*controlv1.WitnessMember{{Name: "a"}}
		vote := voter.Vote(now, &controlv1.ExtendRequest{Barrier: controlapi.GetBarrierPosition(desired), Length: durationpb.New(witness.MaxExtension)})
		require.NotNil(t, vote)
		return vote, fencing
	}
	requestVote(1)
	vote, fencing := requestVote(2)
	round := witness.NewRound(now, witness.MaxExtension)
	round.AddVote(now, "a", vote)
	notBefore, hasQuorum := round.GetNotBefore(now, fencing)
	require.True(t, hasQuorum)
	require.Equal(t, witness.MaxExtension, notBefore.Sub(now.Boot))
}
