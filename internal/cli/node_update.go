package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/node/fingerprint"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/provision/rolling"
)

const (
	binaryVariable = "GULMORA_BINARY"
	// maxStepOutputLength is how much of a failed command's output its error quotes.
	maxStepOutputLength = 500
	stepWaitDelay       = 5 * time.Second
)

// workerUpdate has the flags of `node update`, and implements rolling.Fleet.
type workerUpdate struct {
	options                       rolling.Options
	site, binaryPath              string
	stageCommand, activateCommand string
	isSettingsOnly, isDryRun      bool
	keepsProcesses                bool

	control   *client.Client
	directory string
}

func newNodeUpdateCommand() *cobra.Command {
	u := &workerUpdate{options: rolling.Options{MaxUtilization: 0.95}}
	command := &cobra.Command{
		Use:   "update [WORKER...]",
		Short: "Give workers a new binary or new settings, as many at once as the load allows",
		Long: `Give workers a new binary or new settings, as many at once as the load allows.

It restarts each worker whose binary differs from --binary, or whose settings
differ from the fleet directory's, joined workers included. It starts with a small
batch, and stops at the first worker that fails. Repeat the command to resume.

A running worker adopts new engine commands and allowed arguments. --no-restart
installs such settings on all workers at once, and waits until they have them.

Each command gets the fleet directory and the worker's name as arguments, after
--no-restart for an activation with that flag. The default ones use SSH, and are
in a checkout or an unpacked archive of gulmora. SSH must not
prompt. Your own also get GULMORA_BINARY, GULMORA_ADDRESS, GULMORA_JOINED and
GULMORA_SETTINGS_ONLY in their environment. A change to listen, admin_listen,
data_dir or network needs --force.`,
		Example:           "  gulmora init fleet/provisioned.yaml --dir fleet\n  gulmora node update",
		ValidArgsFunction: completeNames((*controlv1.Status).GetNodes),
		PreRunE:           func(*cobra.Command, []string) error { return u.validateFlags() },
		RunE: withFleetDirectory(func(command *cobra.Command, directory string, names []string) error {
			u.directory = directory
			return withControlClient(u.run)(command, names)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&u.site, "site", "", "update only this site's workers")
	flags.StringVar(&u.binaryPath, "binary", os.Getenv(binaryVariable), "the binary `file` to install (default $"+binaryVariable+", or this program)")
	flags.BoolVar(&u.isSettingsOnly, "settings-only", false, "keep each worker's binary")
	flags.BoolVar(&u.keepsProcesses, "no-restart", false, "install only the settings, and restart no worker")
	flags.BoolVar(&u.options.IsForced, "force", false, "also restart workers that do not differ, as for a new driver")
	flags.BoolVar(&u.isDryRun, "dry-run", false, "list the workers that would restart")
	flags.Var((*units.Share)(&u.options.MaxUtilization), "max-utilization", "the share of the remaining slots that the load may occupy")
	flags.IntVar(&u.options.FirstBatchSize, "first-batch", 0, "workers to restart until one serves again (default about half of what the load allows)")
	flags.IntVar(&u.options.MaxFailureCount, "max-failures", 0, "failed workers that do not stop the update")
	flags.DurationVar(&u.options.Timeout, "timeout", 30*time.Minute, "limit for one worker's command or load, and for a wait for capacity")
	flags.BoolVar(&u.options.AcceptsOutage, acceptOutageFlag, false, "restart one worker at a time even if the load does not allow it")
	flags.StringVar(&u.stageCommand, "stage-command", "deploy/stage-node", "`program` that copies a worker's files without disturbing it")
	flags.StringVar(&u.activateCommand, "activate-command", "deploy/activate-node", "`program` that installs them and restarts the worker")
	command.MarkFlagsMutuallyExclusive("no-restart", "force")
	_ = command.RegisterFlagCompletionFunc("site", completeNames((*controlv1.Status).GetSites))
	return command
}

func (u *workerUpdate) validateFlags() error {
	if o := u.options; o.MaxUtilization <= 0 || o.Timeout <= 0 || o.FirstBatchSize < 0 || o.MaxFailureCount < 0 {
		return cliutil.NewUsageError("--max-utilization %v and --timeout %v must be positive, and --first-batch %d and --max-failures %d not negative",
			units.Share(o.MaxUtilization), o.Timeout, o.FirstBatchSize, o.MaxFailureCount)
	}
	return nil
}

func (u *workerUpdate) run(command *cobra.Command, control *client.Client, names []string) error {
	u.control, u.isSettingsOnly = control, u.isSettingsOnly || u.keepsProcesses
	fleet, err := rolling.NewEphemeralTracker(u, provision.GetRestartDirectory(u.directory))
	if err != nil {
		return err
	}
	status, err := fleet.GetStatus(command.Context())
	if err != nil {
		return err
	}
	if err := errors.Join(u.selectWorkers(status, names), u.loadGoal()); err != nil {
		return err
	}
	if u.isDryRun {
		return u.printPending(command, status)
	}
	for _, program := range []string{u.stageCommand, u.activateCommand} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("%w: run from a checkout or an unpacked archive of gulmora, or pass --stage-command and --activate-command", err)
		}
	}
	startedAt := time.Now()
	u.options.ReportEvent = func(event string) { command.PrintErrf("%7s  %s\n", time.Since(startedAt).Round(time.Second), event) }
	update := rolling.Run
	if u.keepsProcesses {
		update = rolling.Install
	}
	result, err := update(command.Context(), fleet, u.options)
	err = errors.Join(err, fleet.Forget(result))
	for _, name := range slices.Sorted(maps.Keys(result.Failed)) {
		err = errors.Join(err, fmt.Errorf("%s: %s", name, result.Failed[name]))
	}
	return errors.Join(err, printMessage(command, result, "Workers updated: %d, failed: %d, remaining: %d. Up to %d restarted at once, and it took %v.",
		len(result.Updated), len(result.Failed), len(result.Remaining), result.MaxConcurrentCount, time.Since(startedAt).Round(time.Second)))
}

