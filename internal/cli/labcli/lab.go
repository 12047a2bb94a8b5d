// Package labcli implements `gulmora lab` and `gulmora demo`.
package labcli

import (
	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/inject"
)

// NewLabCommand returns `gulmora lab`.
func NewLabCommand() *cobra.Command {
	return cliutil.NewGroup("lab", "Run a local cluster, inject faults, generate load and check histories",
		newUpCommand(), newFaultCommand(), newRunCommand(), newLoadCommand(), newCheckCommand(), newDigestCommand(),
		newHostsCommand(), newBenchCommand(), newPeerCommand(), newNodeCommand(), newProxyCommand())
}

func newNodeCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "node ROLE CONFIG",
		Short:  "Run a node for the lab's supervisor",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return inject.RunNode(command.Context(), core.Role(arguments[0]), arguments[1], command.InOrStdin())
		},
	}
}

func newProxyCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "proxy",
		Short:  "Run a site's wide-area proxy for the lab's supervisor",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return cluster.RunProxy(command.Context(), command.InOrStdin())
		},
	}
}
