package intake

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// A virtual model has 1 TB in files that repeat the first byte of their names.
const (
	virtualFileCount     = 200
	virtualBlocksPerFile = 1193
	virtualExtension     = ".virtual"
)

// newVirtualManifest encodes the manifest itself, because building it would hash 1 TB.
func newVirtualManifest(t *testing.T, content byte) *manifest.Manifest {
	encoded := []byte{'G', 'L', 'M', 'F', 1, byte(manifest.BLAKE3)}
	for _, field := range []uint32{manifest.MaxBlockSize, manifest.DefaultChunkSize / manifest.MaxBlockSize, virtualFileCount} {
		encoded = binary.BigEndian.AppendUint32(encoded, field)
	}
	for index := range virtualFileCount {
		path := fmt.Sprintf("%c%03d%s", content, index, virtualExtension)
		encoded = binary.BigEndian.AppendUint64(encoded, virtualBlocksPerFile*manifest.MaxBlockSize)
		encoded = append(binary.BigEndian.AppendUint16(encoded, uint16(len(path))), path...)
	}
	digest := manifest.BLAKE3.Sum(bytes.Repeat([]byte{content}, manifest.MaxBlockSize))
	encoded = append(encoded, bytes.Repeat(digest[:], virtualFileCount*virtualBlocksPerFile)...)
	m, err := manifest.Decode(encoded, manifest.SHA256.Sum(encoded))
	require.NoError(t, err)
	return m
}

// virtualDisk keeps a virtual model's files sparse: it discards writes, and
// generates what is read.
type virtualDisk struct {
	disk.System
	readDelays
}

type readDelays struct {
	// blockDelay slows rehashing, which leaves CPU for the transfer.
	blockDelay time.Duration
	// segmentDelay limits each connection's rate, as a long path does.
	segmentDelay time.Duration
}

type virtualFile struct {
	disk.File
	readDelays
	path string
}

func (virtualDisk) GetFreeBytes(string) (int64, error) { return math.MaxInt64, nil }

func (d virtualDisk) OpenFile(path string, flag int) (disk.File, error) {
	file, err := d.System.OpenFile(path, flag)
	if err != nil || filepath.Ext(path) != virtualExtension {
		return file, err
	}
	return virtualFile{File: file, path: path, readDelays: d.readDelays}, nil
}

func (virtualFile) Reserve(disk.Range) error { return nil }

func (virtualFile) IsHole(_, _ int64) bool { return false }

func (virtualFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

func (f virtualFile) ReadAt(buffer []byte, _ int64) (int, error) {
	if len(buffer) == manifest.MaxBlockSize {
		time.Sleep(f.blockDelay)
	} else {
		time.Sleep(f.segmentDelay)
	}
	for count := copy(buffer, filepath.Base(f.path)[:1]); count < len(buffer); {
		count += copy(buffer[count:], buffer[:count])
	}
	return len(buffer), nil
}
