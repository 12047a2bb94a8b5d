package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/health/overview"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// completionTimeout bounds the status query behind shell completion.
const completionTimeout = 2 * time.Second

// withControlDialer adapts a command that connects to the cluster file's control nodes.
func withControlDialer(run func(command *cobra.Command, dialer *transport.Dialer, controls []core.Member, arguments []string) error) func(*cobra.Command, []string) error {
	return withClusterDialer(func(command *cobra.Command, dialer *transport.Dialer, cluster *clusterfile.File, arguments []string) error {
		return run(command, dialer, cluster.MembersWithRole(core.RoleControl), arguments)
	})
}

func withOverviewReader(run func(*cobra.Command, *overview.Reader) error) func(*cobra.Command, []string) error {
	return withClusterDialer(func(command *cobra.Command, dialer *transport.Dialer, cluster *clusterfile.File, _ []string) error {
		return run(command, overview.NewReader(dialer, cluster.MembersWithRole(core.RoleControl), cluster.MembersWithRole(core.RoleRouter)))
	})
}

func withClusterDialer(run func(*cobra.Command, *transport.Dialer, *clusterfile.File, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := cliutil.LoadCluster(command)
		if err != nil {
			return err
		}
		dialer, err := cluster.NewDialer()
		if err != nil && cluster.FleetDirectory != "" {
			// A concurrent `certificate renew` may have replaced only some of the credential's files.
			_ = provision.WithLock(cluster.FleetDirectory, func() error {
				dialer, err = cluster.NewDialer()
				return nil
			})
		}
		if err != nil {
			return err
		}
		defer dialer.Close()
		cluster.ResolveAddresses(command.Context())
		return run(command, dialer, cluster, arguments)
	}
}

// withControlClient adapts a command that calls the control group.
func withControlClient(run func(command *cobra.Command, client *client.Client, arguments []string) error) func(*cobra.Command, []string) error {
	return withControlDialer(func(command *cobra.Command, dialer *transport.Dialer, controls []core.Member, arguments []string) error {
		return run(command, client.New(dialer, controls), arguments)
	})
}

// completeNames completes one argument with the names of the sites, nodes or versions that list selects.
func completeNames[Named interface{ GetName() string }](list func(*controlv1.Status) []Named) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, _ string) (names []string, _ cobra.ShellCompDirective) {
		if len(arguments) > 0 {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
		defer cancel()
		command.SetContext(ctx)
		_ = withControlClient(func(_ *cobra.Command, client *client.Client, _ []string) error {
			status, err := client.GetStatus(ctx, &controlv1.GetStatusRequest{IncludeNodes: true})
			for _, named := range list(status) {
				names = append(names, named.GetName())
			}
			return err
		})(command, arguments)
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

// printMessage prints result if --json is set, and otherwise one formatted line.
func printMessage(command *cobra.Command, result any, format string, arguments ...any) error {
	return cliutil.PrintResult(command, result, func(output io.Writer) error {
		_, err := fmt.Fprintf(output, format+"\n", arguments...)
		return err
	})
}

// formatShare rounds down, so that a share below the gate never prints as 70%.
func formatShare(part, total int64) string {
	if total == 0 {
		return "-"
	}
	return fmt.Sprintf("%d%%", part*100/total)
}
