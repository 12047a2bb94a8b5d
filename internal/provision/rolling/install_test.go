package rolling_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/provision/rolling"
)

// installedFleet has one worker for each outcome of an installation.
type installedFleet struct{ installed sync.Map }

func (*installedFleet) GetStatus(context.Context) (*controlv1.Status, error) {
	status := &controlv1.Status{}
	for _, name := range []string{"adopting", "current", "needs-restart", "unreachable"} {
		status.Nodes = append(status.Nodes, &controlv1.NodeStatus{Name: name, Role: string(core.RoleWorker), Running: new(true)})
	}
	return status, nil
}

func (f *installedFleet) RunStep(_ context.Context, step rolling.Step, worker *controlv1.NodeStatus) error {
	switch {
	case step == rolling.StepActivate || worker.GetName() == "current":
		return errors.New("unexpected step")
	case worker.GetName() == "unreachable":
		return errors.New("no route")
	case step == rolling.StepInstall:
		f.installed.Store(worker.GetName(), true)
	}
	return nil
}

func (f *installedFleet) findDifference(worker *controlv1.NodeStatus) string {
	if _, isInstalled := f.installed.Load(worker.GetName()); worker.GetName() == "current" || worker.GetName() == "adopting" && isInstalled {
		return ""
	}
	return "settings"
}

func TestInstallReportsTheWorkersThatNeedARestart(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		fleet := new(installedFleet)
		result, err := rolling.Install(t.Context(), fleet, rolling.Options{
			IsSelected: func(*controlv1.NodeStatus) bool { return true }, FindDifference: fleet.findDifference, Timeout: time.Minute,
		})
		require.ErrorContains(t, err, "such as needs-restart, have not adopted their settings")
		require.Equal(t, rolling.Result{Updated: []string{"adopting"}, Failed: map[string]string{"unreachable": "no route"}, Remaining: []string{"needs-restart"}}, result)
	})
}
