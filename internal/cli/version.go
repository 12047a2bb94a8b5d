package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/core"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "version",
		Short:   "Show the version of this binary",
		Example: "  gulmora version",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version := core.GetBinary().Version
			platform := runtime.GOOS + "/" + runtime.GOARCH
			return printMessage(command, map[string]string{"version": version, "go": runtime.Version(), "platform": platform},
				"gulmora %s %s %s", version, runtime.Version(), platform)
		},
	}
	cliutil.AddJSONFlag(command)
	return command
}
