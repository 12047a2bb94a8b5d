// Package launch reads a node's configuration file and runs the node's role.
package launch

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/gulmora/gulmora/internal/control"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/heapbudget"
	"github.com/gulmora/gulmora/internal/node/registration"
	"github.com/gulmora/gulmora/internal/origin"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/worker"
)

// Dependencies replaces parts of a node's environment. Production commands pass the zero value.
type Dependencies struct {
	Clock   clock.Clock
	Control control.Dependencies
	Router  router.Dependencies
	Worker  worker.Dependencies
	Origin  origin.Dependencies
}

// Run runs the node that the file at configPath describes, until ctx ends.
func Run(ctx context.Context, role core.Role, configPath string, dependencies Dependencies) error {
	handleNonFatalSignals(ctx)
	config, err := LoadConfig(configPath)
	if err != nil {
		return err
	}
	if config.Role != role {
		return fmt.Errorf("%s: role is %q, but the command is `gulmora %s`", configPath, config.Role, role)
	}
	lock, err := lockDataDirectory(ctx, config.Node.DataDir, role)
	if err != nil {
		return err
	}
	defer lock.Close()
	config.Node.Clock = dependencies.Clock
	logOutput := startLogQueue(os.Stderr, config.Node.Name)
	defer logOutput.close()
	self, err := node.New(config.Node, role, logOutput)
	if err != nil {
		return err
	}
	defer self.Close()
	slog.SetDefault(self.Logger)
	if role == core.RoleWorker {
		defer followSettings(ctx, self, &config, configPath)()
	}
	serve := func() error { return runRole(ctx, self, config, dependencies) }
	if config.Node.Address == "" {
		return serve()
	}
	return registration.Maintain(ctx, self, config.GetMember(), serve)
}

func runRole(ctx context.Context, self *node.Node, config Config, dependencies Dependencies) error {
	switch config.Role {
	case core.RoleControl:
		return control.Run(ctx, self, config.Control, dependencies.Control)
	case core.RoleRouter:
		heapbudget.Enforce(config.Router.Limits.FitMemory(heapbudget.ReadMemoryCap()))
		return router.Run(ctx, self, config.Router, dependencies.Router)
	case core.RoleWorker:
		heapbudget.Enforce(heapbudget.TransferBudget)
		return worker.Run(ctx, self, config.Worker, dependencies.Worker)
	default:
		heapbudget.Enforce(heapbudget.TransferBudget)
		return origin.Run(ctx, self, config.Origin, dependencies.Origin)
	}
}
