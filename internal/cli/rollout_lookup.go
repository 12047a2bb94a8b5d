package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
)

const (
	periodTimeLayout = "2006-01-02 15:04:05.000 MST"
	// maxResponseWait is the default first_token_timeout. Until its response begins, a request can be admitted again at a later epoch.
	maxResponseWait = 10 * time.Minute
)

// lookupPeriod is a period that may apply to a request.
type lookupPeriod struct {
	controlapi.AdmissionPeriod
	// OnlyIfWaiting means that the period began after the request, which then applies only if its response had not begun.
	OnlyIfWaiting bool `json:"only_if_waiting"`
}

// lookupResult is the output of `rollout lookup`.
type lookupResult struct {
	Periods []lookupPeriod `json:"periods"`
	// Pseudonyms has the client's name in the usage records, by API key.
	Pseudonyms map[string]string `json:"pseudonyms"`
}

func newRolloutLookupCommand() *cobra.Command {
	var clientID, timeText string
	command := &cobra.Command{
		Use:   "lookup",
		Short: "Show which version a client got at a given time",
		Long: `Show which version a client got at a given time.

The answer applies to requests that started then, and comes from the times of
the waves. Within a wave, which lasts at most lease_ttl, it names both versions.
It also lists the periods of the next 10 minutes, because a request that still
waits for its response when its client moves can get the new version.
The command also prints the client's pseudonym in the routers' usage records.`,
		Example: "  gulmora rollout lookup --client-id alice --at 14:02\n  gulmora rollout lookup --client-id alice --at 2027-01-08T14:02:30Z",
		Args:    cobra.NoArgs,
		RunE: withControlClient(func(command *cobra.Command, control *client.Client, _ []string) error {
			rollouts, err := control.GetHistory(command.Context())
			if err != nil {
				return err
			}
			var clientHash uint64
			result := lookupResult{Pseudonyms: map[string]string{}}
			if clientID = strings.TrimSpace(clientID); clientID != "" {
				clientHash = core.HashClientID(clientID)
				keys, err := listKeys(command, control)
				if err != nil {
					command.PrintErrf("The pseudonyms are unknown: %v\n", err)
				}
				for _, key := range keys {
					result.Pseudonyms[key.Name] = key.ComputePseudonym(clientHash).String()
				}
			}
			var first, last time.Time
			if timeText != "" {
				if first, last, err = parseLookupTime(timeText, time.Now()); err != nil {
					return err
				}
			}
			result.Periods = selectLookupPeriods(controlapi.ListAdmissionPeriods(rollouts, core.SelectCohort(clientHash)), first, last)
			if len(result.Periods) == 0 {
				return fmt.Errorf("the rollout history has no epoch for %s", cmp.Or(timeText, "any time"))
			}
			return cliutil.PrintResult(command, result, result.printText)
		}),
	}
	command.Flags().StringVar(&clientID, "client-id", "", "the end user's `ID` (default requests without one)")
	command.Flags().StringVar(&timeText, "at", "", "a local `time` such as 14:02 or \"2027-01-08 14:02:30\", or one in RFC 3339 (default the whole history)")
	return command
}

// selectLookupPeriods returns the periods of the requests that started from first to last, or all periods if last is zero.
func selectLookupPeriods(periods []controlapi.AdmissionPeriod, first, last time.Time) (selected []lookupPeriod) {
	if !last.IsZero() {
		if len(controlapi.SelectPeriods(periods, first, last)) == 0 {
			return nil
		}
		periods = controlapi.SelectPeriods(periods, first, last.Add(maxResponseWait))
	}
	for _, period := range periods {
		selected = append(selected, lookupPeriod{period, !last.IsZero() && period.From.After(last)})
	}
	return selected
}

// parseLookupTime returns the minute or second that text names. A time without a date is the latest such time up to now.
func parseLookupTime(text string, now time.Time) (first, last time.Time, _ error) {
	for _, format := range []struct {
		layout    string
		precision time.Duration
	}{{"15:04", time.Minute}, {"15:04:05", time.Second}, {"15:04Z07:00", time.Minute}, {"15:04:05Z07:00", time.Second}} {
		for _, dateLayout := range []string{"", "2006-01-02 ", "2006-01-02T"} {
			parsed, err := time.ParseInLocation(dateLayout+format.layout, text, now.Location())
			if err != nil {
				continue
			}
			if dateLayout == "" {
				parsed = findLatestTimeOfDay(parsed, now)
			}
			if parsed.After(now) {
				return first, last, cliutil.NewUsageError("--at is %s, expected a time up to %s", parsed.Format(time.RFC3339), now.Format(time.RFC3339))
			}
			if parsed.Nanosecond() > 0 {
				return parsed, parsed, nil
			}
			return parsed, parsed.Add(format.precision - 1), nil
		}
	}
	return first, last, cliutil.NewUsageError("--at is %q, expected a time such as 14:02, \"2027-01-08 14:02:30\" or 2027-01-08T14:02:30Z", text)
}

func findLatestTimeOfDay(timeOfDay, now time.Time) time.Time {
	year, month, day := now.In(timeOfDay.Location()).Date()
	today := time.Date(year, month, day, timeOfDay.Hour(), timeOfDay.Minute(), timeOfDay.Second(), timeOfDay.Nanosecond(), timeOfDay.Location())
	if today.After(now) {
		return today.AddDate(0, 0, -1)
	}
	return today
}

func (r lookupResult) printText(output io.Writer) error {
	var rows [][]string
	for _, period := range r.Periods {
		var versions []string
		for _, candidate := range period.Candidates {
			versions = append(versions, fmt.Sprintf("%s (epoch %d)", candidate.Version, candidate.Epoch))
		}
		row := []string{period.From.Local().Format(periodTimeLayout), "now", strings.Join(versions, " or ")}
		if !period.Until.IsZero() {
			row[1] = period.Until.Local().Format(periodTimeLayout)
		}
		if period.OnlyIfWaiting {
			row[2] += ", only if the response had not begun by then"
		}
		if period.EndsInRecovery {
			row[2] += ", unless the recovery that ends this period lost a rollout"
		}
		rows = append(rows, row)
	}
	if err := cliutil.PrintTable(output, []string{"FROM", "UNTIL", "VERSION"}, rows); err != nil || len(r.Pseudonyms) == 0 {
		return err
	}
	rows = nil
	for _, keyName := range slices.Sorted(maps.Keys(r.Pseudonyms)) {
		rows = append(rows, []string{keyName, r.Pseudonyms[keyName]})
	}
	fmt.Fprintln(output)
	return cliutil.PrintTable(output, []string{"KEY", "CLIENT IN USAGE RECORDS"}, rows)
}
