package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func newSiteCommand() *cobra.Command {
	remove := newSiteSubcommand("remove", "Unregister every node of a drained site, which must be stopped", removeSite)
	remove.Long = `Unregister every node of a drained site, which must be stopped.

If the other sites' witnesses form no majority, this command is your statement that the
site's routers are stopped, and stay stopped. Rollouts then continue without their votes.
If they still run behind a partition, clients there can get an older epoch. The command
fails while any node that reaches the leader still hears from them.`
	return cliutil.NewGroup("site", "Take sites out of service and back",
		addAcceptOutageFlag(newSiteDrainCommand("drain", true, "Stop renewing a site's leases, so that it refuses requests and blocks no rollout")),
		newSiteDrainCommand("undrain", false, "Return a drained site to service"),
		addAcceptOutageFlag(remove),
	)
}

func newSiteSubcommand(verb, short string, run func(command *cobra.Command, control *client.Client, site string) error) *cobra.Command {
	return &cobra.Command{
		Use:               verb + " SITE",
		Short:             short,
		Example:           fmt.Sprintf("  gulmora site %s eu-west", verb),
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeNames((*controlv1.Status).GetSites),
		RunE: withControlClient(func(command *cobra.Command, control *client.Client, arguments []string) error {
			return run(command, control, arguments[0])
		}),
	}
}

func newSiteDrainCommand(verb string, isDrained bool, short string) *cobra.Command {
	return newSiteSubcommand(verb, short, func(command *cobra.Command, control *client.Client, site string) error {
		drain := &controlv1.DrainSite{Name: site, Drained: isDrained}
		if err := executeChange(command, control, &controlv1.Command{Operation: &controlv1.Command_DrainSite{DrainSite: drain}}); err != nil {
			return err
		}
		return printMessage(command, map[string]any{"site": site, "drained": isDrained}, "%s is %sed.", site, verb)
	})
}

func removeSite(command *cobra.Command, control *client.Client, site string) error {
	err := removeMembers(command, control, []string{site}, func(member core.Member) string { return string(member.Site) }, func([]string) *controlv1.Command {
		return &controlv1.Command{Operation: &controlv1.Command_RemoveSite{RemoveSite: &controlv1.RemoveSite{Name: site}}}
	})
	if err != nil {
		return err
	}
	return printMessage(command, map[string]any{"site": site, "removed": true}, "%s is removed.", site)
}
