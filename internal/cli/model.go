package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/push"
)

func newModelCommand() *cobra.Command {
	command := cliutil.NewGroup("model", "Generate, publish, list and remove model versions",
		newModelGenerateCommand(), newModelPushCommand(), newModelListCommand(), newModelRemoveCommand())
	cliutil.AddClusterFlag(command)
	cliutil.AddJSONFlag(command)
	return command
}

func newModelRemoveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME|DIGEST...",
		Short: "Unregister versions and delete them from origins and workers",
		Long: `Unregister versions and delete them from origins and workers. The current, previous
and target versions cannot be removed. A removed name can be pushed again only with
the same content.

A digest of 64 hexadecimal digits selects an unregistered copy in 'model list'.`,
		Example:           "  gulmora model remove v1 v2",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: completeNames((*controlv1.Status).GetVersions),
		RunE: withControlClient(func(command *cobra.Command, client *client.Client, arguments []string) error {
			for _, argument := range arguments {
				if err := removeVersion(command.Context(), client, argument); err != nil {
					return fmt.Errorf("remove %q: %w", argument, err)
				}
			}
			return printMessage(command, map[string][]string{"removed": arguments}, "Removed %s.", strings.Join(arguments, ", "))
		}),
	}
}

// removeVersion takes a name or a digest. A name is too short to be a digest.
func removeVersion(ctx context.Context, client *client.Client, nameOrDigest string) error {
	if digest, err := core.ParseDigest(nameOrDigest); err == nil {
		return push.NewClient(client).DiscardCopies(ctx, digest)
	}
	return client.RemoveVersion(ctx, core.VersionName(nameOrDigest))
}
