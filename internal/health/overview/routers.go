package overview

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/health"
)

const routerQueryTimeout = 2 * time.Second

// newNoLeaderError adds the routers' view to problem.
func (r *Reader) newNoLeaderError(ctx context.Context, problem *controlv1.Problem) NoLeaderError {
	ctx, cancel := context.WithTimeout(ctx, routerQueryTimeout)
	defer cancel()
	statuses := make([]*controlv1.LeaseStatus, len(r.routers))
	var queries sync.WaitGroup
	for index, router := range r.routers {
		queries.Go(func() {
			httpClient, baseURL := r.members.Dialer.HTTPClient(router)
			service := controlv1connect.NewWitnessServiceClient(httpClient, baseURL, controlapi.WithRequestCompression())
			if response, err := service.GetLeaseStatus(ctx, connect.NewRequest(&controlv1.GetLeaseStatusRequest{})); err == nil {
				statuses[index] = response.Msg.GetStatus()
			}
		})
	}
	queries.Wait()
	outage := health.SummarizeOutage(r.routers, statuses)
	problem.Message = health.DescribeOutage(outage, time.Now()) + " " + problem.GetMessage()
	return NoLeaderError{problem, outage}
}
