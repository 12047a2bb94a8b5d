package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/health"
	"github.com/gulmora/gulmora/internal/health/overview"
)

const (
	unknownFigure = "unknown"
	// absentFigure stands for a figure that does not apply, such as the latency of no request.
	absentFigure = "-"
)

func newStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show health problems, the epoch, the latest rollout and every site",
		Long: `Show health problems, the epoch, the latest rollout and every site.

Rates and latencies cover about the last 10 s. The exit status is 0 whenever the
leader answers, and 1 after the diagnosis of a missing leader. That asks the routers
which sites serve, and when their extended leases end.

  WORKERS   Reachable and registered workers
  STAGED    The share of the newest version's bytes that the site's workers have
  VERIFIED  The share of the registered slots that counts toward the 70% gate
  SERVING   The share that is undrained, and has a responsive engine for clients
  STREAMS   Open streams without low priority, and registered slots
  LOAD      The share that those streams occupy, in streams or in tokens
  ROUTERS   Routers that report, of those that should

A request counts at the site where it entered, and a canceled one is no error.
Latencies are those of streamed requests.`,
		Example: "  gulmora status\n  gulmora status --json",
		Args:    cobra.NoArgs,
		RunE: withOverviewReader(func(command *cobra.Command, reader *overview.Reader) error {
			status, err := reader.GetSummary(command.Context())
			if diagnosis, isDiagnosed := errors.AsType[overview.NoLeaderError](err); isDiagnosed {
				return errors.Join(err, printMissingLeader(command, diagnosis))
			}
			if err != nil {
				return err
			}
			return cliutil.PrintResult(command, controlapi.ToJSONValue(status), func(output io.Writer) error { return printStatus(output, status) })
		}),
	}
}

func printMissingLeader(command *cobra.Command, missing overview.NoLeaderError) error {
	diagnosis := &controlv1.Health{Problems: []*controlv1.Problem{missing.Problem}}
	fields := controlapi.ToJSONValue(&controlv1.Status{}).(map[string]any)
	for name := range fields {
		fields[name] = nil
	}
	fields["health"], fields["outage"] = controlapi.ToJSONValue(diagnosis), nil
	if missing.Outage != nil {
		fields["outage"] = controlapi.ToJSONValue(missing.Outage)
	}
	return cliutil.PrintResult(command, fields, func(output io.Writer) error {
		printHealth(output, diagnosis)
		if missing.Outage == nil {
			return nil
		}
		var rows [][]string
		for _, site := range missing.Outage.Sites {
			rows = append(rows, []string{site.Name, fmt.Sprintf("%d/%d", site.AnsweringRouterCount, site.RouterCount), fmt.Sprint(site.LeaseCount)})
		}
		fmt.Fprintln(output)
		return cliutil.PrintTable(output, []string{"SITE", "ROUTERS", "LEASES"}, rows)
	})
}

func printHealth(output io.Writer, diagnosis *controlv1.Health) {
	if len(diagnosis.GetProblems()) == 0 {
		fmt.Fprintln(output, "No health problems.")
	}
	for _, problem := range diagnosis.GetProblems() {
		fmt.Fprintf(output, "%-9s %s: %s\n%-9s %s\n", strings.ToUpper(controlapi.FormatEnum(problem.Severity)), problem.Code, problem.Message, "", problem.Advice)
	}
}

func printStatus(output io.Writer, status *controlv1.Status) error {
	printHealth(output, status.Health)
	fmt.Fprintf(output, "\nEpoch:    %d\n", status.Epoch)
	if len(status.VersionShares) > 1 || len(status.VersionShares) == 1 && status.VersionShares[0].Epoch != status.Epoch {
		for _, share := range status.VersionShares {
			fmt.Fprintf(output, "Version:  %s (epoch %d) for %s\n", share.Version, share.Epoch, describeShare(share))
		}
	} else {
		fmt.Fprintf(output, "Version:  %s\nPrevious: %s\n", cmp.Or(status.Version, "none"), cmp.Or(status.PreviousVersion, "none"))
	}
	fmt.Fprintf(output, "Leader:   %s\n", status.Leader)
	if len(status.Witnesses.GetWitnesses()) > 0 {
		fmt.Fprintf(output, "Leases:   %s\n", describeWitnesses(status.Witnesses))
	}
	if started := status.Rollout.GetStarted(); started != nil {
		fmt.Fprintf(output, "Rollout:  started %s by %s\n", humanize.Time(started.Time.AsTime()), started.Actor)
	}
	if err := printRolloutAndSites(output, status); err != nil {
		return err
	}
	var rows [][]string
	for _, site := range status.Sites {
		if site.Traffic.GetRouterCount() > 0 {
			rows = append(rows, formatTrafficRow(site.Name, site.Traffic))
		}
	}
	fmt.Fprintln(output)
	err := cliutil.PrintTable(output, []string{"CLIENTS OF", "ROUTERS", "REQUESTS/S", "ERRORS/S", "4XX/S", "FIRST TOKEN P50/P95", "INTER-TOKEN P50/P95"},
		append(rows, formatTrafficRow("all sites", status.Traffic)))
	return cmp.Or(err, printRefusals(output, status.Sites))
}

