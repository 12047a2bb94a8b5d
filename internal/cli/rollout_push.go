package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/push"
)

// rolloutPush is the part of `rollout start` that --push selects.
type rolloutPush struct {
	command *cobra.Command
	// request is nil without --push.
	request *push.Request
}

// bindRolloutPush adds --push and the flags of `model push` to command, whose argument is the version.
func bindRolloutPush(command *cobra.Command) *rolloutPush {
	var flags pushFlags
	p, flagSet := &rolloutPush{command: command}, flags.newFlagSet()
	directory := command.Flags().String("push", "", "push this `directory`, file or s3:// URL as VERSION, and stage it meanwhile")
	command.Flags().AddFlagSet(flagSet)
	command.PreRunE = func(_ *cobra.Command, arguments []string) (err error) {
		switch {
		case *directory != "":
			request, err := flags.buildRequest(*directory, core.VersionName(arguments[0]))
			p.request = &request
			return err
		case command.Flags().Changed("push"):
			return cliutil.NewUsageError("--push is empty, expected a directory, a file or an s3:// URL")
		}
		flagSet.VisitAll(func(flag *pflag.Flag) {
			if flag.Changed {
				err = cliutil.NewUsageError("--%s needs --push", flag.Name)
			}
		})
		return err
	}
	return p
}

// startRollout returns once the push has ended. If the rollout has ended with it, the result is that rollout.
func (p *rolloutPush) startRollout(control *client.Client, options *controlv1.RolloutOptions) (*controlv1.Rollout, error) {
	reporter := startPushReporter(p.command, p.request)
	showStaging := func(rollout *controlv1.Rollout) {
		if staging, totalBytes := rollout.GetStaging(), rollout.GetUpload().GetSizeBytes(); staging != nil && totalBytes > 0 {
			reporter.display.UpdateBar("workers", int64(staging.GetStagedShare()*float64(totalBytes)), totalBytes, fmt.Sprint("the slowest site is ", staging.GetSlowestSite()))
		}
	}
	m, rollout, err := push.NewClient(control).PublishAndRollOut(p.command.Context(), *p.request, push.RolloutRequest{Control: control, Options: options, ReportRollout: showStaging})
	reporter.display.Close()
	if abort, isAborted := errors.AsType[push.AbortError](err); isAborted {
		return abort.Rollout, nil
	}
	if err == nil {
		p.command.PrintErrln(describePush(reporter.buildResult(p.request.Name, m)))
	}
	return rollout, err
}
