package labcli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/peer"
	"github.com/gulmora/gulmora/internal/lab/runner"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

type peerResult struct {
	Scenario    string           `json:"scenario"`
	Arrangement peer.Arrangement `json:"arrangement"`
	// FloorSeconds and FloorRatio are 0 if the network has no cap.
	FloorSeconds float64 `json:"floor_seconds"`
	FloorRatio   float64 `json:"floor_ratio"`
	peer.Result
}

func newPeerCommand() *cobra.Command {
	options := peer.Options{PieceSize: 64 * units.KiB}
	var selection runOptions
	var directory string
	command := &cobra.Command{
		Use:   "peer SCENARIO.yaml...",
		Short: "Time aria2 on a scenario's emulated links, for comparison",
		Long: `Distribute the new bytes of each scenario's first rollout with aria2c, which must be
installed, and report the time until 70% of every site has verified files.
The scenario's traffic and faults are not applied.

Without --files, aria2 gets random bytes of the rollout's size.`,
		Example: "  gulmora lab peer scenarios/performance/site-cap.yaml --arrangement stripes --torrents 11",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if err := options.Validate(); err != nil {
				return cliutil.NewUsageError("%w", err)
			}
			cases, _, err := selection.loadCases(paths)
			results := make([]peerResult, len(cases))
			for i := 0; i < len(cases) && err == nil; i++ {
				results[i], err = measurePeer(command.Context(), cases[i], directory, options)
			}
			if err != nil {
				return err
			}
			return cliutil.PrintResult(command, results, func(output io.Writer) error { return printPeerResults(output, results) })
		},
	}
	flags := command.Flags()
	flags.StringVar((*string)(&options.Arrangement), "arrangement", string(peer.Swarm), fmt.Sprintf("one of %v", peer.ListArrangements()))
	flags.IntVar(&options.TorrentCount, "torrents", 1, "number of torrents into which the model is divided")
	flags.Var(&options.PieceSize, "piece-size", "size of a torrent's pieces")
	flags.StringArrayVar(&options.Aria2Options, "aria2-option", nil, "extra `option` for aria2c, such as --disk-cache=0; repeatable")
	flags.StringVar(&selection.casePattern, "case", "", "run only the cases whose name matches this `regexp`")
	flags.StringVar(&directory, "files", "", "`directory` whose files are distributed; the floor is then that of their size")
	cliutil.AddJSONFlag(command)
	return command
}

func selectPeerContent(plan scenario.Scenario, directory string) (peer.Content, error) {
	if directory != "" {
		return peer.NewDirectoryContent(directory)
	}
	size, err := peer.CountNewBytes(plan)
	return peer.NewRandomContent(size), err
}

func measurePeer(ctx context.Context, plan scenario.Scenario, directory string, options peer.Options) (result peerResult, err error) {
	options.Topology = plan.Topology
	if options.Executable, err = os.Executable(); err != nil {
		return result, err
	}
	if options.Content, err = selectPeerContent(plan, directory); err != nil {
		return result, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, plan.Timeout, fmt.Errorf("aria2 did not finish within the scenario's timeout of %s", plan.Timeout))
	defer cancel()
	result = peerResult{Scenario: plan.Name, Arrangement: options.Arrangement}
	result.Result, err = peer.Measure(ctx, options)
	if minimumCut := runner.DescribeNetwork(plan.Topology).ComputeMinimumCut(plan.Topology.SiteNames()); minimumCut > 0 {
		result.FloorSeconds = float64(options.Content.Size) / float64(minimumCut)
		result.FloorRatio = result.GateSeconds / result.FloorSeconds
	}
	return result, err
}

func printPeerResults(output io.Writer, results []peerResult) error {
	var rows [][]string
	for _, r := range results {
		rows = append(rows, []string{
			r.Scenario, string(r.Arrangement), fmt.Sprintf("%.1fs", r.GateSeconds), fmt.Sprintf("%.1fs", r.AllWorkersSeconds),
			fmt.Sprintf("%.1fs", r.FloorSeconds), fmt.Sprintf("%.2f", r.FloorRatio), fmt.Sprintf("%.2f", r.WideAreaCopies),
		})
	}
	return cliutil.PrintTable(output, []string{"SCENARIO", "ARRANGEMENT", "70%", "ALL", "FLOOR", "70%/FLOOR", "COPIES INTO A SITE"}, rows)
}
