// Package cliutil holds the flags and output conventions that commands share.
package cliutil

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

const clusterVariable = "GULMORA_CLUSTER"

// UsageError is an error in the command line. It gives exit status 2.
type UsageError struct{ error }

// NewUsageError formats a UsageError. Errors from cobra's own checks of flags
// and arguments are usage errors already.
func NewUsageError(format string, arguments ...any) error {
	return UsageError{fmt.Errorf(format, arguments...)}
}

// AddClusterFlag adds --cluster to command and its subcommands.
func AddClusterFlag(command *cobra.Command) {
	command.PersistentFlags().String("cluster", "", "path of the cluster.json `file` (default $"+clusterVariable+")")
	_ = command.MarkPersistentFlagFilename("cluster", "json")
}

// GetClusterPath returns the path in --cluster or GULMORA_CLUSTER.
func GetClusterPath(command *cobra.Command) (string, error) {
	flagValue, err := command.Flags().GetString("cluster")
	if err != nil {
		return "", err
	}
	path := cmp.Or(flagValue, os.Getenv(clusterVariable))
	if path == "" {
		return "", NewUsageError("no cluster is selected: pass --cluster FILE or set %s", clusterVariable)
	}
	return path, nil
}

// LoadCluster reads the file at GetClusterPath.
func LoadCluster(command *cobra.Command) (*clusterfile.File, error) {
	path, err := GetClusterPath(command)
	if err != nil {
		return nil, err
	}
	return clusterfile.Load(path)
}

// AddJSONFlag adds --json to command and its subcommands.
func AddJSONFlag(command *cobra.Command) {
	command.PersistentFlags().Bool("json", false, "print the result as JSON")
}

// IsJSON reports whether --json is set.
func IsJSON(command *cobra.Command) bool {
	isSet, _ := command.Flags().GetBool("json")
	return isSet
}

// PrintResult prints result as JSON if --json is set, and otherwise calls printText.
func PrintResult(command *cobra.Command, result any, printText func(io.Writer) error) error {
	if !IsJSON(command) {
		return printText(command.OutOrStdout())
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(result)
}

// PrintTable prints header and rows in aligned columns.
func PrintTable(output io.Writer, header []string, rows [][]string) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(header, "\t"))
	for _, row := range rows {
		cells := slices.Clone(row)
		for index, cell := range cells {
			if !core.IsPrintable(cell) {
				cells[index] = strconv.Quote(cell)
			}
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

// NewGroup returns a command that only holds subcommands. A missing or unknown
// subcommand is a usage error.
func NewGroup(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:                        use,
		Short:                      short,
		Args:                       cobra.ArbitraryArgs,
		SuggestionsMinimumDistance: 2,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				command.PrintErrln(command.UsageString())
				return NewUsageError("%q needs a command", command.CommandPath())
			}
			if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
				return NewUsageError("unknown command %q; did you mean %q?", arguments[0], suggestions[0])
			}
			return NewUsageError("unknown command %q", arguments[0])
		},
	}
	group.AddCommand(subcommands...)
	return group
}
