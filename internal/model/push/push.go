// Package push publishes a model directory: it hashes the files, uploads the
// blocks that the origins lack, and registers the version with the control
// group. A version is registered only after it is fsynced on two origins, or on
// the fleet's only origin. Repeating a push resumes it.
package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/objectstore"
	"github.com/gulmora/gulmora/internal/net/transport"
)

// DefaultStallTimeout is the value of Request.StallTimeout if that is 0.
const DefaultStallTimeout = 30 * time.Second

// HashStep is the name of the first step of a push.
const HashStep = "hash"

const requiredCopyCount = 2

// Request describes a push.
type Request struct {
	// Directory is a local path, or a URL that starts with objectstore.Scheme.
	Directory string
	Name      core.VersionName
	Manifest  manifest.Options
	// StallTimeout is how long an origin may make no progress.
	StallTimeout time.Duration
	// ReportProgress, if set, is called for HashStep and for a step named
	// after each origin. Calls for different steps are concurrent.
	ReportProgress func(Progress)
	// ReportExcluded, if set, receives the paths that the version leaves out, if there are any.
	ReportExcluded func(paths []string)
	// ReportWarning, if set, receives the problems that do not stop the push.
	ReportWarning func(error)
	// AcceptsSuspectedDefects overrules the suspicions of package integrity.
	AcceptsSuspectedDefects bool
	// BaseDirectory is the path or URL of a copy of a registered version, against which
	// blocks may be coded. If it is empty, the locations in History are tried.
	BaseDirectory string
	History       History
}

// Progress is the state of one step of a push.
type Progress struct {
	Step       string
	DoneBytes  int64
	TotalBytes int64
	// WireBytes is the coded size of the blocks that were sent to the step's origin.
	WireBytes int64
	// Base is empty unless blocks are coded against that version.
	Base core.VersionName
}

// Validate checks every field except Directory.
func (r Request) Validate() error {
	if r.StallTimeout < 0 {
		return fmt.Errorf("stall timeout %s is negative", r.StallTimeout)
	}
	if _, err := os.Stat(r.BaseDirectory); r.BaseDirectory != "" && !objectstore.IsURL(r.BaseDirectory) && err != nil {
		return fmt.Errorf("base %q is neither an existing path nor an %s URL", r.BaseDirectory, objectstore.Scheme)
	}
	return errors.Join(core.ValidateName(r.Name), r.Manifest.Validate())
}

func (r *Request) applyDefaults() {
	r.StallTimeout = cmp.Or(r.StallTimeout, DefaultStallTimeout)
	if r.ReportProgress == nil {
		r.ReportProgress = func(Progress) {}
	}
	if r.ReportExcluded == nil {
		r.ReportExcluded = func([]string) {}
	}
	if r.ReportWarning == nil {
		r.ReportWarning = func(error) {}
	}
}

// Control is the part of the control client that a push uses.
type Control interface {
	GetDesiredState(ctx context.Context) (*controlv1.DesiredState, error)
	GetLatestDesiredState(ctx context.Context) (*controlv1.DesiredState, error)
	RegisterVersion(ctx context.Context, name core.VersionName, digest core.Digest, sizeBytes int64) error
	RecordRemoval(ctx context.Context, digest core.Digest) error
}

// Publish pushes a directory to the fleet of controls, and returns its manifest.
func Publish(ctx context.Context, dialer *transport.Dialer, controls []core.Member, request Request) (*manifest.Manifest, error) {
	return NewClient(client.New(dialer, controls)).Publish(ctx, request)
}

// Client operates on a fleet's origins with the operator credential.
type Client struct {
	Dialer  *transport.Dialer
	Control Control
}

// NewClient returns a Client that shares the credential of control.
func NewClient(control *client.Client) Client {
	return Client{Dialer: control.Dialer(), Control: control}
}

