package cli

import (
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi/client"
)

// auditRecord is one entry of `audit --json`.
type auditRecord struct {
	Time      time.Time `json:"time"`
	Actor     string    `json:"actor"`
	Operation string    `json:"operation"`
	Arguments string    `json:"arguments"`
	LogIndex  uint64    `json:"log_index"`
}

func newAuditCommand() *cobra.Command {
	var actor string
	var maxAge time.Duration
	command := &cobra.Command{
		Use:     "audit",
		Short:   "List the changes to the fleet: when, who and what",
		Example: "  gulmora audit --since 24h --actor alice",
		Args:    cobra.NoArgs,
		RunE: withControlClient(func(command *cobra.Command, control *client.Client, _ []string) error {
			changes, err := control.GetChanges(command.Context())
			if err != nil {
				return err
			}
			records, rows := []auditRecord{}, [][]string{}
			for _, change := range changes {
				action := change.GetAction()
				record := auditRecord{action.GetTime().AsTime(), action.GetActor(), change.GetOperation(), change.GetArguments(), change.GetLogIndex()}
				if (actor == "" || record.Actor == actor) && (maxAge == 0 || time.Since(record.Time) <= maxAge) {
					records = append(records, record)
					rows = append(rows, []string{record.Time.Format(time.RFC3339), record.Actor, record.Operation, record.Arguments})
				}
			}
			return cliutil.PrintResult(command, map[string]any{"changes": records}, func(output io.Writer) error {
				return cliutil.PrintTable(output, []string{"TIME", "ACTOR", "OPERATION", "ARGUMENTS"}, rows)
			})
		}),
	}
	command.Flags().StringVar(&actor, "actor", "", "list only the changes by this credential, token or node")
	command.Flags().DurationVar(&maxAge, "since", 0, "list only the changes of this last period (default all)")
	return command
}
