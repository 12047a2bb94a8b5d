// Package push publishes a model directory: it hashes the files, uploads the
// blocks that the origins lack, and registers the version with the control
// group. A version is registered only after it is fsynced on two origins, or on
// the fleet's only origin. Repeating a push resumes it. A rollout can stage
// the version meanwhile, and commits only after the registration.
package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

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
	p, err := c.preparePublication(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := p.storeAndConfirm(ctx); err != nil {
		return nil, err
	}
	return p.model.Manifest, nil
}

// preparePublication does the part of a push that changes nothing in the fleet.
func (c Client) preparePublication(ctx context.Context, request Request) (*publication, error) {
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
	digest := model.Manifest.Digest()
	if bound := findBinding(before.GetRegistry(), request.Name); bound != nil && controlapi.GetDigest(bound) != digest {
		return nil, fmt.Errorf("version %q has digest %s, and this push has %s: a name never changes its content, chunk size or block size, so choose another name",
			request.Name, controlapi.GetDigest(bound).Short(), digest.Short())
	}
	return &publication{client: c, request: request, model: model, clusterVersion: before.GetClusterVersion()}, nil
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
