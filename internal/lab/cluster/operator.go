package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// The version that a lab serves unless it starts empty.
const (
	InitialVersion     core.VersionName = "initial"
	initialVersionSize                  = 2 * units.MB
)

const (
	electionWaitTimeout = 2 * time.Minute
	routerWaitTimeout   = 20 * time.Second
)

// Operator is a control client that can also publish synthetic versions.
type Operator struct {
	*client.Client

	file             *clusterfile.File
	dialer           *transport.Dialer
	weightsDirectory string

	mutex    sync.Mutex
	versions map[core.VersionName]Version
}

// Version is a synthetic version that an Operator has published.
type Version struct {
	// Directory holds the original files.
	Directory string
	Manifest  *manifest.Manifest
	PushTime  time.Duration
}

// NewOperator returns an Operator that generates versions under weightsDirectory.
func NewOperator(file *clusterfile.File, weightsDirectory string) (*Operator, error) {
	dialer, err := file.NewDialer()
	if err != nil {
		return nil, err
	}
	return &Operator{
		Client:           client.New(dialer, file.MembersWithRole(core.RoleControl)),
		file:             file,
		dialer:           dialer,
		weightsDirectory: weightsDirectory,
		versions:         make(map[core.VersionName]Version),
	}, nil
}

// Close closes the connections.
func (o *Operator) Close() error {
	o.dialer.Close()
	return nil
}

func (o *Operator) waitForLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, electionWaitTimeout)
	defer cancel()
	return WaitUntil(ctx, func() error {
		_, err := o.GetStatus(ctx, &controlv1.GetStatusRequest{})
		return err
	})
}

// ExtraFile is a file that a version has besides its weights.
type ExtraFile struct {
	Name    string
	Content []byte
}

