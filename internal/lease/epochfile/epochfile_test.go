package epochfile

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestCorruptFileIsReplacedAndEveryFieldSurvivesARestart(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), []byte("\x00\x00"), 0o600))
	var output bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&output, nil))
	file, err := Open(directory, logger)
	require.NoError(t, err)
	require.Contains(t, output.String(), fileName)
	require.NotNil(t, file.GetRecord())

	record := &controlv1.EpochRecord{
		HighestEpoch: 8, Epoch: 7, Version: &controlv1.Version{Name: "v7", Digest: []byte{7}},
		TtlLimit: &controlv1.TtlLimit{Ttl: durationpb.New(40500 * time.Millisecond), LogIndex: 1<<60 + 1},
		Registry: &controlv1.Registry{LogIndex: 5, Members: []*controlv1.Member{{Name: "router"}}},
	}
	require.NoError(t, file.Save(record))
	reopened, err := Open(directory, logger)
	require.NoError(t, err)
	require.True(t, proto.Equal(record, reopened.GetRecord()), "%v", reopened.GetRecord())
}

func TestFailedWriteIsNotReportedAsPersisted(t *testing.T) {
	file, err := Open(filepath.Join(t.TempDir(), "missing"), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.ErrorContains(t, file.Save(&controlv1.EpochRecord{Epoch: 7}), "persist epoch 7")
	require.Zero(t, file.GetRecord().GetEpoch())
}
