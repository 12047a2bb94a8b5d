package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func newRolloutPauseCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "pause",
		Short: "Move no more clients until resume",
		Long: `Move no more clients until resume.

A wave that is already committed completes. The old version keeps its loaded
capacity, the transfer continues, and the deadline does not apply. A bake still
rolls back a regression, and does not pass. undo and abort work as usual.`,
		Example: "  gulmora rollout pause",
		Args:    cobra.NoArgs,
		RunE:    newRolloutAction((*client.Client).PauseRollout),
	}
}

func newRolloutResumeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "resume",
		Short:   "Continue a paused rollout",
		Example: "  gulmora rollout resume && gulmora rollout status --watch",
		Args:    cobra.NoArgs,
		RunE:    newRolloutAction((*client.Client).ResumeRollout),
	}
}

// newRolloutAction returns a command's action that calls submit and prints its rollout.
func newRolloutAction(submit func(*client.Client, context.Context) (*controlv1.Rollout, error)) func(*cobra.Command, []string) error {
	return withControlClient(func(command *cobra.Command, client *client.Client, _ []string) error {
		rollout, err := submit(client, command.Context())
		if err != nil {
			return err
		}
		return printRollout(command, rollout)
	})
}
