package consensus

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range []Message{
		{Generation: 1, Poll: &consensusv1.Poll{SentAt: 5}},
		{Generation: 2, Report: &consensusv1.Report{Term: 3}},
		{Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(4))}},
		{Raft: &raftpb.Message{Type: raftpb.MsgProp.Enum()}},
	} {
		data, err := encodeMessage(message)
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := decodeMessage("a", data)
		if err != nil {
			return
		}
		require.True(t, message.Poll != nil || message.Report != nil || message.Raft.GetTerm() != 0)
		encoded, err := encodeMessage(message)
		require.NoError(t, err)
		decoded, err := decodeMessage("a", encoded)
		require.NoError(t, err)
		require.Equal(t, message.Generation, decoded.Generation)
		require.True(t, proto.Equal(message.Raft, decoded.Raft) && proto.Equal(message.Poll, decoded.Poll) && proto.Equal(message.Report, decoded.Report))
	})
}

func FuzzReadBackup(f *testing.F) {
	for _, version := range []uint32{formatVersion, 99} {
		data, err := encodeRecord(&consensusv1.Backup{FormatVersion: version, ApplicationState: []byte("state")})
		require.NoError(f, err)
		f.Add(data, uint(9))
	}
	f.Fuzz(func(t *testing.T, data []byte, bitIndex uint) {
		accepted, err := ReadBackup(bytes.NewReader(data))
		if err != nil {
			return
		}
		backup, err := decodeBackup(accepted)
		require.NoError(t, err)
		require.EqualValues(t, formatVersion, backup.GetFormatVersion())
		accepted[bitIndex/8%uint(len(accepted))] ^= 1 << (bitIndex % 8)
		_, err = decodeBackup(accepted)
		require.ErrorIs(t, err, ErrCorrupt)
	})
}
