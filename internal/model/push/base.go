package push

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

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
	"github.com/gulmora/gulmora/internal/model/objectstore"
)

const (
	historyFormatVersion = 1
	// comparedBlockCount blocks identify a copy. A wrong match costs only a
	// retry, because the origin verifies what it decodes.
	comparedBlockCount = 32
	// maxComparisonConcurrency bounds the manifests that are in memory at once.
	maxComparisonConcurrency = 4
	// maxReadConcurrency hides the latency of a bucket in each comparison.
	maxReadConcurrency = 8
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

func (h History) findLocation(digest string) (location string) {
	if h != "" {
		location, _ = statefile.Read[string](filepath.Join(string(h), digest), historyFormatVersion)
	}
	return location
}

// recordPush also drops the entries of deleted directories.
func (h History) recordPush(digest core.Digest, location string) {
	var err error
	if !objectstore.IsURL(location) {
		location, err = filepath.Abs(location)
	}
	if h == "" || err != nil {
		return
	}
	if err := os.MkdirAll(string(h), 0o700); err != nil {
		return
	}
	_ = statefile.Write(filepath.Join(string(h), digest.String()), historyFormatVersion, location)
	entries, _ := os.ReadDir(string(h))
	for _, entry := range entries {
		recorded := h.findLocation(entry.Name())
		if _, err := os.Stat(recorded); errors.Is(err, fs.ErrNotExist) && !objectstore.IsURL(recorded) {
			_ = os.Remove(filepath.Join(string(h), entry.Name()))
		}
	}
}

// readableBase is a registered version whose files this machine can read.
type readableBase struct {
	version *controlv1.Version
	source  *manifest.Source
}

// scanBase returns the selections of location's files that a registered version may have. None of their bytes are sent.
func scanBase(ctx context.Context, location string) (sources []*manifest.Source, err error) {
	visible, err := scanSource(ctx, location, manifest.SelectVisible)
	if err == nil {
		if sources = append(sources, visible); len(visible.ExcludedPaths()) == 0 {
			return sources, nil
		}
	}
	if legacy, legacyErr := scanSource(ctx, location, manifest.SelectLegacy); legacyErr == nil {
		return append(sources, legacy), nil
	}
	return sources, err
}

// listBaseCandidates returns the versions whose location has files of the right total
// size, in the order in which workers prefer them. Their sources last until ctx ends.
func listBaseCandidates(ctx context.Context, request Request, state *controlv1.DesiredState, target core.Digest) (candidates []readableBase) {
	// Sampling a base in a bucket downloads up to 256 MiB. The push of a local directory contacts no bucket unasked.
	mayUseBucket := objectstore.IsURL(request.Directory)
	sources := map[string][]*manifest.Source{}
	for _, version := range controlapi.ListVersionsByUrgency(state) {
		digest := controlapi.GetDigest(version)
		location := cmp.Or(request.BaseDirectory, request.History.findLocation(digest.String()))
		isRecordedBucket := request.BaseDirectory == "" && objectstore.IsURL(location)
		if location == "" || digest == target || isRecordedBucket && !mayUseBucket {
			continue
		}
		if _, isScanned := sources[location]; !isScanned {
			sources[location], _ = scanBase(ctx, location) // Without a base, the push only sends more bytes.
		}
		index := slices.IndexFunc(sources[location], func(source *manifest.Source) bool { return source.TotalBytes() == version.GetSizeBytes() })
		if index < 0 {
			continue
		}
		mayUseBucket = mayUseBucket && !isRecordedBucket
		if candidates = append(candidates, readableBase{version: version, source: sources[location][index]}); len(candidates) == blockcoder.MaxBaseCount {
			break
		}
	}
	return candidates
}

// selectBases returns the candidates whose content matches the origin's manifest.
func selectBases(ctx context.Context, origin originv1connect.OriginServiceClient, candidates []readableBase) (bases []readableBase) {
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
	var hasMismatch atomic.Bool
	var reads errgroup.Group
	reads.SetLimit(maxReadConcurrency)
	for position := 0; position < comparedBlockCount && !hasMismatch.Load(); position++ {
		index := position * m.BlockCount() / comparedBlockCount
		reads.Go(func() error {
			if data, err := source.ReadExtent(m.LocateBlock(index), make([]byte, m.BlockLength(index))); err != nil || !m.MatchesBlock(index, data) {
				hasMismatch.Store(true)
			}
			return nil
		})
	}
	_ = reads.Wait()
	return !hasMismatch.Load()
}