// GenerateVersion replaces directory with synthetic weights and extraFiles.
func GenerateVersion(ctx context.Context, directory string, options synthetic.Options, extraFiles []ExtraFile) error {
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	if err := synthetic.Generate(ctx, directory, options); err != nil {
		return err
	}
	for _, file := range extraFiles {
		if err := os.WriteFile(filepath.Join(directory, file.Name), file.Content, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// PublishVersion generates weights in the lab's directory and pushes them.
func (o *Operator) PublishVersion(ctx context.Context, name core.VersionName, options synthetic.Options, blockSize units.Bytes, extraFiles ...ExtraFile) error {
	if err := core.ValidateName(name); err != nil {
		return err
	}
	directory := filepath.Join(o.weightsDirectory, string(name))
	if err := GenerateVersion(ctx, directory, options, extraFiles); err != nil {
		return fmt.Errorf("generate version %s: %w", name, err)
	}
	startTime := time.Now()
	published, err := push.Publish(ctx, o.dialer, o.file.MembersWithRole(core.RoleControl), push.Request{
		Directory: directory,
		Name:      name,
		History:   push.History(filepath.Join(o.weightsDirectory, ".pushes")),
		Manifest:  manifest.Options{ChunkSize: options.ChunkSize, BlockSize: int64(blockSize)},
	})
	if err != nil {
		return fmt.Errorf("push version %s: %w", name, err)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.versions[name] = Version{Directory: directory, Manifest: published, PushTime: time.Since(startTime)}
	return nil
}

// GetVersion returns a version that PublishVersion has pushed.
func (o *Operator) GetVersion(name core.VersionName) (Version, bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	version, exists := o.versions[name]
	return version, exists
}

// RollOutVersion starts a rollout and waits until every node serves its epoch.
func (o *Operator) RollOutVersion(ctx context.Context, name core.VersionName) (*controlv1.Rollout, error) {
	rollout, err := o.StartRollout(ctx, name, &controlv1.RolloutOptions{})
	if err == nil {
		rollout, err = o.WaitForRollout(ctx, rollout.GetId(), func(*controlv1.Status) {})
	}
	if err != nil {
		return nil, fmt.Errorf("roll out version %s: %w", name, err)
	}
	if rollout.GetState() != controlv1.RolloutState_ROLLOUT_STATE_ACTIVE {
		return nil, fmt.Errorf("the rollout of version %s was aborted: %s", name, rollout.GetReason())
	}
	if _, err = o.WaitUntilCurrent(ctx, o.file.Nodes); err == nil {
		err = o.WaitForReferences(ctx, o.file.Nodes)
	}
	return rollout, err
}

// WaitForReferences waits until the reference table has every scope, the reference engines that the fleet
// can spare are able to confirm a release, and nodes are current.
func (o *Operator) WaitForReferences(ctx context.Context, nodes []clusterfile.Node) error {
	err := WaitUntil(ctx, func() error {
		status, err := o.GetStatus(ctx, &controlv1.GetStatusRequest{})
		if swaps := status.GetSwaps(); swaps.GetIsPreparingReferences() {
			return fmt.Errorf("the reference engines of workers %v are not ready", swaps.GetReferenceWorkers())
		}
		return err
	})
	if err == nil {
		_, err = o.WaitUntilCurrent(ctx, nodes)
	}
	return err
}

// EnsureServing rolls out InitialVersion if the fleet has no epoch, unless
// keepEmpty is set. Otherwise it waits for the routers.
func (o *Operator) EnsureServing(ctx context.Context, keepEmpty bool) error {
	status, err := o.GetStatus(ctx, &controlv1.GetStatusRequest{})
	switch {
	case err != nil:
		return err
	case status.GetEpoch() > 0 || keepEmpty:
		// A drained site stays unavailable, and the cluster accepts commands regardless.
		_ = o.waitForRouters(ctx, status.GetEpoch() > 0)
		return context.Cause(ctx)
	}
	if err := o.PublishVersion(ctx, InitialVersion, synthetic.Options{Size: int64(initialVersionSize)}, 0); err != nil {
		return err
	}
	_, err = o.RollOutVersion(ctx, InitialVersion)
	return err
}

func (o *Operator) waitForRouters(ctx context.Context, hasEpoch bool) error {
	ctx, cancel := context.WithTimeout(ctx, routerWaitTimeout)
	defer cancel()
	if hasEpoch {
		return WaitUntilReady(ctx, o.file.NodesWithRole(core.RoleRouter))
	}
	return WaitUntil(ctx, func() error {
		status, err := o.GetStatus(ctx, &controlv1.GetStatusRequest{})
		if slices.ContainsFunc(status.GetSites(), func(site *controlv1.SiteStatus) bool { return !site.GetLive() }) {
			return errors.New("a site has no lease")
		}
		return err
	})
}

// WaitUntilCurrent waits until all of nodes are ready and the workers among them
// have loaded the current version, or have verified it if they run a reference engine. It returns the current epoch.
func (o *Operator) WaitUntilCurrent(ctx context.Context, nodes []clusterfile.Node) (core.Epoch, error) {
	var status *controlv1.Status
	err := WaitUntil(ctx, func() (err error) {
		if status, err = o.GetStatus(ctx, &controlv1.GetStatusRequest{IncludeNodes: true}); err != nil {
			return err
		}
		copies := ListWorkerCopies(status, core.VersionName(status.GetVersion()))
		for _, node := range nodes {
			held, expected := copies[node.Name], controlv1.VersionState_VERSION_STATE_READY
			if slices.Contains(status.GetSwaps().GetReferenceWorkers(), string(node.Name)) {
				expected = controlv1.VersionState_VERSION_STATE_VERIFIED
			}
			if node.Role == core.RoleWorker && held.GetState() != expected {
				return fmt.Errorf("%s has version %s in state %s with %d bytes staged %s", node.Name, status.GetVersion(), held.GetState(), held.GetStagedBytes(), held.GetError())
			}
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return core.Epoch(status.GetEpoch()), WaitUntilReady(ctx, nodes)
}

// ListWorkerCopies returns the state of the named version on each worker that reports one.
func ListWorkerCopies(status *controlv1.Status, name core.VersionName) map[core.NodeName]*controlv1.WorkerVersion {
	digest := FindVersion(status, name).GetDigest()
	copies := make(map[core.NodeName]*controlv1.WorkerVersion)
	for _, node := range status.GetNodes() {
		for _, held := range node.GetVersions() {
			if bytes.Equal(held.GetDigest(), digest) {
				copies[core.NodeName(node.GetName())] = held
			}
		}
	}
	return copies
}

// FindVersion returns the named version of status, or nil.
func FindVersion(status *controlv1.Status, name core.VersionName) *controlv1.VersionStatus {
	for _, version := range status.GetVersions() {
		if version.GetName() == string(name) {
			return version
		}
	}
	return nil
}
