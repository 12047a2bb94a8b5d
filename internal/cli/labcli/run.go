package labcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/lab/runner"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

// caseStartInterval keeps parallel cases out of phase, so that they do not all
// stage, which is when they load the host most, at the same time.
const caseStartInterval = 3 * time.Second

type runOptions struct {
	runner        runner.Options
	casePattern   string
	parallelCount int
	onlyList      bool
}

// caseResult is one element of the JSON output for several cases.
type caseResult struct {
	Name      string         `json:"name"`
	HasPassed bool           `json:"passed"`
	Error     string         `json:"error,omitempty"`
	Report    *report.Report `json:"report,omitempty"`
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "run SCENARIO.yaml...",
		Short: "Run scenarios on local clusters and check their histories",
		Long: `Run each scenario on its own local cluster: topology, traffic and timeline.
The history, the report, the logs and the metrics go to the output directory.
The exit status is 1 if a promise is broken or an expectation is missed.`,
		Example: `  gulmora lab run scenarios/main-job.yaml
  gulmora lab run scenarios/faults/*.yaml --list
  gulmora lab run scenarios/faults/*.yaml --case 'leader.*/commit' --parallel 4`,
		Args: cobra.MinimumNArgs(1),
		RunE: options.runScenarios,
	}
	flags := command.Flags()
	flags.StringVar(&options.runner.OutputDirectory, "output", "", "output `directory` (default lab-results/TIME)")
	flags.StringVar(&options.casePattern, "case", "", "run only the cases whose name matches this `regexp`")
	flags.IntVar(&options.parallelCount, "parallel", 1, "number of cases to run at once")
	flags.BoolVar(&options.onlyList, "list", false, "validate the files and list their cases without running them")
	flags.BoolVar(&options.runner.KeepData, "keep-data", false, "keep the weights and the nodes' disks")
	cliutil.AddJSONFlag(command)
	return command
}

func (o *runOptions) runScenarios(command *cobra.Command, paths []string) error {
	if o.parallelCount < 1 {
		return cliutil.NewUsageError("--parallel is %d, must be at least 1", o.parallelCount)
	}
	cases, names, err := o.loadCases(paths)
	if err != nil {
		return err
	}
	if o.onlyList {
		return cliutil.PrintResult(command, names, func(output io.Writer) error {
			_, err := fmt.Fprintln(output, strings.Join(names, "\n"))
			return err
		})
	}
	if o.runner.Executable, err = os.Executable(); err != nil {
		return err
	}
	o.runner.OutputDirectory = cmp.Or(o.runner.OutputDirectory, filepath.Join("lab-results", time.Now().Format("20060102-150405.000")))
	command.PrintErrln("Writing results to", o.runner.OutputDirectory)
	if len(cases) == 1 {
		return runAndPrintReport(command, cases[0], o.runner)
	}
	return o.runSuite(command, cases)
}

func (o *runOptions) loadCases(paths []string) (cases []scenario.Scenario, names []string, err error) {
	pattern, err := regexp.Compile(o.casePattern)
	if err != nil {
		return nil, nil, cliutil.NewUsageError("--case: %w", err)
	}
	for _, path := range paths {
		loaded, err := scenario.Load(path)
		if err != nil {
			return nil, nil, err
		}
		for _, candidate := range loaded {
			if slices.Contains(names, candidate.Name) {
				return nil, nil, fmt.Errorf("%s: an earlier file also has a scenario named %q", path, candidate.Name)
			}
			if pattern.MatchString(candidate.Name) {
				cases, names = append(cases, candidate), append(names, candidate.Name)
			}
		}
	}
	if len(cases) == 0 {
		return nil, nil, cliutil.NewUsageError("--case %q matches no case; --list shows their names", o.casePattern)
	}
	return cases, names, nil
}

func runAndPrintReport(command *cobra.Command, plan scenario.Scenario, options runner.Options) error {
	options.Progress = command.ErrOrStderr()
	result, err := runner.Run(command.Context(), plan, options)
	if err != nil {
		return err
	}
	command.PrintErrln()
	return errors.Join(cliutil.PrintResult(command, result, result.WriteText), result.Err())
}

// runSuite runs every case, also after a failure, and prints one verdict for each.
func (o *runOptions) runSuite(command *cobra.Command, cases []scenario.Scenario) error {
	var (
		group       errgroup.Group
		mutex       sync.Mutex
		failedNames []string
	)
	group.SetLimit(o.parallelCount)
	results := make([]caseResult, len(cases))
	for index, plan := range cases {
		if index > 0 {
			_ = backoff.Sleep(command.Context(), caseStartInterval)
		}
		group.Go(func() error {
			start := time.Now()
			results[index] = o.runCase(command.Context(), plan)
			mutex.Lock()
			defer mutex.Unlock()
			switch elapsed := time.Since(start).Round(time.Second); {
			case results[index].HasPassed:
				command.PrintErrf("ok    %s (%s)\n", plan.Name, elapsed)
			case command.Context().Err() == nil:
				command.PrintErrf("FAIL  %s (%s)%s\n", plan.Name, elapsed, strings.ReplaceAll("\n"+results[index].Error, "\n", "\n      "))
				failedNames = append(failedNames, plan.Name)
			}
			return context.Cause(command.Context())
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	err := cliutil.PrintResult(command, results, func(output io.Writer) error {
		_, err := fmt.Fprintf(output, "%d of %d cases passed\n", len(cases)-len(failedNames), len(cases))
		return err
	})
	if len(failedNames) > 0 {
		return fmt.Errorf("failed cases: %s", strings.Join(failedNames, ", "))
	}
	return err
}

func (o *runOptions) runCase(ctx context.Context, plan scenario.Scenario) caseResult {
	options := o.runner
	options.OutputDirectory, options.Progress = filepath.Join(options.OutputDirectory, plan.Name), io.Discard
	result, err := runner.Run(ctx, plan, options)
	if err == nil {
		err = result.Err()
	}
	if err != nil {
		return caseResult{Name: plan.Name, Error: err.Error(), Report: result}
	}
	return caseResult{Name: plan.Name, HasPassed: true, Report: result}
}
