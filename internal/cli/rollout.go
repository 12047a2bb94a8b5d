package cli

import (
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func newRolloutCommand() *cobra.Command {
	return cliutil.NewGroup("rollout", "Start, follow, pause, abort and undo rollouts",
		newRolloutStartCommand(), newRolloutPreviewCommand(), newRolloutPromoteCommand(), newRolloutUndoCommand(),
		newRolloutStatusCommand(), newRolloutPauseCommand(), newRolloutResumeCommand(), newRolloutAbortCommand(), newRolloutHistoryCommand(),
		newRolloutTimelineCommand(), newRolloutLookupCommand())
}

// rolloutFlags are the flags of the commands that lead to a commit.
type rolloutFlags struct {
	detach, stageOnly, urgent, acceptShedding, withdrawSites, force bool
	bandwidthLimit                                                  units.Bandwidth
	deadline                                                        time.Duration
}

// bind adds the common flags to command, and makes command call submit and follow the rollout.
func (f *rolloutFlags) bind(command *cobra.Command, submit func(context.Context, *client.Client, []string) (*controlv1.Rollout, error)) {
	command.Flags().BoolVar(&f.detach, "detach", false, "return once the command is committed, without following the rollout")
	command.Flags().BoolVar(&f.urgent, "urgent", false, "commit at 70% verified capacity, whatever the load; in a rollback it implies --withdraw-sites")
	command.Flags().BoolVar(&f.acceptShedding, "accept-shedding", false, "proceed even if no wave fits the capacity, and refuse the excess requests")
	command.Flags().BoolVar(&f.withdrawSites, "withdraw-sites", false,
		"take sites that block the commit without progress for 3s out of service until it is done, if the others can carry the load")
	command.RunE = withControlClient(func(command *cobra.Command, client *client.Client, arguments []string) error {
		if f.deadline < 0 {
			return cliutil.NewUsageError("--deadline is %v, expected a positive duration", f.deadline)
		}
		rollout, err := submit(command.Context(), client, arguments)
		if isBaking(rollout) && rollout.GetEnded() == nil && !f.urgent {
			command.PrintErrf("The bake of %s continues unchanged. `gulmora rollout promote --urgent` ends it.\n", rollout.GetVersion())
		}
		if command.Name() == "start" {
			for _, estimate := range fetchEstimates(command.Context(), client, rollout) {
				if f.detach || estimate.GetVersion() == "" { // The follower prints the version's own.
					command.PrintErrln(estimate.GetDescription())
				}
			}
		}
		if err == nil && !f.detach && (rollout.GetUpload() == nil || rollout.GetEnded() == nil) {
			rollout, err = followRollout(command, client, rollout)
		}
		if err != nil {
			return err
		}
		return printRolloutOutcome(command, rollout, describeFailure(rollout, nil, f.stageOnly))
	})
}

func (f *rolloutFlags) bindStagingLimits(command *cobra.Command) {
	command.Flags().Var(&f.bandwidthLimit, "bandwidth-limit", "cap on the transfer into each site, such as 5Gbit")
	command.Flags().DurationVar(&f.deadline, "deadline", 0, "abort unless committed within this time, and roll back a bake that still lacks evidence (default the control nodes' rollout_deadline, or none for a rollback)")
}

func (f *rolloutFlags) buildOptions() *controlv1.RolloutOptions {
	options := &controlv1.RolloutOptions{
		StageOnly: f.stageOnly, Urgent: f.urgent, AcceptShedding: f.acceptShedding, WithdrawSites: f.withdrawSites,
		Force: f.force, SiteBandwidthLimit: int64(f.bandwidthLimit),
	}
	if f.deadline > 0 {
		options.Deadline = durationpb.New(f.deadline)
	}
	return options
}

func newRolloutStartCommand() *cobra.Command {
	var flags rolloutFlags
	command := &cobra.Command{
		Use:   "start VERSION",
		Short: "Stage a version on every site, then commit it as a new epoch",
		Long: `Stage a version on every site, then commit it as a new epoch.

All clients move at once, unless that would delay requests by more than --max-delay.
They then move in waves if they have client IDs, and otherwise with the least delay.
With --bake, the control group compares the version with the current one, and rolls
it back if it is worse. A bake that lacks evidence holds until it has some, or until
promote or the deadline.

The exit status is 0 once the epoch is active for every client and the bake has
passed, and 1 if the rollout aborts or rolls back, or another command makes it
--stage-only.
Interrupting the command leaves the rollout running. Running it again follows
the same rollout. Before the first wave, that also replaces its options, except
--urgent, --accept-shedding and --withdraw-sites.

With --push, the version stages while it uploads, and commits only once two origins,
or the only one, have it on disk. Until then, a failed or interrupted push aborts
the rollout, and --detach waits. Running the command again resumes both.`,
		Example:           "  gulmora rollout start v2\n  gulmora rollout start v2 --push ./weights\n  gulmora rollout start v2 --canary 1% --bake 2m\n  gulmora rollout start v2 --stage-only --bandwidth-limit 2Gbit",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeNames((*controlv1.Status).GetVersions),
	}
	pushing := bindRolloutPush(command)
	var canary units.Share
	command.Flags().Var(&canary, "canary", "move only this share of the clients, such as 1%, until the bake has passed (default the control nodes' canary)")
	bakeTime := command.Flags().Duration("bake", 0, "compare the versions for this long; 0 skips it (default the control nodes' bake, or 2m with a canary)")
	maxDelay := command.Flags().Duration("max-delay", 0, "use waves if one step would delay requests for longer (default the control nodes' max_delay, 3s)")
	flags.bind(command, func(ctx context.Context, client *client.Client, arguments []string) (*controlv1.Rollout, error) {
		if *maxDelay < 0 {
			return nil, cliutil.NewUsageError("--max-delay is %v, expected 0 or a positive duration", *maxDelay)
		}
		if *bakeTime < 0 {
			return nil, cliutil.NewUsageError("--bake is %v, expected 0 or a positive duration", *bakeTime)
		}
		if flags.urgent && (canary > 0 || *bakeTime > 0) {
			return nil, cliutil.NewUsageError("--urgent moves every client at once, so it excludes --canary and --bake")
		}
		options := flags.buildOptions()
		if command.Flags().Changed("canary") {
			options.CanaryShare = new(float64(canary))
		}
		if command.Flags().Changed("bake") {
			options.Bake = durationpb.New(*bakeTime)
		}
		if command.Flags().Changed("max-delay") {
			options.MaxDelay = durationpb.New(*maxDelay)
		}
		if pushing.request != nil {
			return pushing.startRollout(client, options)
		}
		return client.StartRollout(ctx, core.VersionName(arguments[0]), options)
	})
	flags.bindStagingLimits(command)
	command.Flags().BoolVar(&flags.force, "force", false, "start the version even if it was rolled back")
	command.Flags().BoolVar(&flags.stageOnly, "stage-only", false, "stage the version, and commit only after gulmora rollout promote")
	return command
}

func newRolloutPromoteCommand() *cobra.Command {
	var flags rolloutFlags
	command := &cobra.Command{
		Use:     "promote",
		Short:   "Let a --stage-only rollout commit, or end a bake that lacks evidence after its time",
		Example: "  gulmora rollout promote",
		Args:    cobra.NoArgs,
	}
	flags.bind(command, func(ctx context.Context, client *client.Client, _ []string) (*controlv1.Rollout, error) {
		return client.PromoteRollout(ctx, &controlv1.PromoteRollout{Urgent: flags.urgent, AcceptShedding: flags.acceptShedding, WithdrawSites: flags.withdrawSites})
	})
	return command
}

func newRolloutUndoCommand() *cobra.Command {
	var flags rolloutFlags
	var version, reason string
	command := &cobra.Command{
		Use:     "undo",
		Short:   "Roll back to an earlier version, as a new epoch",
		Example: "  gulmora rollout undo --reason \"wrong answers\"\n  gulmora rollout undo --to v1\n  gulmora rollout undo --withdraw-sites",
		Args:    cobra.NoArgs,
	}
	flags.bind(command, func(ctx context.Context, client *client.Client, _ []string) (*controlv1.Rollout, error) {
		options := flags.buildOptions()
		options.Reason = reason
		return client.UndoRollout(ctx, core.VersionName(version), options)
	})
	flags.bindStagingLimits(command)
	command.Flags().StringVar(&version, "to", "", "the `version` to return to; it also aborts a rollout that is staging (default the previous version)")
	command.Flags().StringVar(&reason, "reason", "", "text for the status, the dashboard and the rollout history")
	_ = command.RegisterFlagCompletionFunc("to", completeNames((*controlv1.Status).GetVersions))
	return command
}

func newRolloutAbortCommand() *cobra.Command {
	var reason string
	command := &cobra.Command{
		Use:     "abort",
		Short:   "Abort the rollout that is staging. After the commit, use undo",
		Example: `  gulmora rollout abort --reason "wrong checkpoint"`,
		Args:    cobra.NoArgs,
		RunE: newRolloutAction(func(client *client.Client, ctx context.Context) (*controlv1.Rollout, error) {
			return client.AbortRollout(ctx, reason)
		}),
	}
	command.Flags().StringVar(&reason, "reason", "", "text for the rollout history")
	return command
}

func newRolloutStatusCommand() *cobra.Command {
	var watch bool
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show the latest rollout and each site's progress",
		Example: "  gulmora rollout status\n  gulmora rollout status --watch",
		Args:    cobra.NoArgs,
		RunE: withControlClient(func(command *cobra.Command, client *client.Client, _ []string) error {
			status, err := client.GetStatus(command.Context(), &controlv1.GetStatusRequest{IncludeEstimates: true})
			if err != nil {
				return err
			}
			if !watch || status.Rollout == nil {
				return cliutil.PrintResult(command, controlapi.ToJSONValue(status.Rollout), func(output io.Writer) error {
					return printRolloutAndSites(output, status)
				})
			}
			rollout, err := followRollout(command, client, status.Rollout)
			if err != nil {
				return err
			}
			return printRolloutOutcome(command, rollout, describeFailure(rollout, status.GetRolledBack(), true))
		}),
	}
	command.Flags().BoolVarP(&watch, "watch", "w", false, "follow the rollout until it ends, and exit with status 1 if it aborts or rolls back")
	return command
}
