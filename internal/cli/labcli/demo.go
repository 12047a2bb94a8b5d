package labcli

import (
	_ "embed"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/lab/runner"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

//go:embed demo.yaml
var demoScenario []byte

// NewDemoCommand returns `gulmora demo`.
func NewDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Watch a rollout, a site failure and an automatic rollback on a local cluster",
		Long: `Start five sites on this machine, send them streaming traffic, and roll out a
fine-tune while one site fails. The weights travel coded, and the engines swap them.
The site returns and catches up, and the release is rolled back after it has replaced
the old version in every engine. A bad release follows, and its canary rolls it back.
Then check every token that the clients received and print the timings.

The demo takes under 2 minutes on 2 cores, needs no root, and deletes its files.`,
		Example: "  gulmora demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			plan, err := scenario.Parse(demoScenario)
			if err != nil {
				return err
			}
			var options runner.Options
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			if options.OutputDirectory, err = os.MkdirTemp("", "gulmora-demo"); err != nil {
				return err
			}
			return errors.Join(runAndPrintReport(command, plan, options), os.RemoveAll(options.OutputDirectory))
		},
	}
	cliutil.AddJSONFlag(command)
	return command
}
