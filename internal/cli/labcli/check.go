package labcli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/hosts"
	"github.com/gulmora/gulmora/internal/lab/report"
)

const (
	summaryExtension    = ".summary"
	weightsDigestPrefix = "digest:"
)

type checkOptions struct {
	input              report.Input
	weights            map[string]string
	runPath            string
	planDirectory      string
	workerLogDirectory string
	summaryPath        string
	outputDirectory    string
}

func newCheckCommand() *cobra.Command {
	var options checkOptions
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check histories against the promises, and report their figures",
		Long: `Recompute every token from the original weights, and check labels, epoch order
and stream endings. Exits 1 on a broken promise or a missed expectation.
An argument that ends in .summary is a file written by --summary.
With --plan, each argument is a directory with results of 'lab hosts play'.`,
		Example: `  gulmora lab check history.jsonl --weights v1=weights/v1 --weights v2=weights/v2

  # On each generator's machine, and then on any one machine:
  gulmora lab check east.jsonl --weights v1=weights/v1 --summary east.summary
  gulmora lab check east.summary west.summary --clock-uncertainty 50ms`,
		Args: cobra.MinimumNArgs(1),
		RunE: options.runCheck,
	}
	flags := command.Flags()
	flags.StringToStringVar(&options.weights, "weights", nil, "`VERSION=DIR` with a version's original files, or VERSION=digest:HEX from 'lab digest'; repeatable")
	flags.BoolVar(&options.input.SkipTokenCheck, "skip-token-check", false, "do not recompute tokens, for an engine other than the fake one")
	flags.DurationVar(&options.input.Facts.ClockUncertainty, "clock-uncertainty", 0, "largest offset between two machines' clocks; order within a history is always exact")
	flags.StringVar(&options.runPath, "run", "", "YAML `file` with the run's rollouts, commits, faults and windows")
	flags.StringVar(&options.planDirectory, "plan", "", "`directory` from 'lab hosts plan', which replaces --weights, --run and --worker-logs")
	flags.StringVar(&options.workerLogDirectory, "worker-logs", "", "`directory` with NAME.log for each worker in the cluster file, to check residency and the run file's commits")
	flags.StringVar(&options.summaryPath, "summary", "", "write a small mergeable summary to this `file`, which ends in .summary")
	flags.StringVarP(&options.outputDirectory, "output", "o", "", "write report.txt, report.json and report.html to this `directory`")
	command.MarkFlagsMutuallyExclusive("weights", "skip-token-check")
	for _, name := range []string{"weights", "skip-token-check", "run", "worker-logs"} {
		command.MarkFlagsMutuallyExclusive("plan", name)
	}
	cliutil.AddClusterFlag(command)
	cliutil.AddJSONFlag(command)
	return command
}

func (o *checkOptions) runCheck(command *cobra.Command, paths []string) error {
	if err := o.loadInput(command, paths); err != nil {
		return err
	}
	result, err := report.Build(command.Context(), o.input)
	if err != nil {
		return err
	}
	if o.summaryPath != "" {
		if err := result.WriteSummary(o.summaryPath); err != nil {
			return err
		}
	}
	if o.outputDirectory != "" {
		if err := result.WriteFiles(o.outputDirectory); err != nil {
			return err
		}
	}
	if err := cliutil.PrintResult(command, result, result.WriteText); err != nil {
		return err
	}
	return result.Err()
}

func (o *checkOptions) loadInput(command *cobra.Command, paths []string) error {
	if o.planDirectory != "" {
		return o.loadHostResults(paths)
	}
	for _, path := range paths {
		if filepath.Ext(path) == summaryExtension {
			o.input.SummaryPaths = append(o.input.SummaryPaths, path)
		} else {
			o.input.HistoryPaths = append(o.input.HistoryPaths, path)
		}
	}
	if o.runPath != "" {
		if err := yamlfile.Load(o.runPath, &o.input); err != nil {
			return err
		}
	}
	if err := o.validateFlags(); err != nil {
		return err
	}
	if err := o.loadWorkerRecords(command); err != nil {
		return err
	}
	return o.loadWeights()
}

func (o *checkOptions) loadHostResults(directories []string) error {
	if err := o.validateFlags(); err != nil {
		return err
	}
	plan, err := hosts.LoadPlan(o.planDirectory)
	if err != nil {
		return err
	}
	clockUncertainty := o.input.Facts.ClockUncertainty
	o.input, err = plan.MergeResults(directories)
	o.input.Facts.ClockUncertainty = clockUncertainty
	return err
}

func (o *checkOptions) validateFlags() error {
	switch {
	case len(o.input.HistoryPaths) > 0 && len(o.weights) == 0 && !o.input.SkipTokenCheck:
		return cliutil.NewUsageError("pass --weights VERSION=DIR for each served version, or --skip-token-check")
	case o.summaryPath != "" && filepath.Ext(o.summaryPath) != summaryExtension:
		return cliutil.NewUsageError("--summary is %q, expected a name that ends in %s", o.summaryPath, summaryExtension)
	case o.input.Facts.ClockUncertainty < 0:
		return cliutil.NewUsageError("--clock-uncertainty is %v, expected 0 or more", o.input.Facts.ClockUncertainty)
	case len(o.input.Facts.Commits) > 0 && o.workerLogDirectory == "":
		return cliutil.NewUsageError("commits in the --run file require --worker-logs")
	}
	return nil
}

func (o *checkOptions) loadWeights() error {
	o.input.Weights = map[core.VersionName]core.Digest{}
	for version, value := range o.weights {
		getDigest := checker.ComputeWeightsDigest
		source, isDigest := strings.CutPrefix(value, weightsDigestPrefix)
		if isDigest {
			getDigest = core.ParseDigest
		}
		digest, err := getDigest(source)
		if err != nil {
			return fmt.Errorf("--weights %s: %w", version, err)
		}
		o.input.Weights[core.VersionName(version)] = digest
	}
	return nil
}

func (o *checkOptions) loadWorkerRecords(command *cobra.Command) error {
	if o.workerLogDirectory == "" {
		return nil
	}
	file, err := cliutil.LoadCluster(command)
	if err != nil {
		return err
	}
	facts := &o.input.Facts
	facts.Workers, facts.Routers = file.MembersWithRole(core.RoleWorker), file.MembersWithRole(core.RoleRouter)
	for _, worker := range facts.Workers {
		log, err := os.Open(filepath.Join(o.workerLogDirectory, string(worker.Name)+".log"))
		if err != nil {
			return fmt.Errorf("--worker-logs: %w", err)
		}
		records, err := checker.ReadWorkerRecords(log, worker.Name)
		if err := errors.Join(err, log.Close()); err != nil {
			return err
		}
		facts.WorkerRecords = append(facts.WorkerRecords, records...)
	}
	return nil
}

func newDigestCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "digest DIR",
		Short:   "Print a digest that replaces a version's files in 'lab check'",
		Example: `  gulmora lab check history.jsonl --weights "v1=$(gulmora lab digest weights/v1)"`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			digest, err := checker.ComputeWeightsDigest(arguments[0])
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), weightsDigestPrefix+digest.String())
			return err
		},
	}
}
