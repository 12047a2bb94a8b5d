package push

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/statefile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/originv1"
	"github.com/gulmora/gulmora/internal/gen/originv1/originv1connect"
	"github.com/gulmora/gulmora/internal/model/blockcoder"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	historyFormatVersion = 1
	// comparedBlockCount blocks identify a local copy. A wrong match costs only a
	// retry, because the origin verifies what it decodes.
	comparedBlockCount = 32
	// maxComparisonConcurrency bounds the manifests that are in memory at once.
	maxComparisonConcurrency = 4
)

// History is a directory that records from where this machine has pushed each
// version. It is only a cache. The empty History records nothing.
type History string

// GetUserHistory returns the History in the user's cache directory, if there is one.
func GetUserHistory() History {
	directory, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return History(filepath.Join(directory, "gulmora", "pushes"))
}

func (h History) findDirectory(digest string) (directory string) {
	if h != "" {
		directory, _ = statefile.Read[string](filepath.Join(string(h), digest), historyFormatVersion)
	}
	return directory
}

// recordPush also drops the entries of deleted directories.
func (h History) recordPush(digest core.Digest, directory string) {
	directory, err := filepath.Abs(directory)
	if h == "" || err != nil || os.MkdirAll(string(h), 0o700) != nil {
		return
	}
	_ = statefile.Write(filepath.Join(string(h), digest.String()), historyFormatVersion, directory)
	entries, _ := os.ReadDir(string(h))
	for _, entry := range entries {
		if _, err := os.Stat(h.findDirectory(entry.Name())); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(filepath.Join(string(h), entry.Name()))
		}
	}
}

// localBase is a registered version of which this machine has the files.
type localBase struct {
	version *controlv1.Version
	source  *manifest.Source
}

// findLocalBases returns the bases in the order in which workers prefer them.
func findLocalBases(ctx context.Context, origin originv1connect.OriginServiceClient, request Request, state *controlv1.DesiredState, target core.Digest) (bases []localBase) {
	var candidates []localBase
	for _, version := range controlapi.ListVersionsByUrgency(state) {
		digest, directory := controlapi.GetDigest(version), request.BaseDirectory
		if directory == "" {
			directory = request.History.findDirectory(digest.String())
		}
		if directory == "" || digest == target {
			continue
		}
		source, err := manifest.ScanDirectory(directory)
		if err != nil || source.TotalBytes() != version.GetSizeBytes() {
			continue
		}
		if candidates = append(candidates, localBase{version: version, source: source}); len(candidates) == blockcoder.MaxBaseCount {
			break
		}
	}
	isCopy := make([]bool, len(candidates))
	var comparisons errgroup.Group
	comparisons.SetLimit(maxComparisonConcurrency)
	for index, candidate := range candidates {
		comparisons.Go(func() error {
			isCopy[index] = isCopyOfVersion(ctx, origin, candidate.source, controlapi.GetDigest(candidate.version))
			return nil
		})
	}
	_ = comparisons.Wait()
	for index, candidate := range candidates {
		if isCopy[index] {
			bases = append(bases, candidate)
		}
	}
	return bases
}

func isCopyOfVersion(ctx context.Context, origin originv1connect.OriginServiceClient, source *manifest.Source, digest core.Digest) bool {
	response, err := origin.GetManifest(ctx, connect.NewRequest(&originv1.GetManifestRequest{Digest: digest[:]}))
	if err != nil {
		return false
	}
	m, err := manifest.Decode(response.Msg.GetManifest(), digest)
	if err != nil || !slices.Equal(m.Files(), source.Files()) {
		return false
	}
	candidate, buffer := model{source: source, manifest: m}, make([]byte, m.BlockSize())
	for position := range comparedBlockCount {
		if _, err := candidate.readBlock(position*m.BlockCount()/comparedBlockCount, buffer); err != nil {
			return false
		}
	}
	return true
}
