package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/node/launch"
	"github.com/gulmora/gulmora/internal/worker"
)

func newEngineCommand() *cobra.Command {
	return cliutil.NewGroup("engine", "Test a worker's engine on this machine", newEngineCheckCommand())
}

type engineCheckReport struct {
	HasPassed bool               `json:"passed"`
	Steps     []worker.CheckStep `json:"steps"`
	// Warnings are those that a worker would log.
	Warnings []string `json:"warnings"`
}

func newEngineCheckCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "check DIR --config FILE",
		Short: "Check and time an engine's start, swap, sleep, resumption and usage counts",
		Long: `Check and time an engine's start, swap, sleep, resumption and usage counts, on the
model in DIR and without a fleet. It starts the engine up to three times, so stop
this machine's worker first. It needs room for a copy of DIR in the worker's
data_dir or, if that does not exist, in TMPDIR.

A step is omitted if one that it needs has not passed. These must hold:

  stage         The files have no certain defect.
  start         The engine passes its probes and the release's checks.
  *_usage       Streamed, unstreamed and canceled requests count their tokens exactly.
  *_resumption  An interrupted greedy stream continues with the same text and counts.
  swap          A swap of the model onto itself keeps the fingerprint.
  sleep, wake   A sleep frees the device for a second engine, and a wake keeps the
                fingerprint.
  reference_*, swap_from_random_weights
                Both equal the fresh start. This finds what a swap leaves stale.

The exit status is 1 if a step fails. A feature that the engine lacks is no failure.`,
		Example: "  gulmora engine check /models/v1 --config /etc/gulmora/worker/config.yaml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runEngineCheck(command, arguments[0], configPath)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "a worker's configuration `file`, of which only the worker section is required")
	_ = command.MarkFlagRequired("config")
	cliutil.AddJSONFlag(command)
	return command
}

// workerConfig is a node's configuration file, which needs no identity, because the check may precede `gulmora init`.
type workerConfig launch.Config

// Validate is called by yamlfile.Load.
func (c workerConfig) Validate() error {
	if err := c.Worker.Validate(); err != nil {
		return fmt.Errorf("worker: %w", err)
	}
	return nil
}

func runEngineCheck(command *cobra.Command, modelDirectory, configPath string) error {
	config := workerConfig(launch.DefaultConfig())
	if err := yamlfile.Load(configPath, &config); err != nil {
		return err
	}
	if err := core.ResolvePaths(configPath, &config.Node.DataDir); err != nil {
		return err
	}
	warnings, report := &warningRecorder{}, engineCheckReport{Warnings: []string{}}
	check := worker.EngineCheck{Config: config.Worker, ModelDirectory: modelDirectory, Logger: slog.New(warnings)}
	if _, err := os.Stat(config.Node.DataDir); err == nil {
		check.ParentDirectory = config.Node.DataDir
	}
	var failedNames []string
	check.ReportStep = func(step worker.CheckStep) {
		if report.Steps = append(report.Steps, step); step.Outcome == worker.CheckFailed {
			failedNames = append(failedNames, step.Name)
		}
		if !cliutil.IsJSON(command) {
			fmt.Fprintln(command.OutOrStdout(), strings.TrimSpace(fmt.Sprintf("%-24s  %-11s  %6.1f s  %s", step.Name, step.Outcome, step.Seconds, step.Detail)))
		}
	}
	if err := worker.CheckEngine(command.Context(), check); err != nil {
		return err
	}
	report.HasPassed, report.Warnings = len(failedNames) == 0, append(report.Warnings, warnings.lines...)
	err := cliutil.PrintResult(command, report, func(output io.Writer) error {
		for _, warning := range report.Warnings {
			fmt.Fprintln(output, "Warning:", warning)
		}
		return nil
	})
	if !report.HasPassed {
		return fmt.Errorf("the engine has failed %s", strings.Join(failedNames, ", "))
	}
	return err
}

// warningRecorder is a slog.Handler that keeps each distinct warning. It drops the attributes of loggers, which only identify a process.
type warningRecorder struct {
	mutex sync.Mutex
	lines []string
}

func (*warningRecorder) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn
}
func (r *warningRecorder) WithAttrs([]slog.Attr) slog.Handler { return r }
func (r *warningRecorder) WithGroup(string) slog.Handler      { return r }

func (r *warningRecorder) Handle(_ context.Context, record slog.Record) error {
	parts := []string{record.Message}
	for attribute := range record.Attrs {
		parts = append(parts, attribute.String())
	}
	line := strings.Join(parts, "; ")
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Contains(r.lines, line) {
		r.lines = append(r.lines, line)
	}
	return nil
}
