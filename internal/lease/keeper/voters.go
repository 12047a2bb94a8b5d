package keeper

import (
	"context"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/lease/sitelease"
)

// sendVoterCall treats a failure as a refusal.
func (k *Keeper) sendVoterCall(ctx context.Context, call lease.VoterCall) {
	callContext, cancel := context.WithTimeout(ctx, sitelease.Duration)
	defer cancel()
	httpClient, baseURL := k.node.Dialer.HTTPClient(call.Recipient)
	response, err := controlv1connect.NewVoterServiceClient(httpClient, baseURL, controlapi.WithRequestCompression()).CallVoter(callContext, connect.NewRequest(call.Request))
	wakeup.SendUnlessDone(ctx, k.tasks, func() {
		k.holder.HandleVoterResponse(k.node.Clock.Now(), call, err == nil && response.Msg.GetIsAgreed())
		k.publishLease()
	})
}
