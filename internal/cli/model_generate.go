package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/synthetic"
)

func newModelGenerateCommand() *cobra.Command {
	var options synthetic.Options
	var recipe synthetic.Recipe
	var isSafetensors bool
	command := &cobra.Command{
		Use:   "generate DIR",
		Short: "Write synthetic weights into an empty directory",
		Long: `Write synthetic weights into an empty directory. They are incompressible bytes by
default. With --safetensors, --scale, --drift, --checkpoint or --reshard they are
BF16 tensors that compress as trained weights do. Each N below is an independent
standard normal value:

  --safetensors  bf16(scale * N * exp(0.35 * N))
  --drift        bf16(base + drift * N); 1e-3 resembles a fine-tune
  --checkpoint   adds the drift to a random value that rounds to base; 1.6e-5
                 resembles continued training

The files depend only on the flags. --size excludes the tensors' headers, and a
derived model has only the safetensors files of --from.`,
		Example: `  gulmora model generate /tmp/v1 --size 2GB --seed 1
  gulmora model generate /tmp/v2 --from /tmp/v1 --changed 0.1 --seed 2
  gulmora model generate /tmp/base --size 2GB --safetensors
  gulmora model generate /tmp/fine-tune --from /tmp/base --drift 1e-3`,
		Args: cobra.ExactArgs(1),
		PreRunE: func(command *cobra.Command, _ []string) error {
			isSet := command.Flags().Changed
			for _, name := range []string{"changed", "drift", "checkpoint", "reshard"} {
				if isSet(name) && options.From == "" {
					return cliutil.NewUsageError("--%s needs --from", name)
				}
			}
			if isSafetensors || slices.ContainsFunc([]string{"scale", "drift", "checkpoint", "reshard"}, isSet) {
				options.Recipe = &recipe
			}
			if options.Recipe != nil && isSet("changed") {
				return cliutil.NewUsageError("--changed applies only to random bytes; use --drift to change tensors")
			}
			if err := options.Validate(); err != nil {
				return cliutil.NewUsageError("%w", err)
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := synthetic.Generate(command.Context(), arguments[0], options); err != nil {
				return err
			}
			return printMessage(command, map[string]string{"directory": arguments[0]}, "Generated %s.", arguments[0])
		},
	}
	flags := command.Flags()
	flags.Var((*units.Bytes)(&options.Size), "size", "total size, such as 2GB (default: the size of --from)")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the random values")
	flags.StringVar(&options.From, "from", "", "derive the model from this `directory`")
	flags.Float64Var(&options.ChangedFraction, "changed", 1, "`fraction` of the bytes of --from to change, in whole chunks and part of one more")
	flags.Var((*units.Bytes)(&options.ChunkSize), "chunk-size", "size of the changed chunks (default 64MB)")
	flags.BoolVar(&isSafetensors, "safetensors", false, "write BF16 tensors instead of random bytes")
	flags.Float64Var(&recipe.Scale, "scale", synthetic.DefaultScale, "typical `magnitude` of new weights")
	flags.Float64Var(&recipe.Drift, "drift", 0, "standard `deviation` of the change to each BF16 weight of --from")
	flags.BoolVar(&recipe.IsCheckpoint, "checkpoint", false, "apply --drift to unrounded weights, as between checkpoints of one training run")
	flags.BoolVar(&recipe.IsResharded, "reshard", false, "shuffle the tensors of --from, and use one more file")
	command.MarkFlagsOneRequired("size", "from")
	command.MarkFlagsMutuallyExclusive("scale", "from")
	return command
}
