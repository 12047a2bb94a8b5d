package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
)

func TestExitStatusSeparatesUsageErrorsFromFailures(t *testing.T) {
	t.Setenv("GULMORA_CLUSTER", "")
	for commandLine, expected := range map[string]struct {
		status int
		output string
	}{
		"version --json":                        {exitSuccess, `"platform"`},
		"rollout --help":                        {exitSuccess, "promote"},
		"completion bash":                       {exitSuccess, "__start_gulmora"},
		"rollout":                               {exitUsage, "needs a command"},
		"rollout starx v2":                      {exitUsage, `did you mean "start"`},
		"rollout start":                         {exitUsage, "accepts 1 arg"},
		"rollout start v2 --bandwidth-limit 10": {exitUsage, "invalid bandwidth"},
		"join --dir absent --address :7400":     {exitUsage, "other nodes can dial"},
		"key create web --burst 5":              {exitUsage, "without --rate"},
		"worker":                                {exitUsage, `"config" not set`},
		"status":                                {exitUsage, "GULMORA_CLUSTER"},
		"status --cluster absent.json":          {exitFailure, "absent.json"},
		"worker --config absent.yaml":           {exitFailure, "absent.yaml"},
	} {
		var output bytes.Buffer
		assert.Equal(t, expected.status, Execute(t.Context(), strings.Fields(commandLine), &output, &output), commandLine)
		assert.Contains(t, output.String(), expected.output, commandLine)
	}
}

func TestEveryCommandHasAnExampleAndNoZeroDefault(t *testing.T) {
	for pending := []*cobra.Command{newRootCommand()}; len(pending) > 0; pending = append(pending[1:], pending[0].Commands()...) {
		if command := pending[0]; !command.HasSubCommands() && !command.Hidden {
			assert.Contains(t, command.Example, command.CommandPath())
			assert.NotRegexp(t, `\(default 0[ %]`, command.Flags().FlagUsages())
		}
	}
}
