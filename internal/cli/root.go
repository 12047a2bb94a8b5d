// Package cli implements the gulmora command.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/cli/labcli"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
)

// Exit statuses of the gulmora command.
const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
)

// Execute runs the command line in arguments and returns the exit status.
func Execute(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	// An error is a usage error unless cobra accepted the whole command line.
	accepted := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		accepted = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	fmt.Fprintln(stderr, "gulmora:", err)
	if _, isUsageError := errors.AsType[cliutil.UsageError](err); isUsageError || !accepted {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return exitFailure
}

func newRootCommand() *cobra.Command {
	root := cliutil.NewGroup("gulmora", "Route requests to one large model across sites, and roll out its versions")
	root.SilenceErrors = true
	root.SilenceUsage = true

	operatorCommands := []*cobra.Command{
		newStatusCommand(), newRolloutCommand(), newSiteCommand(), newNodeCommand(), newDashboardCommand(), newKeyCommand(), newCertificateCommand(),
		newAuditCommand(), newQuarantineCommand(),
	}
	for _, command := range operatorCommands {
		cliutil.AddClusterFlag(command)
		cliutil.AddJSONFlag(command)
	}
	addHelpGroup(root, "Fleet commands:", append(operatorCommands, newInitCommand(), newModelCommand(), newQuorumCommand())...)
	addHelpGroup(root, "Node roles:",
		newRoleCommand(core.RoleControl, "Run a member of the replicated control group"),
		newRoleCommand(core.RoleRouter, "Run a router, which serves the client API"),
		newRoleCommand(core.RoleWorker, "Run a worker, which stages versions and runs the engine"),
		newJoinCommand(),
		newEngineCommand(),
		newRoleCommand(core.RoleOrigin, "Run an origin, which stores and seeds pushed versions"),
	)
	addHelpGroup(root, "Local clusters:", labcli.NewDemoCommand(), labcli.NewLabCommand())
	root.AddCommand(newVersionCommand())
	hideZeroDefaults(root)
	return root
}

// hideZeroDefaults omits a default of 0 from the help. pflag does so only if it has no unit.
func hideZeroDefaults(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if slices.Contains([]string{units.Bytes(0).String(), units.Bandwidth(0).String(), units.Share(0).String()}, flag.DefValue) {
			flag.DefValue = "0"
		}
	})
	for _, subcommand := range command.Commands() {
		hideZeroDefaults(subcommand)
	}
}

func addHelpGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
