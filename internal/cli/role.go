package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/node/launch"
)

func newRoleCommand(role core.Role, short string) *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:     string(role) + " --config FILE",
		Short:   short,
		Long:    short + ".\n\nSIGINT or SIGTERM starts a graceful shutdown. Logs are JSON lines on standard error.",
		Example: fmt.Sprintf("  gulmora %s --config /etc/gulmora/%s/config.yaml", role, role),
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return launch.Run(command.Context(), role, configPath, launch.Dependencies{})
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the node's configuration `file`, as written by gulmora init")
	_ = command.MarkFlagRequired("config")
	return command
}
