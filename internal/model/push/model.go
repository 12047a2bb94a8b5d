package push

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/integrity"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/objectstore"
	"github.com/gulmora/gulmora/internal/model/release"
)

func scanSource(ctx context.Context, location string, selection manifest.Selection) (_ *manifest.Source, err error) {
	var storage manifest.Storage
	if objectstore.IsURL(location) {
		storage, err = objectstore.Open(ctx, location)
	} else {
		storage, err = manifest.OpenDirectory(location)
	}
	if err != nil {
		return nil, err
	}
	return manifest.Scan(storage, selection)
}

// prepareModel scans, checks and hashes the request's directory. A version that the fleet already has
// passes every check, because it must stay repairable, and an edit would change its digest.
func (c Client) prepareModel(ctx context.Context, request Request, registry *controlv1.Registry) (*manifest.HashedSource, error) {
	source, scanErr := scanSource(ctx, request.Directory, manifest.SelectVisible)
	if registered := findVersion(registry.GetVersions(), request.Name); registered != nil && (scanErr != nil || len(source.ExcludedPaths()) > 0) {
		if legacy := findLegacyModel(ctx, request, registered, source); legacy != nil {
			request.ReportWarning(errors.New("the registered version has hidden files or targets of outside links, which a new one would not get"))
			return legacy, nil
		}
	}
	if scanErr != nil {
		return nil, scanErr
	}
	if excluded := source.ExcludedPaths(); len(excluded) > 0 {
		request.ReportExcluded(excluded)
	}
	hashCtx, cancelHashing := context.WithCancel(ctx)
	defer cancelHashing()
	var hashed *manifest.HashedSource
	var hashing errgroup.Group
	hashing.Go(func() (err error) {
		hashed, err = hashSource(hashCtx, request, source)
		return err
	})
	var knownDigests []core.Digest
	refusal := checkSource(request, source)
	if refusal != nil {
		if knownDigests = c.listKnownDigests(ctx, registry, request.Name, source.TotalBytes()); len(knownDigests) == 0 {
			cancelHashing()
		}
	}
	hashErr := hashing.Wait()
	switch {
	case refusal == nil:
		return hashed, hashErr
	case hashErr != nil || !slices.Contains(knownDigests, hashed.Manifest.Digest()):
		return nil, refusal
	}
	request.ReportWarning(fmt.Errorf("the fleet already has this version, but a new one would be refused: %w", refusal))
	return hashed, nil
}

// findLegacyModel returns the files that an earlier release has stored as registered, if the directory has them and visible does not.
func findLegacyModel(ctx context.Context, request Request, registered *controlv1.Version, visible *manifest.Source) *manifest.HashedSource {
	source, err := scanSource(ctx, request.Directory, manifest.SelectLegacy)
	if err != nil || source.TotalBytes() != registered.GetSizeBytes() || visible != nil && slices.Equal(source.Files(), visible.Files()) {
		return nil
	}
	if hashed, err := hashSource(ctx, request, source); err == nil && hashed.Manifest.Digest() == controlapi.GetDigest(registered) {
		return hashed
	}
	return nil
}

// checkSource returns why source must not become a new version.
func checkSource(request Request, source *manifest.Source) error {
	findings := integrity.CheckModel(source)
	if err := errors.Join(findings.Defects, release.ValidateSource(source)); err != nil || findings.Suspicions == nil {
		return err
	}
	if !request.AcceptsSuspectedDefects {
		return fmt.Errorf("%w\nThis is a guess from other models: if this one is complete, add --accept-suspected-defects", findings.Suspicions)
	}
	request.ReportWarning(findings.Suspicions)
	return nil
}

func hashSource(ctx context.Context, request Request, source *manifest.Source) (*manifest.HashedSource, error) {
	var mutex sync.Mutex
	progress := Progress{Step: HashStep, TotalBytes: source.TotalBytes()}
	return source.HashFiles(ctx, request.Manifest, func(byteCount int64) {
		mutex.Lock()
		defer mutex.Unlock()
		progress.DoneBytes += byteCount
		request.ReportProgress(progress)
	})
}

// listKnownDigests returns the digest that is registered as name, or else the complete, unregistered copies that have sizeBytes.
func (c Client) listKnownDigests(ctx context.Context, registry *controlv1.Registry, name core.VersionName, sizeBytes int64) (digests []core.Digest) {
	if registered := findVersion(registry.GetVersions(), name); registered != nil {
		return []core.Digest{controlapi.GetDigest(registered)}
	}
	for _, report := range ListOriginCopies(ctx, c.Dialer, controlapi.ListMembers(registry, core.RoleOrigin)) {
		for _, stored := range report.Copies {
			digest, err := core.DigestFromBytes(stored.GetDigest())
			if err == nil && stored.GetComplete() && stored.GetTotalBytes() == sizeBytes && controlapi.CheckUnregistered(registry, digest) == nil {
				digests = append(digests, digest)
			}
		}
	}
	return digests
}
