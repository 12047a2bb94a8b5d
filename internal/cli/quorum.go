package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/control"
	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/health/overview"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const quorumCommandTimeout = time.Minute

const overrideWarning = `First make sure that every control node which "quorum status" shows as
unreachable is stopped. If a majority of them still runs behind a partition, two
groups grant leases, and clients can see epochs out of order.`

func newQuorumCommand() *cobra.Command {
	command := cliutil.NewGroup("quorum", "Inspect, back up and recover the control group",
		newQuorumStatusCommand(), newQuorumBackupCommand(), newQuorumOverrideCommand(), newQuorumRestoreCommand())
	cliutil.AddClusterFlag(command)
	cliutil.AddJSONFlag(command)
	return command
}

// withQuorumClient adapts run to cobra. It bounds the command's context by quorumCommandTimeout.
func withQuorumClient(run func(*cobra.Command, consensus.Client, []string) error) func(*cobra.Command, []string) error {
	return withControlDialer(func(command *cobra.Command, dialer *transport.Dialer, controls []core.Member, arguments []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), quorumCommandTimeout)
		defer cancel()
		command.SetContext(ctx)
		return run(command, consensus.Client{Dialer: dialer, Controls: controls}, arguments)
	})
}

func newQuorumStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show each control node's phase and log, with or without a leader",
		Long: `Show each control node's phase and log, with or without a leader.

  polling      It has a log, and asks the other nodes what its disk may have lost.
  joining      It has no valid Raft ID, and waits for the leader to add it.
  learning     It receives the log, but does not vote yet.
  voting       It is a full member.
  overriding   It has accepted an override, and waits for the other nodes.
  unreachable  It did not answer, or has been blocked for four election timeouts.`,
		Example: "  gulmora quorum status --json",
		Args:    cobra.NoArgs,
		RunE: withQuorumClient(func(command *cobra.Command, client consensus.Client, _ []string) error {
			statuses := client.ListStatuses(command.Context())
			return cliutil.PrintResult(command, statuses, func(output io.Writer) error {
				var rows [][]string
				for _, status := range statuses {
					rows = append(rows, []string{
						string(status.Node.Name), string(status.Node.Site), string(status.Phase), string(status.Leader),
						fmt.Sprint(status.Term), fmt.Sprint(status.LastPosition.Index), status.Reason,
					})
				}
				if err := cliutil.PrintTable(output, []string{"NODE", "SITE", "PHASE", "LEADER", "TERM", "INDEX", "REASON"}, rows); err != nil {
					return err
				}
				if problem := overview.DiagnoseMembers(statuses); problem != nil {
					fmt.Fprintf(output, "\nIf this lasts over 10 s: %s\n%s\n", problem.GetMessage(), problem.GetAdvice())
				}
				return nil
			})
		}),
	}
}

func newQuorumBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "backup FILE",
		Short:   "Write the control state to a file",
		Example: "  gulmora quorum backup control.backup",
		Args:    cobra.ExactArgs(1),
		RunE: withQuorumClient(func(command *cobra.Command, client consensus.Client, arguments []string) error {
			backup, source, err := client.CreateBackup(command.Context())
			if err != nil {
				return err
			}
			if err := writeBackup(arguments[0], backup); err != nil {
				return err
			}
			return printQuorumResult(command, source, fmt.Sprintf("Wrote the state of %s to %s.", source, arguments[0]))
		}),
	}
}

// writeBackup replaces an earlier backup at path only if the new one continues its history.
func writeBackup(path string, backup []byte) error {
	info, err := os.Stat(path)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err == nil && !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file: write the backup to one, and copy that", path)
	case err == nil && info.Size() <= consensus.MaxSnapshotBytes: // A larger file is not a backup.
		existing, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := control.CheckBackupReplacement(existing, backup); err != nil {
			return fmt.Errorf("%s is not replaced, because it %w: keep it for `gulmora quorum restore`, or move it away", path, err)
		}
	}
	// A rename would replace a link, and leave its target as it was.
	if path, err = resolveLinks(path); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, backup, 0o600); err != nil {
		return err
	}
	return disk.SyncPath(disk.System{}, filepath.Dir(path))
}

// resolveLinks is filepath.EvalSymlinks for a path whose last target need not exist. The links must have no cycle.
func resolveLinks(path string) (string, error) {
	directory, name := filepath.Split(path)
	directory, err := filepath.EvalSymlinks(directory + ".")
	if err != nil {
		return "", err
	}
	path = filepath.Join(directory, name)
	switch target, err := os.Readlink(path); {
	case err != nil:
		return path, nil
	case filepath.IsAbs(target):
		return resolveLinks(target)
	default:
		return resolveLinks(directory + "/" + target)
	}
}

func newQuorumOverrideCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "override",
		Short:   "Recover a lost quorum from the newest log among the reachable control nodes",
		Long:    "Recover a lost quorum, or from control_state_lost, with the newest log among the reachable control nodes.\n\n" + overrideWarning,
		Example: "  gulmora quorum status\n  gulmora quorum override",
		Args:    cobra.NoArgs,
		RunE: withQuorumClient(func(command *cobra.Command, client consensus.Client, _ []string) error {
			return overrideQuorum(command, client, nil)
		}),
	}
}

func newQuorumRestoreCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "restore FILE",
		Short:   "Recover from a backup, when no reachable control node has a newer log",
		Long:    "Recover from a backup, when no reachable control node has a newer log.\n\n" + overrideWarning,
		Example: "  gulmora quorum restore control.backup",
		Args:    cobra.ExactArgs(1),
		RunE: withQuorumClient(func(command *cobra.Command, client consensus.Client, arguments []string) error {
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			backup, err := consensus.ReadBackup(file)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			return overrideQuorum(command, client, backup)
		}),
	}
}

func overrideQuorum(command *cobra.Command, client consensus.Client, backup []byte) error {
	cluster, err := cliutil.LoadCluster(command)
	if err != nil {
		return err
	}
	client.Routers = cluster.MembersWithRole(core.RoleRouter)
	leader, err := client.Override(command.Context(), backup)
	if err != nil {
		return err
	}
	return printQuorumResult(command, leader, fmt.Sprintf(
		"%s leads the recovered group. Leases resume at a new epoch after one lease TTL; see `gulmora status`.\n"+
			"Run `gulmora node remove` for each control node that will not return; the recovery may wait for that.", leader))
}

func printQuorumResult(command *cobra.Command, node core.NodeName, text string) error {
	return printMessage(command, map[string]core.NodeName{"node": node}, "%s", text)
}