func (u *workerUpdate) selectWorkers(status *controlv1.Status, names []string) error {
	isCandidate := func(node *controlv1.NodeStatus) bool {
		return core.Role(node.GetRole()) == core.RoleWorker && cmp.Or(u.site, node.GetSite()) == node.GetSite()
	}
	u.options.IsSelected = func(node *controlv1.NodeStatus) bool {
		return isCandidate(node) && (len(names) == 0 || slices.Contains(names, node.GetName()))
	}
	for _, name := range names {
		if !slices.ContainsFunc(status.GetNodes(), func(node *controlv1.NodeStatus) bool { return isCandidate(node) && node.GetName() == name }) {
			return fmt.Errorf("%q is not a worker of %s: deploy/update-node updates the other roles", name, cmp.Or(u.site, "the fleet"))
		}
	}
	if !slices.ContainsFunc(status.GetNodes(), isCandidate) {
		return fmt.Errorf("%s has no worker", cmp.Or(u.site, "the fleet"))
	}
	return nil
}

func (u *workerUpdate) loadGoal() (err error) {
	var binaryHash string
	if !u.isSettingsOnly {
		if u.binaryPath == "" {
			u.binaryPath, err = os.Executable()
		}
		if err == nil {
			binaryHash, err = fingerprint.HashBinary(u.binaryPath)
		}
		if err != nil {
			return fmt.Errorf("--binary: %w", err)
		}
	}
	expected, err := provision.LoadExpectedWorkers(u.directory)
	u.options.FindDifference = func(worker *controlv1.NodeStatus) string {
		var differences []string
		if binaryHash != "" && worker.GetProcess().GetBinaryHash() != binaryHash {
			differences = append(differences, "binary")
		}
		if hasOtherSettings(expected, worker) {
			differences = append(differences, "settings")
		}
		return strings.Join(differences, " and ")
	}
	return err
}

func (u *workerUpdate) printPending(command *cobra.Command, status *controlv1.Status) error {
	reasons, rows := map[string]string{}, [][]string{}
	for _, worker := range rolling.ListPending(status, u.options) {
		reason := controlapi.FormatEnum(worker.GetState())
		if worker.GetRunning() {
			reason = cmp.Or(u.options.FindDifference(worker), "--force")
		}
		reasons[worker.GetName()], rows = reason, append(rows, []string{worker.GetName(), worker.GetSite(), reason})
	}
	return cliutil.PrintResult(command, map[string]any{"pending": reasons}, func(output io.Writer) error {
		return cliutil.PrintTable(output, []string{"NAME", "SITE", "REASON"}, rows)
	})
}

// GetStatus implements rolling.Fleet.
func (u *workerUpdate) GetStatus(ctx context.Context) (*controlv1.Status, error) {
	return u.control.GetStatus(ctx, &controlv1.GetStatusRequest{IncludeNodes: true})
}

// RunStep implements rolling.Fleet.
func (u *workerUpdate) RunStep(ctx context.Context, step rolling.Step, worker *controlv1.NodeStatus) error {
	program, arguments := u.activateCommand, []string{u.directory, worker.GetName()}
	switch step {
	case rolling.StepStage:
		program = u.stageCommand
	case rolling.StepInstall:
		arguments = slices.Insert(arguments, 0, "--no-restart")
	default:
	}
	process := exec.CommandContext(ctx, program, arguments...)
	process.Env = append(os.Environ(), binaryVariable+"="+u.binaryPath, "GULMORA_ADDRESS="+worker.GetAddress(),
		fmt.Sprint("GULMORA_JOINED=", worker.GetJoined()), fmt.Sprint("GULMORA_SETTINGS_ONLY=", u.isSettingsOnly))
	// In its own session, the command gets no interrupt from the terminal, and SSH fails instead of prompting.
	process.SysProcAttr, process.WaitDelay = &syscall.SysProcAttr{Setsid: true}, stepWaitDelay
	process.Cancel = func() error { return syscall.Kill(-process.Process.Pid, syscall.SIGTERM) }
	output, err := process.CombinedOutput()
	// A command may leave a process running that holds its output open.
	if err == nil || errors.Is(err, exec.ErrWaitDelay) {
		return nil
	}
	return fmt.Errorf("%s: %w: %q", program, cmp.Or(ctx.Err(), err), strings.TrimSpace(string(output[max(len(output)-maxStepOutputLength, 0):])))
}
