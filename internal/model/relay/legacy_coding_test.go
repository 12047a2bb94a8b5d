package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/net/frame"
)

// The previous release closes a connection at the first frame type that it does not know.
func TestPreviousReleaseGetsOnlyPlainBlocks(t *testing.T) {
	const typeBlockRequest, typeBlockData, blockFieldBytes, requestID, blockIndex = 5, 12, 16, 1, 3
	fleet, origin := newCodingFleet(t)
	worker := fleet.storeBases(fleet.addWorkers("b", 1)...)[0]
	fleet.startRollout()
	fleet.requireModel(worker)

	conn, err := origin.node.Dialer.Dial(t.Context(), worker.member, "gulmora-relay/4")
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	digest := fleet.model.manifest.Digest()
	_, err = conn.Write(frame.Append(nil, typeBlockRequest, append(digest[:8:8], requestID, blockIndex)))
	require.NoError(t, err)
	frameType, payload, err := frame.NewReader(conn, 2*codedBlockSize).Next()
	require.NoError(t, err)
	require.EqualValues(t, typeBlockData, frameType)
	require.True(t, fleet.model.manifest.MatchesBlock(blockIndex, payload[blockFieldBytes:]))
}
