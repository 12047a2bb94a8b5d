package consensus

import (
	"fmt"
	"io"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

// EncodeBackup returns the applied state as the content of a backup file.
func (r *Replica) EncodeBackup() ([]byte, error) {
	if r.applied.Index == 0 {
		return nil, fmt.Errorf("control node %s holds no state", r.options.Name)
	}
	applicationState, err := r.options.Application.EncodeSnapshot()
	if err != nil {
		return nil, err
	}
	return encodeRecord(&consensusv1.Backup{
		FormatVersion:    formatVersion,
		Position:         encodeLogPosition(r.getAppliedPosition()),
		ApplicationState: applicationState,
	})
}

// ReadBackup reads a backup file and verifies its size, checksum and format version.
func ReadBackup(reader io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(reader, MaxSnapshotBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > MaxSnapshotBytes {
		return nil, fmt.Errorf("backup exceeds the limit of %d bytes", MaxSnapshotBytes)
	}
	_, err = decodeBackup(data)
	return data, err
}

// DecodeBackupState returns the application's snapshot in the content of a backup file.
func DecodeBackupState(data []byte) ([]byte, error) {
	backup, err := decodeBackup(data)
	return backup.GetApplicationState(), err
}

func decodeBackup(data []byte) (*consensusv1.Backup, error) {
	backup := &consensusv1.Backup{}
	err := decodeRecord(data, backup)
	if err == nil {
		err = core.CheckFormatVersion(backup.GetFormatVersion(), formatVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("decode backup: %w", err)
	}
	return backup, nil
}
