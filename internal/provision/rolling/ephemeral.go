package rolling

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// EphemeralTracker is a Fleet that remembers the ephemeral workers whose restart it began. Such a worker leaves
// the registry when it stops. If it cannot start, a later update would neither repair it nor learn from it.
type EphemeralTracker struct {
	fleet Fleet
	// directory has one file for each worker, with its last status.
	directory string
	// departed has the workers that an earlier update restarted.
	departed []*controlv1.NodeStatus
}

// NewEphemeralTracker reads the records in directory, which need not exist.
func NewEphemeralTracker(fleet Fleet, directory string) (*EphemeralTracker, error) {
	tracker := &EphemeralTracker{fleet: fleet, directory: directory}
	names, _ := fs.Glob(os.DirFS(directory), "*.json")
	for _, name := range names {
		worker := &controlv1.NodeStatus{}
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err == nil {
			err = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(content, worker)
		}
		if err != nil {
			return nil, &fs.PathError{Op: "read", Path: filepath.Join(directory, name), Err: err}
		}
		worker.Process = nil
		controlapi.SetNodeState(worker, controlv1.NodeState_NODE_STATE_UNREACHABLE, "")
		tracker.departed = append(tracker.departed, worker)
	}
	return tracker, nil
}

// GetStatus lists the remembered workers that have not returned as unreachable, and forgets those that were removed.
func (t *EphemeralTracker) GetStatus(ctx context.Context) (*controlv1.Status, error) {
	status, err := t.fleet.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	for _, worker := range t.departed {
		switch {
		case slices.ContainsFunc(status.GetNodes(), func(node *controlv1.NodeStatus) bool { return node.GetName() == worker.GetName() }):
		case !slices.Contains(status.GetDepartedWorkers(), worker.GetName()):
			err = errors.Join(err, os.RemoveAll(t.getPath(worker.GetName())))
		case slices.ContainsFunc(status.GetSites(), func(site *controlv1.SiteStatus) bool { return site.GetName() == worker.GetSite() }):
			status.Nodes = append(status.Nodes, worker)
		}
	}
	return status, err
}

// RunStep records an ephemeral worker before its restart, and forgets one whose machine it cannot reach.
func (t *EphemeralTracker) RunStep(ctx context.Context, step Step, worker *controlv1.NodeStatus) error {
	if step == StepActivate && worker.GetEphemeral() {
		content, err := protojson.Marshal(worker)
		if err := errors.Join(err, os.MkdirAll(t.directory, 0o700), disk.UpdateFile(t.getPath(worker.GetName()), content, 0o600)); err != nil {
			return err
		}
	}
	err := t.fleet.RunStep(ctx, step, worker)
	if err != nil && step == StepStage && !errors.Is(ctx.Err(), context.Canceled) {
		return errors.Join(err, os.RemoveAll(t.getPath(worker.GetName())))
	}
	return err
}

// Forget deletes the records of the updated workers. Once a worker is updated, it also deletes the earlier ones, which have had their repetition.
func (t *EphemeralTracker) Forget(result Result) (err error) {
	names := slices.Clone(result.Updated)
	for _, worker := range t.departed {
		if len(result.Updated) > 0 && !slices.Contains(result.Remaining, worker.GetName()) {
			names = append(names, worker.GetName())
		}
	}
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(t.getPath(name)))
	}
	return err
}

func (t *EphemeralTracker) getPath(name string) string {
	return filepath.Join(t.directory, name+".json")
}
