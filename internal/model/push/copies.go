package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/originv1"
	"github.com/gulmora/gulmora/internal/gen/originv1/originv1connect"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	listTimeout    = 3 * time.Second
	discardTimeout = time.Minute
)

// OriginReport is one origin's answer.
type OriginReport struct {
	Origin core.NodeName
	Copies []*originv1.Copy
	// Err is set if the origin did not answer, or refused.
	Err error
	// IsRefused means that the origin does not permit the call to this credential.
	IsRefused bool
}

// DescribeProblem returns why a copy cannot complete, or an empty string.
func DescribeProblem(state *originv1.Copy) string {
	var missing string
	switch {
	case state.GetError() != "":
		return state.GetError()
	case state.GetTotalBytes() == 0:
		missing = "sent the manifest"
	case len(state.GetUnavailableChunks()) > 0:
		missing = fmt.Sprint("chunks ", state.GetUnavailableChunks())
	default:
		return ""
	}
	return fmt.Sprintf("no reachable node has %s of version %.6x; if this persists, repeat its `gulmora model push`", missing, state.GetDigest())
}

func newOriginClient(dialer *transport.Dialer, origin core.Member) originv1connect.OriginServiceClient {
	return originv1connect.NewOriginServiceClient(dialer.HTTPClient(origin))
}

// ListCopies asks every origin which versions it stores.
func (c Client) ListCopies(ctx context.Context) ([]OriginReport, error) {
	state, err := c.Control.GetDesiredState(ctx)
	if err != nil {
		return nil, err
	}
	return ListOriginCopies(ctx, c.Dialer, controlapi.ListMembers(state.GetRegistry(), core.RoleOrigin)), nil
}

// ListOriginCopies asks each of origins which versions it stores.
func ListOriginCopies(ctx context.Context, dialer *transport.Dialer, origins []core.Member) []OriginReport {
	return callOrigins(ctx, dialer, origins, listTimeout, func(ctx context.Context, client originv1connect.OriginServiceClient) ([]*originv1.Copy, error) {
		response, err := client.ListCopies(ctx, connect.NewRequest(&originv1.ListCopiesRequest{}))
		if err != nil {
			return nil, err
		}
		return response.Msg.GetCopies(), nil
	})
}

// DiscardCopies deletes an unregistered version from every origin.
func (c Client) DiscardCopies(ctx context.Context, digest core.Digest) error {
	state, err := c.Control.GetLatestDesiredState(ctx)
	if err := cmp.Or(err, controlapi.CheckUnregistered(state.GetRegistry(), digest)); err != nil {
		return err
	}
	if err := c.Control.RecordRemoval(ctx, digest); err != nil {
		return err
	}
	var existed atomic.Bool
	reports := callOrigins(ctx, c.Dialer, controlapi.ListMembers(state.GetRegistry(), core.RoleOrigin), discardTimeout, func(ctx context.Context, client originv1connect.OriginServiceClient) ([]*originv1.Copy, error) {
		response, err := client.DiscardCopy(ctx, connect.NewRequest(&originv1.DiscardCopyRequest{Digest: digest[:]}))
		if err == nil && response.Msg.GetExisted() {
			existed.Store(true)
		}
		return nil, err
	})
	for _, report := range reports {
		err = errors.Join(err, report.Err)
	}
	if err == nil && !existed.Load() {
		return fmt.Errorf("no origin has version %s", digest)
	}
	return err
}

// callOrigins runs call concurrently for each of origins.
func callOrigins(ctx context.Context, dialer *transport.Dialer, origins []core.Member, timeout time.Duration,
	call func(context.Context, originv1connect.OriginServiceClient) ([]*originv1.Copy, error),
) []OriginReport {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reports := make([]OriginReport, len(origins))
	var calls sync.WaitGroup
	for i, origin := range origins {
		calls.Go(func() {
			copies, err := call(ctx, newOriginClient(dialer, origin))
			isRefused := connect.CodeOf(err) == connect.CodePermissionDenied
			if err != nil {
				err = fmt.Errorf("origin %s: %w", origin.Name, removeErrorCode(err))
			}
			reports[i] = OriginReport{Origin: origin.Name, Copies: copies, Err: err, IsRefused: isRefused}
		})
	}
	calls.Wait()
	return reports
}
