package keeper

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
)

func TestOnlyRepetitionsOfAnOpenCallAreDropped(t *testing.T) {
	newExtension := func(recipient core.NodeName, sequence, barrierIndex uint64) lease.WitnessCall {
		extend := &controlv1.CallWitnessRequest_Extend{Extend: &controlv1.ExtendRequest{Barrier: &controlv1.HistoryPosition{LogIndex: barrierIndex}}}
		return lease.WitnessCall{Recipient: core.Member{Name: recipient}, Request: &controlv1.CallWitnessRequest{Sequence: sequence, Operation: extend}}
	}
	var open openCalls
	isSent := func(call lease.WitnessCall) bool { _, shouldSend := open.beginCall(call); return shouldSend }
	end, shouldSend := open.beginCall(newExtension("east", 1, 0))
	require.True(t, shouldSend)
	require.False(t, isSent(newExtension("east", 2, 0)))
	require.True(t, isSent(newExtension("west", 2, 0)))
	require.True(t, isSent(newExtension("east", 3, 7)), "a round for a new barrier must not wait")
	require.True(t, isSent(lease.WitnessCall{Recipient: core.Member{Name: "east"}, Request: &controlv1.CallWitnessRequest{Sequence: 4}}))
	end()
	require.True(t, isSent(newExtension("east", 5, 0)))
}
