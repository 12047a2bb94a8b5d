package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
	"github.com/gulmora/gulmora/internal/gen/routerv1/routerv1connect"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/router/suspect"
)

const routerCallTimeout = 5 * time.Second

func newQuarantineCommand() *cobra.Command {
	return cliutil.NewGroup("quarantine", "Manage the requests that are refused because they crashed or hung engines", newQuarantineListCommand(), newQuarantineClearCommand())
}

// quarantinedRequest merges the routers' records of one body.
type quarantinedRequest struct {
	Fingerprint  string    `json:"fingerprint"`
	RequestID    string    `json:"request_id"`
	ExpiresAt    time.Time `json:"expires_at"`
	RefusalCount uint64    `json:"refusal_count"`
	// holders is the routers that have a record, and regions the region of each record, which may be empty.
	holders []core.NodeName
	regions []core.RegionName
}

// mayReach reports whether router may get the fingerprint, which is a hash of the body.
func (r quarantinedRequest) mayReach(router core.Member) bool {
	return slices.Contains(r.holders, router.Name) || slices.ContainsFunc(r.regions, func(region core.RegionName) bool { return region.Permits(router.Region) })
}

// routerFleet calls every registered router. Each has its own record, and the control group has none.
type routerFleet struct {
	dialer  *transport.Dialer
	routers []core.Member
}

func withRouterFleet(run func(command *cobra.Command, fleet routerFleet, arguments []string) error) func(*cobra.Command, []string) error {
	return withControlDialer(func(command *cobra.Command, dialer *transport.Dialer, controls []core.Member, arguments []string) error {
		status, err := client.New(dialer, controls).GetStatus(command.Context(), &controlv1.GetStatusRequest{IncludeNodes: true})
		if err != nil {
			return err
		}
		fleet, siteRegions := routerFleet{dialer: dialer}, map[string]core.RegionName{}
		for _, site := range status.GetSites() {
			siteRegions[site.GetName()] = core.RegionName(site.GetRegion())
		}
		for _, node := range status.GetNodes() {
			if member := controlapi.GetStatusMember(node); member.Role == core.RoleRouter {
				member.Region = siteRegions[node.GetSite()]
				fleet.routers = append(fleet.routers, member)
			}
		}
		return run(command, fleet, arguments)
	})
}

