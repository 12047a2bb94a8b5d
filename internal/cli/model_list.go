package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/originv1"
	"github.com/gulmora/gulmora/internal/model/push"
)

type modelList struct {
	Versions []listedVersion `json:"versions"`
	// Unregistered has the origins' copies that no name refers to.
	Unregistered []unregisteredCopy `json:"unregistered,omitempty"`
	OriginCount  int                `json:"origin_count"`
	Problems     []string           `json:"problems,omitempty"`
}

type listedVersion struct {
	Name   string      `json:"name"`
	Digest core.Digest `json:"digest"`
	Size   units.Bytes `json:"size_bytes"`
	// Use is "current", "target", "previous" or empty.
	Use          string `json:"use,omitempty"`
	OriginCopies int    `json:"origin_copies"`
	WorkerCopies int64  `json:"worker_copies"`
}

type unregisteredCopy struct {
	Origin   core.NodeName `json:"origin"`
	Digest   core.Digest   `json:"digest"`
	Size     units.Bytes   `json:"size_bytes"`
	Verified units.Bytes   `json:"verified_bytes"`
}

func newModelListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the versions and their complete copies",
		Example: "  gulmora model list --json",
		Args:    cobra.NoArgs,
		RunE: withControlClient(func(command *cobra.Command, client *client.Client, _ []string) error {
			status, err := client.GetStatus(command.Context(), &controlv1.GetStatusRequest{})
			if err != nil {
				return err
			}
			reports, err := push.NewClient(client).ListCopies(command.Context())
			if err != nil {
				return err
			}
			list, err := buildModelList(status, reports)
			if err != nil {
				return err
			}
			return cliutil.PrintResult(command, list, list.printText)
		}),
	}
}

func buildModelList(status *controlv1.Status, reports []push.OriginReport) (*modelList, error) {
	list := &modelList{Versions: []listedVersion{}, OriginCount: len(reports)}
	uses := map[string]string{status.GetPreviousVersion(): "previous"}
	if rollout := status.GetRollout(); rollout.GetEnded() == nil {
		uses[rollout.GetVersion()] = "target"
	}
	uses[status.GetVersion()] = "current"
	for _, version := range status.GetVersions() {
		digest, err := core.DigestFromBytes(version.GetDigest())
		if err != nil {
			return nil, fmt.Errorf("version %q: %w", version.GetName(), err)
		}
		list.Versions = append(list.Versions, listedVersion{
			Name: version.GetName(), Digest: digest, Size: units.Bytes(version.GetSizeBytes()),
			Use: uses[version.GetName()], WorkerCopies: version.GetVerifiedWorkerCount(),
		})
	}
	for _, report := range reports {
		if report.Err != nil {
			list.Problems = append(list.Problems, report.Err.Error())
		}
		for _, state := range report.Copies {
			if err := list.addCopy(report.Origin, state); err != nil {
				return nil, fmt.Errorf("origin %s: %w", report.Origin, err)
			}
		}
	}
	return list, nil
}

func (l *modelList) addCopy(origin core.NodeName, state *originv1.Copy) error {
	digest, err := core.DigestFromBytes(state.GetDigest())
	if err != nil {
		return err
	}
	if problem := push.DescribeProblem(state); problem != "" {
		l.Problems = append(l.Problems, fmt.Sprintf("origin %s: %s", origin, problem))
	}
	for i := range l.Versions {
		if l.Versions[i].Digest == digest && state.GetComplete() {
			l.Versions[i].OriginCopies++
		}
	}
	if !slices.ContainsFunc(l.Versions, func(version listedVersion) bool { return version.Digest == digest }) {
		l.Unregistered = append(l.Unregistered, unregisteredCopy{
			Origin: origin, Digest: digest, Size: units.Bytes(state.GetTotalBytes()), Verified: units.Bytes(state.GetVerifiedBytes()),
		})
	}
	return nil
}

func (l *modelList) printText(output io.Writer) error {
	var rows [][]string
	for _, version := range l.Versions {
		rows = append(rows, []string{
			version.Name, version.Digest.Short(), version.Size.String(),
			fmt.Sprintf("%d/%d", version.OriginCopies, l.OriginCount), strconv.FormatInt(version.WorkerCopies, 10), version.Use,
		})
	}
	err := cliutil.PrintTable(output, []string{"NAME", "DIGEST", "SIZE", "ORIGINS", "WORKERS", "USE"}, rows)
	for _, state := range l.Unregistered {
		fmt.Fprintf(output, "Unregistered copy on %s: %s (%s of %s)\n", state.Origin, state.Digest, state.Verified, state.Size)
	}
	for _, problem := range l.Problems {
		fmt.Fprintln(output, "Problem:", problem)
	}
	return err
}
