package cli

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/node/launch"
	"github.com/gulmora/gulmora/internal/provision"
)

const joinTokenVariable = "GULMORA_JOIN_TOKEN"

func newJoinCommand() *cobra.Command {
	var options provision.JoinOptions
	var tokenPath, settingsPath string
	var skipStart bool
	var region core.RegionName
	command := &cobra.Command{
		Use:   "join --token-file FILE",
		Short: "Join a fleet as a worker or a router, and run that node",
		Long: `Join a fleet as a worker or a router, and run that node.

"gulmora node token" prints the token, which sets the role and the site. If --dir
already has a configuration, the command applies the flags and --settings to it, and
reads the token only if the node's certificate has expired.

A worker's name may be that of a dead worker of the token's site. The command then
waits about 10 s to confirm that the worker is gone, and takes its entry.`,
		Example: "  gulmora join --token-file eu-west.token --address 192.0.2.17:7400 --slots 256",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if host, _, err := net.SplitHostPort(options.Machine.Address); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
				return cliutil.NewUsageError("--address is %q, expected a host that other nodes can dial; --listen takes a wildcard address", options.Machine.Address)
			}
			if command.Flags().Changed("slots") && options.Machine.SlotCount <= 0 {
				return cliutil.NewUsageError("--slots is %d, expected a positive value", options.Machine.SlotCount)
			}
			if command.Flags().Changed("region") {
				options.Region = &region
			}
			if settingsPath != "" {
				options.Settings = &provision.JoinSettings{}
				if err := yamlfile.Load(settingsPath, options.Settings); err != nil {
					return err
				}
			}
			outcome := "joined earlier; if it was removed since, join with an empty --dir"
			options.LoadToken = func() (provision.Token, error) {
				outcome = "has joined"
				text, err := readToken(command, tokenPath)
				if err != nil {
					return provision.Token{}, err
				}
				return provision.ParseToken(text)
			}
			role, err := provision.Join(command.Context(), options)
			if err != nil {
				return err
			}
			configPath := filepath.Join(options.Directory, provision.ConfigFile)
			command.PrintErrf("The %s %s. Its configuration is %s.\n", role, outcome, configPath)
			if skipStart {
				return nil
			}
			// Engines inherit the worker's environment.
			if err := os.Unsetenv(joinTokenVariable); err != nil {
				return err
			}
			return launch.Run(command.Context(), role, configPath, launch.Dependencies{})
		},
	}
	flags, machine := command.Flags(), &options.Machine
	flags.StringVar(&tokenPath, "token-file", "", "`file` with the token, or - for standard input (default $"+joinTokenVariable+")")
	flags.StringVar(&settingsPath, "settings", "", "YAML `file` with log_level and a worker or router section, in place of the token's")
	flags.StringVar(&options.Directory, "dir", "/etc/gulmora/worker", "`directory` for the node's configuration and key")
	flags.StringVar((*string)(&machine.Name), "name", "", "the node's name (default the host name)")
	flags.StringVar(&machine.Address, "address", "", "`host:port` at which other nodes reach it (default the host name and port "+provision.DefaultNodePort+")")
	flags.StringVar(&machine.ClientListen, "client-listen", "", "`host:port` of a router's client API")
	flags.TextVar(&region, "region", region, "`name` of the region of a router's site, or \"\" for none (default the earlier one, or the token's)")
	flags.IntVar(&machine.SlotCount, "slots", 0, fmt.Sprintf("a worker's stream slots (default those of its settings, or %d)", launch.DefaultConfig().Worker.SlotCount))
	flags.BoolVar(&skipStart, "no-start", false, "exit after the join, for a service manager to start the node")
	flags.BoolVar(&options.IsEphemeral, "ephemeral", false, "a worker that leaves the registry when it stops cleanly or is replaced, and returns at each start")
	addMachineFlags(flags, machine)
	return command
}

func readToken(command *cobra.Command, path string) (string, error) {
	source := command.InOrStdin()
	switch path {
	case "-":
	case "":
		if text := os.Getenv(joinTokenVariable); text != "" {
			return text, nil
		}
		return "", cliutil.NewUsageError("no join token is given: pass --token-file FILE or set %s", joinTokenVariable)
	default:
		file, err := os.Open(path)
		if err != nil {
			return "", err
		}
		defer file.Close()
		source = file
	}
	text, err := io.ReadAll(io.LimitReader(source, provision.MaxTokenBytes))
	return string(text), err
}
