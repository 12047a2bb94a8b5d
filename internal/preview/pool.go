package preview

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// statusLifetime is how long a list of workers is reused.
const statusLifetime = 2 * time.Second

// ErrNoWorker means that a worker may still load the version.
var ErrNoWorker = errors.New("no worker has loaded the staged version")

// Pool finds the workers that have loaded one staged version. It is safe for concurrent use.
type Pool struct {
	// Version is the name of the version.
	Version string

	control *client.Client
	digest  core.Digest
	// scope is the name of the only worker or site to use, or empty.
	scope string

	mutex      sync.Mutex
	workers    []core.Member
	expiryTime time.Time
}

// NewPool returns the Pool of the version that is staged now. scope, unless it
// is empty, names the only worker or site to use.
func NewPool(ctx context.Context, control *client.Client, scope string) (*Pool, error) {
	status, err := control.GetStatus(ctx, &controlv1.GetStatusRequest{IncludeNodes: true})
	if err != nil {
		return nil, err
	}
	pool := &Pool{Version: getStagedVersion(status), control: control, scope: scope}
	index := slices.IndexFunc(status.GetVersions(), func(version *controlv1.VersionStatus) bool { return version.GetName() == pool.Version })
	if index < 0 {
		return nil, errors.New("no version is staged: run `gulmora rollout start VERSION --stage-only` first")
	}
	if !slices.ContainsFunc(status.GetNodes(), pool.isInScope) {
		return nil, fmt.Errorf("%q is neither a worker nor a site with workers", scope)
	}
	pool.digest, err = core.DigestFromBytes(status.GetVersions()[index].GetDigest())
	return pool, err
}

// getStagedVersion returns the version of a rollout that has neither committed nor ended, or "".
func getStagedVersion(status *controlv1.Status) string {
	if rollout := cmp.Or(status.GetQueuedRollout(), status.GetRollout()); rollout.GetEpoch() == 0 && rollout.GetEnded() == nil {
		return rollout.GetVersion()
	}
	return ""
}

func (p *Pool) isInScope(node *controlv1.NodeStatus) bool {
	return node.GetRole() == string(core.RoleWorker) && slices.Contains([]string{"", node.GetName(), node.GetSite()}, p.scope)
}

// ListWorkers returns at least one worker, in random order, or an error.
func (p *Pool) ListWorkers(ctx context.Context) (_ []core.Member, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().After(p.expiryTime) {
		if p.workers, err = p.fetchWorkers(ctx); err != nil {
			return nil, err
		}
		p.expiryTime = time.Now().Add(statusLifetime)
	}
	rand.Shuffle(len(p.workers), func(first, second int) { p.workers[first], p.workers[second] = p.workers[second], p.workers[first] })
	return slices.Clone(p.workers), nil
}

func (p *Pool) fetchWorkers(ctx context.Context) ([]core.Member, error) {
	status, err := p.control.GetStatus(ctx, &controlv1.GetStatusRequest{IncludeNodes: true})
	if err != nil {
		return nil, err
	}
	if getStagedVersion(status) != p.Version {
		return nil, fmt.Errorf("%s is no longer staged: its rollout has committed or ended", p.Version)
	}
	var workers []core.Member
	problem := ErrNoWorker
	for _, node := range status.GetNodes() {
		switch version := controlapi.FindWorkerVersion(&controlv1.WorkerReport{Versions: node.GetVersions()}, p.digest[:]); {
		case !p.isInScope(node):
		case controlapi.IsReady(version):
			workers = append(workers, controlapi.GetStatusMember(node))
		case version.GetError() != "":
			problem = fmt.Errorf("%w: %s reports %.300q", ErrNoWorker, node.GetName(), version.GetError())
		}
	}
	if len(workers) == 0 {
		return nil, problem
	}
	return workers, nil
}
