package peer

import (
	"crypto/sha1"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// torrent is one planned torrent, whose files exist.
type torrent struct {
	*torrentPlan
	// name is the name of its only data file.
	name         string
	infoHash     [sha1.Size]byte
	metainfoPath string
}

// encodeString returns a string in bencoding.
func encodeString[Text string | []byte](text Text) string {
	return fmt.Sprintf("%d:%s", len(text), text)
}

// createTorrent writes the next size bytes of content and their metainfo (BEP 3) to directory.
func createTorrent(directory string, plan *torrentPlan, content io.Reader, size, pieceSize int64) (torrent, error) {
	name := fmt.Sprintf("part%d", plan.torrentIndex)
	pieceHashes, err := writePieces(filepath.Join(directory, name), content, size, pieceSize)
	if err != nil {
		return torrent{}, err
	}
	info := fmt.Appendf(nil, "d6:lengthi%de4:name%s12:piece lengthi%de6:pieces%s7:privatei1ee",
		size, encodeString(name), pieceSize, encodeString(pieceHashes))
	created := torrent{torrentPlan: plan, name: name, infoHash: sha1.Sum(info), metainfoPath: filepath.Join(directory, name+".torrent")}
	return created, os.WriteFile(created.metainfoPath, fmt.Appendf(nil, "d4:info%se", info), 0o600)
}

func writePieces(path string, content io.Reader, size, pieceSize int64) (pieceHashes []byte, err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	for offset := int64(0); offset < size && err == nil; offset += pieceSize {
		hash := sha1.New()
		_, err = io.CopyN(io.MultiWriter(file, hash), content, min(pieceSize, size-offset))
		pieceHashes = hash.Sum(pieceHashes)
	}
	return pieceHashes, errors.Join(err, file.Close())
}
