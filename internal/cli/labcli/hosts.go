package labcli

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/lab/hosts"
)

func newHostsCommand() *cobra.Command {
	links := newMachineCommand("links", "Run the link emulator for 'lab hosts start'", (*hosts.Machine).ServeLinks)
	links.Hidden = true
	group := cliutil.NewGroup("hosts", "Run a scenario on several machines",
		newPlanCommand(),
		newMachineCommand("start", "Start this host's nodes in the background", func(machine *hosts.Machine, _ context.Context) error { return machine.StartNodes() }),
		newMachineCommand("push", "On the operator's host, generate and push every version", (*hosts.Machine).PushVersions),
		newMachineCommand("install", "On the operator's host, roll out the first version and wait for every worker", (*hosts.Machine).InstallFirstVersion),
		newPlayCommand(),
		newMachineCommand("stop", "Kill this host's nodes, and delete their disks and logs", func(machine *hosts.Machine, _ context.Context) error { return machine.StopNodes() }),
		links)
	group.Example = `  gulmora lab hosts plan plan/ scenario.yaml hosts.yaml          # then copy plan/ to every host
  gulmora lab hosts start plan/ HOST                             # on every host
  gulmora lab hosts push plan/ HOST                              # on the operator's host
  gulmora lab hosts install plan/ HOST                           # on the operator's host
  gulmora lab hosts play plan/ HOST --at 2027-01-10T15:00:00Z    # on every host; then gather lab-results/
  gulmora lab check --plan plan/ lab-results/ --clock-uncertainty 50ms`
	return group
}

func newPlanCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "plan PLAN_DIR SCENARIO.yaml HOSTS.yaml",
		Short:   "Write every host's files, and print the fixed timeline",
		Example: "  gulmora lab hosts plan plan/ scenarios/hosts/full-size.yaml hosts.yaml",
		Args:    cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan, err := hosts.CreatePlan(command.Context(), arguments[0], arguments[1], arguments[2])
			if err != nil {
				return err
			}
			return plan.WriteTimeline(command.OutOrStdout())
		},
	}
}

func newPlayCommand() *cobra.Command {
	var (
		start           time.Time
		outputDirectory string
	)
	command := newMachineCommand("play", "Run this host's traffic, faults and commands, and write its results", func(machine *hosts.Machine, ctx context.Context) error {
		return machine.PlayTimeline(ctx, start, outputDirectory)
	})
	command.Example += " --at 2027-01-10T15:00:00Z"
	command.Flags().TimeVar(&start, "at", time.Time{}, []string{time.RFC3339Nano}, "the timeline's start `time` in RFC 3339, the same on every host")
	command.Flags().StringVarP(&outputDirectory, "output", "o", "lab-results", "the results go to `directory`/HOST")
	_ = command.MarkFlagRequired("at") // It fails only for an unknown flag.
	return command
}

func newMachineCommand(name, summary string, run func(*hosts.Machine, context.Context) error) *cobra.Command {
	return &cobra.Command{
		Use:     name + " PLAN_DIR HOST",
		Short:   summary,
		Example: "  gulmora lab hosts " + name + " plan/ host1.example.com",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			plan, err := hosts.LoadPlan(arguments[0])
			if err != nil {
				return err
			}
			machine, err := plan.OpenMachine(arguments[1], executable, command.ErrOrStderr())
			if err != nil {
				return err
			}
			return run(machine, command.Context())
		},
	}
}
