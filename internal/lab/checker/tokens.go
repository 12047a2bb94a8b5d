package checker

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// This file is a second implementation of the fake engine's published formula.
// It must not share code with the engine, or it would share the engine's bugs.

const pieceByteCount = 1 << 20

// excludedPattern matches the names that, by docs/models.md, a push leaves out.
var excludedPattern = regexp.MustCompile(`(?i)^(__pycache__$|\.)`)

// ComputeWeightsDigest returns the fake engine's weights_digest for the original
// files of a version. It follows symbolic links and leaves out hidden files and caches, as a push does.
func ComputeWeightsDigest(directory string) (core.Digest, error) {
	files := os.DirFS(directory)
	names, err := listFiles(files, ".")
	if err != nil {
		return core.Digest{}, fmt.Errorf("list weights in %s: %w", directory, err)
	}
	if len(names) == 0 {
		return core.Digest{}, fmt.Errorf("weights directory %s has no files", directory)
	}
	slices.Sort(names)
	var pieceDigests []byte
	for _, name := range names {
		if pieceDigests, err = appendPieceDigests(pieceDigests, files, name); err != nil {
			return core.Digest{}, fmt.Errorf("hash weights in %s: %w", directory, err)
		}
	}
	return sha256.Sum256(pieceDigests), nil
}

func listFiles(files fs.FS, name string) ([]string, error) {
	info, err := fs.Stat(files, name)
	if err != nil || !info.IsDir() {
		return []string{name}, err
	}
	entries, err := fs.ReadDir(files, name)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if excludedPattern.MatchString(entry.Name()) {
			continue
		}
		nested, err := listFiles(files, path.Join(name, entry.Name()))
		if err != nil {
			return nil, err
		}
		names = append(names, nested...)
	}
	return names, nil
}

func appendPieceDigests(digests []byte, files fs.FS, name string) ([]byte, error) {
	file, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	for err == nil {
		piece := sha256.New()
		var byteCount int64
		if byteCount, err = io.CopyN(piece, file, pieceByteCount); byteCount > 0 {
			digests = piece.Sum(digests)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return digests, errors.Join(err, file.Close())
}

// computeTextHash returns the hash of the first byteCount bytes of the answer
// that weights give to prompt.
func computeTextHash(weights core.Digest, prompt history.Prompt, byteCount int) uint64 {
	seed := sha256.New()
	seed.Write(weights[:])
	if prompt.IsCompletion {
		seed.Write(prompt.GenerateText())
	} else {
		for _, message := range prompt.GenerateMessages() {
			seed.Write([]byte(message.Role + "\n"))
			seed.Write(message.Content)
			seed.Write([]byte("\n"))
		}
	}
	input := append(seed.Sum(nil), 0, 0, 0, 0)
	text := make([]byte, 0, byteCount+history.OutputTokenByteCount)
	for tokenIndex := uint32(0); len(text) < byteCount; tokenIndex++ {
		binary.BigEndian.PutUint32(input[sha256.Size:], tokenIndex)
		sum := sha256.Sum256(input)
		text = append(hex.AppendEncode(text, sum[:3]), ' ')
	}
	return xxhash.Sum64(text[:byteCount])
}
