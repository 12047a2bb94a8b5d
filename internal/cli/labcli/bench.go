package labcli

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/releasebench"
)

func newBenchCommand() *cobra.Command {
	options := releasebench.Options{Size: 8e9, BlockSize: units.MiB, Link: 10e9 / 8, OriginDisk: 2.5e9, WorkerDisk: 1e9}
	scaledSize := units.Bytes(140e9)
	command := &cobra.Command{
		Use:   "bench [CASE...]",
		Short: "Time a release's bytes at unscaled rates, beside their rooflines",
		Long: fmt.Sprintf(`Push a release of synthetic BF16 weights to an origin, and time each phase until a worker in a
distant site can swap to it and the origin's copy is durable. The cases are %v.
In "join", an empty worker fetches the current version from its own site.

The operator is in the origin's site. The link and the disks are emulated, and all processes share
this machine's cores.
The run needs 11 times --size of memory, with the default --dir.`, releasebench.ListCases()),
		Example: "  gulmora lab bench\n  gulmora lab bench fix --size 2GB --one-file",
		RunE: func(command *cobra.Command, names []string) error {
			for _, name := range names {
				options.Cases = append(options.Cases, releasebench.Case(name))
			}
			if len(names) == 0 {
				options.Cases = releasebench.ListCases()
			}
			if err := options.Validate(); err != nil {
				return cliutil.NewUsageError("%w", err)
			}
			var err error
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			var results []releasebench.Result
			if err := releasebench.Run(command.Context(), options, func(result releasebench.Result) { results = append(results, result) }); err != nil {
				return err
			}
			return cliutil.PrintResult(command, results, func(output io.Writer) error { return printBenchResults(output, results, scaledSize) })
		},
	}
	flags := command.Flags()
	flags.Var(&options.Size, "size", "size of the model")
	flags.Var(&scaledSize, "scale-to", "model size for which the times are estimated")
	flags.Var(&options.BlockSize, "block-size", "size of a block")
	flags.BoolVar(&options.IsOneFile, "one-file", false, "make each checkpoint a single file")
	flags.BoolVar(&options.IsSequential, "sequential", false, "start the rollout only after the push")
	flags.BoolVar(&options.UsesOnlyDisk, "no-memory", false, "set the workers' host_memory_limit to 0")
	flags.BoolVar(&options.IsBaseCold, "cold-base", false, "make the origins and the worker read the base from their disks")
	flags.BoolVar(&options.HasFarOrigin, "far-origin", false, "add a second origin, in the worker's site")
	flags.Var(&options.Link, "link", "bandwidth between the sites")
	flags.DurationVar(&options.RoundTrip, "round-trip", 165*time.Millisecond, "round trip between the sites")
	flags.Var(&options.OriginDisk, "origin-disk", "rate of an origin's disk")
	flags.Var(&options.WorkerDisk, "worker-disk", "rate of a worker's disk")
	flags.StringVar(&options.Directory, "dir", "/dev/shm", "`directory` for the checkpoints and the nodes' disks; a real disk adds its own delays")
	cliutil.AddJSONFlag(command)
	return command
}

func printBenchResults(output io.Writer, results []releasebench.Result, scaledSize units.Bytes) error {
	var phases, costs [][]string
	for _, result := range results {
		for _, phase := range result.ListPhases(scaledSize) {
			phases = append(phases, []string{
				string(result.Case), phase.Name, fmt.Sprintf("%.2fs", phase.Measured.Seconds()), fmt.Sprintf("%.2fs", phase.Roofline.Seconds()),
				phase.Limit, fmt.Sprintf("%.0fs", phase.Scaled.Seconds()),
			})
		}
		row := []string{string(result.Case)}
		for _, cpuTime := range []time.Duration{result.OperatorCPU, result.OriginCPU, result.WorkerCPU} {
			row = append(row, fmt.Sprintf("%.2f", cpuTime.Seconds()/float64(result.SizeBytes)*1e9))
		}
		costs = append(costs, append(row, result.TokenGap.Round(time.Millisecond).String()))
	}
	if err := cliutil.PrintTable(output, []string{"CASE", "PHASE", "MEASURED", "ROOFLINE", "LIMITED BY", fmt.Sprint("AT ", scaledSize)}, phases); err != nil {
		return err
	}
	fmt.Fprintln(output)
	return cliutil.PrintTable(output, []string{"CASE", "CPU-S/GB: OPERATOR", "ORIGIN", "WORKER", "P99 TOKEN GAP"}, costs)
}
