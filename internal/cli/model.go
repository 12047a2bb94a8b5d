package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/synthetic"
)

func newModelCommand() *cobra.Command {
	command := cliutil.NewGroup("model", "Generate, publish, list and remove model versions",
		newModelGenerateCommand(), newModelPushCommand(), newModelListCommand(), newModelRemoveCommand())
	cliutil.AddClusterFlag(command)
	cliutil.AddJSONFlag(command)
	return command
}

func newModelGenerateCommand() *cobra.Command {
	var options synthetic.Options
	command := &cobra.Command{
		Use:   "generate DIR",
		Short: "Write synthetic, incompressible weights into an empty directory",
		Example: `  gulmora model generate /tmp/v1 --size 2GB --seed 1
  gulmora model generate /tmp/v2 --from /tmp/v1 --changed 0.1 --seed 2`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("changed") && options.From == "" {
				return cliutil.NewUsageError("--changed needs --from")
			}
			if err := options.Validate(); err != nil {
				return cliutil.NewUsageError("%w", err)
			}
			if err := synthetic.Generate(command.Context(), arguments[0], options); err != nil {
				return err
			}
			return printMessage(command, map[string]string{"directory": arguments[0]}, "Generated %s.", arguments[0])
		},
	}
	flags := command.Flags()
	flags.Var((*units.Bytes)(&options.Size), "size", "total size, such as 2GB (default: the size of --from)")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the random bytes")
	flags.StringVar(&options.From, "from", "", "derive the model from this `directory`")
	flags.Float64Var(&options.ChangedFraction, "changed", 1, "`fraction` of the bytes of --from to change, in whole chunks and part of one more")
	flags.Var((*units.Bytes)(&options.ChunkSize), "chunk-size", "size of the changed chunks (default 64MB)")
	command.MarkFlagsOneRequired("size", "from")
	return command
}

func newModelRemoveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME|DIGEST...",
		Short: "Unregister versions and delete them from the origins",
		Long: `Unregister versions and delete them from the origins. The current, previous and
target versions cannot be removed. A removed name can be pushed again only with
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
