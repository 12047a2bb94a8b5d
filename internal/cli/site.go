package cli

import (
	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/provision"
)

func newSiteCommand() *cobra.Command {
	sites := membershipCommands[core.SiteName]{
		noun:        "site",
		exampleName: "eu-west",
		complete:    completeNames((*controlv1.Status).GetSites),
		setDrained:  (*client.Client).SetSiteDrained,
		remove:      (*client.Client).RemoveSite,
		getName:     func(entry provision.Node) core.SiteName { return entry.Site },
	}
	return cliutil.NewGroup("site", "Take sites out of service and back",
		sites.newDrainCommand("drain", true, "Stop renewing a site's leases, so that it refuses requests and blocks no rollout"),
		sites.newDrainCommand("undrain", false, "Return a drained site to service"),
		sites.newRemoveCommand("Unregister every node of a drained site"),
	)
}
