package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/timeline"
)

func newRolloutTimelineCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "timeline [ID|VERSION]",
		Short: "Show where the time of a rollout went",
		Long: `Show when half, 90% and all of the workers had finished each phase of a rollout,
and why the last were last, with its stalls, failed loads and queue. A version
stands for its latest rollout, and the default is the latest of all.

  transfer      The worker receives and verifies the files.
  turn          It waits for the plan to select it.
  drain         It waits for the streams of its old version.
  load          It swaps, starts or wakes an engine, and probes it.
  confirmation  It waits for an independent load.
  asleep        It has a prepared engine, and waits for the cutover.

The command connects to every node, corrects for their clocks, and lists those that
do not answer within 5 s. A node keeps its last 1,000 events in events.json, and a
crash loses up to 5 s of them.`,
		Example: "  gulmora rollout timeline\n  gulmora rollout timeline v2 --json",
		Args:    cobra.MaximumNArgs(1),
		RunE: withControlClient(func(command *cobra.Command, client *client.Client, arguments []string) error {
			history, err := client.GetHistory(command.Context())
			if err != nil {
				return err
			}
			rollout, err := selectRollout(history, arguments)
			if err != nil {
				return err
			}
			timelines, err := timeline.Collect(command.Context(), client, history, []*controlv1.Rollout{rollout})
			if err != nil {
				return err
			}
			return cliutil.PrintResult(command, timelines[0], func(output io.Writer) error { return printTimeline(output, timelines[0]) })
		}),
	}
}

// selectRollout prefers an ID to a version of the same name.
func selectRollout(history []*controlv1.Rollout, arguments []string) (*controlv1.Rollout, error) {
	if len(history) == 0 {
		return nil, errors.New("the fleet has had no rollout")
	}
	if len(arguments) == 0 {
		return history[len(history)-1], nil
	}
	if index := slices.IndexFunc(history, func(rollout *controlv1.Rollout) bool { return strconv.FormatUint(rollout.GetId(), 10) == arguments[0] }); index >= 0 {
		return history[index], nil
	}
	for _, rollout := range slices.Backward(history) {
		if rollout.GetVersion() == arguments[0] {
			return rollout, nil
		}
	}
	return nil, fmt.Errorf("no rollout has the ID or the version %q: `gulmora rollout history --json` lists them", arguments[0])
}

func printTimeline(output io.Writer, result timeline.Timeline) error {
	fmt.Fprintf(output, "%s. Times are after its start at %s.\n", result.Describe(), result.StartedAt.Local().Format(time.DateTime))
	for _, rows := range [][][]string{result.FormatPhases(), result.FormatEvents()} {
		if len(rows) > 1 {
			fmt.Fprintln(output)
			if err := cliutil.PrintTable(output, rows[0], rows[1:]); err != nil {
				return err
			}
		}
	}
	return nil
}
