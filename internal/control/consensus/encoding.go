package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
)

// formatVersion is the version of the database, snapshots, membership changes,
// backups and messages.
const formatVersion = 1

// ErrCorrupt marks stored data that fails its checksum or is inconsistent.
var ErrCorrupt = errors.New("data is corrupt")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type versionedMessage interface {
	proto.Message
	GetFormatVersion() uint32
}

func decodeVersioned(data []byte, message versionedMessage) error {
	if err := proto.Unmarshal(data, message); err != nil {
		return err
	}
	return core.CheckFormatVersion(message.GetFormatVersion(), formatVersion)
}

// encodeRecord returns message followed by its CRC-32C.
func encodeRecord(message proto.Message) ([]byte, error) {
	data, err := proto.Marshal(message)
	if err != nil {
		return nil, err
	}
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, checksumTable)), nil
}

func decodeRecord(record []byte, message proto.Message) error {
	size := len(record) - crc32.Size
	if size < 0 || crc32.Checksum(record[:size], checksumTable) != binary.BigEndian.Uint32(record[size:]) {
		return fmt.Errorf("%w: checksum mismatch in a record of %d bytes", ErrCorrupt, len(record))
	}
	return proto.Unmarshal(record[:size], message)
}
