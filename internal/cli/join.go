package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/node/launch"
	"github.com/gulmora/gulmora/internal/provision"
)

const (
	joinTokenVariable = "GULMORA_JOIN_TOKEN"
	defaultNodePort   = "7400"
)

func newNodeTokenCommand() *cobra.Command {
	var site string
	var lifetime time.Duration
	command := &cobra.Command{
		Use:     "token --site SITE",
		Short:   "Print an expiring token with which machines join a site as workers",
		Example: "  gulmora node token --site eu-west --ttl 2h > eu-west.token",
		Args:    cobra.NoArgs,
		RunE: withFleetDirectory(func(command *cobra.Command, directory string, _ []string) error {
			if lifetime < time.Second || lifetime > pki.CertificateLifetime {
				return cliutil.NewUsageError("--ttl is %v, expected 1s to %v", lifetime, pki.CertificateLifetime)
			}
			return withControlClient(func(command *cobra.Command, control *client.Client, _ []string) error {
				return createToken(command, control, directory, site, lifetime)
			})(command, nil)
		}),
	}
	command.Flags().StringVar(&site, "site", "", "the site that the workers join")
	command.Flags().DurationVar(&lifetime, "ttl", time.Hour, "how long the token is valid")
	_ = command.MarkFlagRequired("site")
	_ = command.RegisterFlagCompletionFunc("site", completeNames((*controlv1.Status).GetSites))
	return command
}

func createToken(command *cobra.Command, control *client.Client, directory, site string, lifetime time.Duration) error {
	status, err := control.GetStatus(command.Context(), &controlv1.GetStatusRequest{IncludeNodes: true})
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(status.GetNodes(), func(node *controlv1.NodeStatus) bool { return node.GetSite() == site }) {
		return fmt.Errorf("site %q has no node: `gulmora status` lists the sites, and `gulmora node add` adds a new site's router", site)
	}
	identity := pki.Identity{Name: core.NodeName("join-" + strings.ToLower(rand.Text()[:10])), Role: core.RoleJoiner, Site: core.SiteName(site)}
	token, err := provision.CreateToken(directory, identity, lifetime)
	if err != nil {
		return err
	}
	record := &controlv1.Credential{Name: string(identity.Name), Role: string(identity.Role), Site: site, Expiry: timestamppb.New(time.Now().Add(lifetime))}
	if err := recordCredential(command.Context(), control, record); err != nil {
		return err
	}
	expiry := record.GetExpiry().AsTime().Format(time.RFC3339)
	command.PrintErrf("Workers can join %s until %s. `gulmora certificate revoke %s` ends that earlier.\n", site, expiry, identity.Name)
	return printMessage(command, map[string]string{"name": record.GetName(), "site": site, "expiry": expiry, "token": token}, "%s", token)
}

func newJoinCommand() *cobra.Command {
	var entry provision.Node
	var directory, tokenPath string
	var skipStart, isEphemeral bool
	command := &cobra.Command{
		Use:   "join --token-file FILE",
		Short: "Join a fleet as a worker, and run that worker",
		Long: `Join a fleet as a worker, and run that worker.

"gulmora node token" prints the token. If --dir already has a configuration, the
command only runs it, and reads no token.

The name may be that of a dead worker of the token's site. The command then waits
about 10 s to confirm that the worker is gone, and takes its entry.`,
		Example: "  gulmora join --token-file eu-west.token --address 192.0.2.17:7400 --slots 256",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configPath := filepath.Join(directory, provision.ConfigFile)
			config, err := launch.LoadConfig(configPath)
			outcome := "The worker has joined."
			if errors.Is(err, fs.ErrNotExist) {
				err = joinFleet(command, tokenPath, entry, isEphemeral, directory)
			} else if err == nil {
				outcome = "The worker joined earlier; if it was removed since, join with an empty --dir."
				err = checkSameWorker(command, entry.Member, config.GetMember(), configPath)
			}
			if err != nil {
				return err
			}
			command.PrintErrf("%s Its configuration is %s.\n", outcome, configPath)
			if skipStart {
				return nil
			}
			// Engines inherit the worker's environment.
			if err := os.Unsetenv(joinTokenVariable); err != nil {
				return err
			}
			return launch.Run(command.Context(), core.RoleWorker, configPath, launch.Dependencies{})
		},
	}
	flags := command.Flags()
	flags.StringVar(&tokenPath, "token-file", "", "`file` with the token, or - for standard input (default $"+joinTokenVariable+")")
	flags.StringVar(&directory, "dir", "/etc/gulmora/worker", "`directory` for the worker's configuration and key")
	flags.StringVar((*string)(&entry.Name), "name", "", "the worker's name (default the host name)")
	flags.StringVar(&entry.Address, "address", "", "`host:port` at which other nodes reach it (default the host name and port "+defaultNodePort+")")
	flags.IntVar(&entry.SlotCount, "slots", launch.DefaultConfig().Worker.SlotCount, "the worker's stream slots")
	flags.BoolVar(&skipStart, "no-start", false, "exit after the join, for a service manager to start the worker")
	flags.BoolVar(&isEphemeral, "ephemeral", false, "leave the registry at each clean stop, and return at each start")
	addMachineFlags(flags, &entry)
	return command
}

// checkSameWorker refuses flags that an existing configuration would silently override.
func checkSameWorker(command *cobra.Command, requested, existing core.Member, configPath string) error {
	if cmp.Or(requested.Name, existing.Name) != existing.Name || cmp.Or(requested.Address, existing.Address) != existing.Address ||
		command.Flags().Changed("slots") && requested.SlotCount != existing.SlotCount {
		return fmt.Errorf("%s already describes %s %s at %s with %d slots: edit that file, or choose another --dir",
			configPath, existing.Role, existing.Name, existing.Address, existing.SlotCount)
	}
	return nil
}

func joinFleet(command *cobra.Command, tokenPath string, entry provision.Node, isEphemeral bool, directory string) error {
	if host, _, err := net.SplitHostPort(entry.Address); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return cliutil.NewUsageError("--address is %q, expected a host that other nodes can dial; --listen takes a wildcard address", entry.Address)
	}
	text, err := readToken(command, tokenPath)
	if err != nil {
		return err
	}
	token, err := provision.ParseToken(text)
	if err != nil {
		return err
	}
	hostName, err := os.Hostname()
	if err != nil {
		return err
	}
	entry.Name = cmp.Or(entry.Name, core.NodeName(hostName))
	entry.Address = cmp.Or(entry.Address, net.JoinHostPort(hostName, defaultNodePort))
	return provision.Join(command.Context(), token, entry, isEphemeral, directory)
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