// callRouters runs call concurrently, and returns the errors of the routers that failed.
func (f routerFleet) callRouters(ctx context.Context, call func(context.Context, core.Member, routerv1connect.QuarantineServiceClient) error) (failures []error) {
	ctx, cancel := context.WithTimeout(ctx, routerCallTimeout)
	defer cancel()
	failures = make([]error, len(f.routers))
	var calls sync.WaitGroup
	for index, router := range f.routers {
		calls.Go(func() {
			if err := call(ctx, router, routerv1connect.NewQuarantineServiceClient(f.dialer.HTTPClient(router))); err != nil {
				failures[index] = fmt.Errorf("router %s: %w", router.Name, err)
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}

// listQuarantined fails only if no router answers. It warns of the others.
func (f routerFleet) listQuarantined(command *cobra.Command) (map[uint64]quarantinedRequest, error) {
	var mutex sync.Mutex
	requests := map[uint64]quarantinedRequest{}
	failures := f.callRouters(command.Context(), func(ctx context.Context, router core.Member, service routerv1connect.QuarantineServiceClient) error {
		response, err := service.ListQuarantined(ctx, connect.NewRequest(&routerv1.ListQuarantinedRequest{}))
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, listed := range response.Msg.GetRequests() {
			known := requests[listed.GetFingerprint()]
			requests[listed.GetFingerprint()] = quarantinedRequest{
				Fingerprint: suspect.Fingerprint(listed.GetFingerprint()).String(), RequestID: cmp.Or(known.RequestID, listed.GetRequestId()),
				ExpiresAt: listed.GetExpiresAt().AsTime().Truncate(time.Second), RefusalCount: known.RefusalCount + listed.GetRefusalCount(),
				holders: append(known.holders, router.Name), regions: append(known.regions, core.RegionName(listed.GetRegion())),
			}
		}
		return nil
	})
	if len(failures) == len(f.routers) {
		return requests, errors.Join(failures...)
	}
	for _, failure := range failures {
		fmt.Fprintln(command.ErrOrStderr(), "warning:", failure)
	}
	return requests, nil
}

func newQuarantineListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the request bodies that routers refuse",
		Example: "  gulmora quarantine list",
		Args:    cobra.NoArgs,
		RunE: withRouterFleet(func(command *cobra.Command, fleet routerFleet, _ []string) error {
			requests, err := fleet.listQuarantined(command)
			if err != nil {
				return err
			}
			sorted, rows := []quarantinedRequest{}, [][]string{}
			for _, fingerprint := range slices.Sorted(maps.Keys(requests)) {
				request := requests[fingerprint]
				sorted = append(sorted, request)
				rows = append(rows, []string{request.Fingerprint, cmp.Or(request.RequestID, "-"), strconv.FormatUint(request.RefusalCount, 10), request.ExpiresAt.Local().Format(time.DateTime)})
			}
			return cliutil.PrintResult(command, map[string]any{"requests": sorted}, func(output io.Writer) error {
				return cliutil.PrintTable(output, []string{"FINGERPRINT", "REQUEST ID", "REFUSALS", "EXPIRES"}, rows)
			})
		}),
	}
}

func newQuarantineClearCommand() *cobra.Command {
	var clearsAll bool
	var fingerprints []uint64
	command := &cobra.Command{
		Use:     "clear {FINGERPRINT... | --all}",
		Short:   "Let quarantined request bodies reach engines again",
		Example: "  gulmora quarantine clear 5f0c2a9e41d7b386",
		Args: func(_ *cobra.Command, arguments []string) error {
			if clearsAll == (len(arguments) > 0) {
				return cliutil.NewUsageError("give either fingerprints or --all")
			}
			for _, argument := range arguments {
				fingerprint, err := strconv.ParseUint(argument, 16, 64)
				if err != nil {
					return cliutil.NewUsageError("fingerprint %q is not a hexadecimal number of at most 16 digits", argument)
				}
				fingerprints = append(fingerprints, fingerprint)
			}
			return nil
		},
		RunE: withRouterFleet(func(command *cobra.Command, fleet routerFleet, _ []string) error {
			requests, err := fleet.listQuarantined(command)
			if err != nil {
				return err
			}
			if clearsAll {
				fingerprints = slices.Sorted(maps.Keys(requests))
			}
			cleared := []string{}
			for _, fingerprint := range fingerprints {
				request, isQuarantined := requests[fingerprint]
				if !isQuarantined {
					return fmt.Errorf("no router has quarantined %s: `gulmora quarantine list` lists the fingerprints", suspect.Fingerprint(fingerprint))
				}
				cleared = append(cleared, request.Fingerprint)
			}
			failures := fleet.callRouters(command.Context(), func(ctx context.Context, router core.Member, service routerv1connect.QuarantineServiceClient) error {
				permitted := slices.DeleteFunc(slices.Clone(fingerprints), func(fingerprint uint64) bool { return !requests[fingerprint].mayReach(router) })
				if len(permitted) == 0 {
					return nil
				}
				_, err := service.ClearQuarantined(ctx, connect.NewRequest(&routerv1.ClearQuarantinedRequest{Fingerprints: permitted}))
				return err
			})
			if len(failures) > 0 {
				return fmt.Errorf("these routers keep the quarantine until they reach another router, so repeat the command once they answer: %w", errors.Join(failures...))
			}
			return printMessage(command, map[string]any{"cleared": cleared}, "Quarantines cleared: %d.", len(cleared))
		}),
	}
	command.Flags().BoolVar(&clearsAll, "all", false, "clear every quarantined body")
	return command
}