func describeWitnesses(status *controlv1.WitnessStatus) string {
	description := fmt.Sprintf("%d of %d witnesses respond, and extend leases for up to %v without the control group",
		len(status.Witnesses)-len(status.UnresponsiveWitnesses), len(status.Witnesses), status.ExtensionLimit.AsDuration())
	if len(status.SuspendedSites) > 0 {
		description += ", except in " + strings.Join(status.SuspendedSites, ", ")
	}
	return description
}

func printRefusals(output io.Writer, sites []*controlv1.SiteStatus) error {
	var rows [][]string
	for _, site := range sites {
		for _, refusal := range site.GetTraffic().GetRefusals() {
			rows = append(rows, []string{site.Name, cmp.Or(refusal.Key, "(new connections)"), refusal.Code, fmt.Sprintf("%.1f", refusal.Rate)})
		}
	}
	if len(rows) == 0 {
		return nil
	}
	fmt.Fprintln(output)
	return cliutil.PrintTable(output, []string{"REFUSED AT", "KEY", "REASON", "REQUESTS/S"}, rows)
}

func printRolloutAndSites(output io.Writer, status *controlv1.Status) error {
	for _, line := range []string{
		describeRolledBack(status), describeRollout(status.Rollout), describeProgress(status.Rollout), describeEvidence(status.Rollout),
		describeQueued(status), status.Swaps.GetDescription(), describeEstimates(status.Estimates),
	} {
		if line != "" {
			fmt.Fprintln(output, line)
		}
	}
	fmt.Fprintln(output)
	var rows [][]string
	for _, site := range status.Sites {
		rows = append(rows, formatSiteRow(site))
	}
	header := []string{"SITE", "STATE", "EPOCH", "LEASES", "WORKERS", "STAGED", "VERIFIED", "SERVING", "STREAMS", "LOAD"}
	if slices.ContainsFunc(status.Sites, func(site *controlv1.SiteStatus) bool { return formatRegion(site) != "" }) {
		header = append(header, "REGION")
		for index, site := range status.Sites {
			rows[index] = append(rows[index], cmp.Or(formatRegion(site), "none"))
		}
	}
	return cliutil.PrintTable(output, header, rows)
}

func formatRegion(site *controlv1.SiteStatus) string {
	if len(site.ConflictingRegions) > 0 {
		return "none (its routers have " + strings.Join(site.ConflictingRegions, " and ") + ")"
	}
	return site.Region
}

func formatSiteRow(site *controlv1.SiteStatus) []string {
	formatCounts := func(part, total int64) string { return fmt.Sprintf("%d/%d", part, total) }
	formatIfKnown := func(part *int64, total int64, format func(part, total int64) string) string {
		if part == nil {
			return unknownFigure
		}
		return format(*part, total)
	}
	epoch := absentFigure
	if site.Live {
		epoch = fmt.Sprint(site.Epoch)
	}
	return []string{
		site.Name, describeSiteState(site), epoch, fmt.Sprint(site.LeaseCount),
		formatIfKnown(site.RunningWorkerCount, site.WorkerCount, formatCounts),
		formatIfKnown(site.StagedBytes, site.TotalBytes, formatShare),
		formatIfKnown(site.VerifiedSlots, site.RegisteredSlots, formatShare),
		formatIfKnown(site.ServingSlots, site.RegisteredSlots, formatShare),
		formatIfKnown(site.ActiveStreams, site.RegisteredSlots, formatCounts),
		formatIfKnown(cmp.Or(site.OccupiedSlots, site.ActiveStreams), site.RegisteredSlots, formatShare),
	}
}

func formatTrafficRow(name string, traffic *controlv1.Traffic) []string {
	isComplete := traffic.GetReportingRouterCount() > 0 && traffic.GetReportingRouterCount() == traffic.GetRouterCount()
	formatRate := func(rate float64) string {
		switch {
		case isComplete:
			return fmt.Sprintf("%.1f", rate)
		case rate > 0:
			return fmt.Sprintf(">=%.1f", rate)
		default:
			return unknownFigure
		}
	}
	formatLatency := func(latency *controlv1.Latency) string {
		switch {
		case latency != nil:
			return health.FormatSeconds(latency.P50Seconds) + "/" + health.FormatSeconds(latency.P95Seconds)
		case isComplete:
			return absentFigure
		default:
			return unknownFigure
		}
	}
	return []string{
		name, fmt.Sprintf("%d/%d", traffic.GetReportingRouterCount(), traffic.GetRouterCount()),
		formatRate(traffic.GetRequestRate()), formatRate(traffic.GetErrorRate()), formatRate(traffic.GetRejectionRate()),
		formatLatency(traffic.GetFirstToken()), formatLatency(traffic.GetInterToken()),
	}
}

func describeSiteState(site *controlv1.SiteStatus) string {
	switch {
	case site.Drained && site.Live:
		return "draining"
	case site.Drained:
		return "drained"
	case site.Withdrawn && site.Live:
		return "withdrawing"
	case site.Withdrawn:
		return "withdrawn"
	case site.Live:
		return "live"
	case site.Traffic != nil && site.Traffic.RouterCount == 0:
		return "no routers"
	default:
		return "no lease"
	}
}