// Publish pushes a directory, and returns its manifest.
func (c Client) Publish(ctx context.Context, request Request) (*manifest.Manifest, error) {
	request.applyDefaults()
	if err := request.Validate(); err != nil {
		return nil, err
	}
	before, err := c.Control.GetLatestDesiredState(ctx)
	if err != nil {
		return nil, err
	}
	if err := controlapi.CheckVersionLimit(before.GetRegistry(), string(request.Name)); err != nil {
		return nil, err
	}
	if request.BaseDirectory != "" {
		if _, err := scanBase(ctx, request.BaseDirectory); err != nil {
			return nil, fmt.Errorf("base: %w", err)
		}
	}
	model, err := c.prepareModel(ctx, request, before.GetRegistry())
	if err != nil {
		return nil, err
	}
	digest := model.manifest.Digest()
	if bound := findBinding(before.GetRegistry(), request.Name); bound != nil && controlapi.GetDigest(bound) != digest {
		return nil, fmt.Errorf("version %q has digest %s, and this push has %s: a name never changes its content, chunk size or block size, so choose another name",
			request.Name, controlapi.GetDigest(bound).Short(), digest.Short())
	}
	var holders []*upload
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		holders, err = c.storeCopies(groupCtx, request, model, nil)
		return err
	})
	// A write through a memory mapping changes no file's times, and the upload skips the blocks that the origins have.
	if !objectstore.IsURL(request.Directory) {
		group.Go(func() error { return model.source.CheckBlocks(groupCtx, model.manifest) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := model.source.CheckUnchanged(); err != nil {
		return nil, err
	}
	if err := c.Control.RegisterVersion(ctx, request.Name, digest, model.manifest.TotalBytes()); err != nil {
		return nil, fmt.Errorf("register version %q: %w", request.Name, err)
	}
	// Until the registration, a removal could delete the copies, and their origins could leave the fleet.
	if _, err := c.storeCopies(ctx, request, model, holders); err != nil {
		return nil, fmt.Errorf("confirm the copies after the registration; repeat the push: %w", err)
	}
	request.History.recordPush(digest, request.Directory)
	return model.manifest, nil
}

// findBinding returns the version that a name has, or had before its removal.
func findBinding(registry *controlv1.Registry, name core.VersionName) *controlv1.Version {
	versions := slices.Clone(registry.GetVersions())
	for _, removed := range registry.GetRemovedVersions() {
		versions = append(versions, removed.GetVersion())
	}
	return findVersion(versions, name)
}

func findVersion(versions []*controlv1.Version, name core.VersionName) *controlv1.Version {
	for _, version := range versions {
		if version.GetName() == string(name) {
			return version
		}
	}
	return nil
}

// storeCopies uploads to the required number of origins concurrently, and returns those uploads. When an
// origin fails, the next unused one replaces it. holders is nil before the version's
// registration, and afterward the earlier result, whose origins come first.
func (c Client) storeCopies(ctx context.Context, request Request, model *model, holders []*upload) ([]*upload, error) {
	state, err := c.Control.GetLatestDesiredState(ctx)
	if err != nil {
		return nil, err
	}
	if holders != nil && findVersion(state.GetRegistry().GetVersions(), request.Name) == nil {
		return nil, fmt.Errorf("version %q was removed during the push", request.Name)
	}
	origins := controlapi.ListMembers(state.GetRegistry(), core.RoleOrigin)
	if len(origins) == 0 {
		return nil, errors.New("the fleet has no origin: add one with `gulmora node add`")
	}
	unused := make(chan *upload, len(origins))
	shared := &transfer{model: model, request: request, state: state, codings: make(chan []coding, 1)}
	shared.codings <- nil
	var others []*upload
	for _, origin := range origins {
		next := &upload{transfer: shared, client: c, origin: origin, position: controlapi.GetPosition(nil, state)}
		if index := slices.IndexFunc(holders, func(holder *upload) bool { return holder.origin.Name == origin.Name }); index >= 0 {
			next.continueFrom(holders[index])
			unused <- next
		} else {
			others = append(others, next)
		}
	}
	for _, next := range others {
		unused <- next
	}
	close(unused)
	stored := make([]*upload, min(requiredCopyCount, len(origins)))
	group, ctx := errgroup.WithContext(ctx)
	for index := range stored {
		group.Go(func() (err error) {
			stored[index], err = storeOneCopy(ctx, unused)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("store version %q on %d of %d origins: %w", request.Name, len(stored), len(origins), err)
	}
	return stored, nil
}

func storeOneCopy(ctx context.Context, unused <-chan *upload) (*upload, error) {
	var failures error
	for next := range unused {
		err := next.run(ctx)
		if err == nil || errors.Is(err, manifest.ErrSourceChanged) {
			return next, err
		}
		failures = errors.Join(failures, fmt.Errorf("origin %s: %w", next.origin.Name, err))
	}
	return nil, cmp.Or(failures, errors.New("every other origin failed"))
}
