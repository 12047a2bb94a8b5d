package keeper

import (
	"context"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/lease/witness"
	"github.com/gulmora/gulmora/internal/net/transport"
)

// witnessService implements controlv1connect.WitnessServiceHandler. The server has checked each caller's role and revocation.
type witnessService struct{ keeper *Keeper }

// RegisterHandlers serves the router's witness and the status of its lease.
func (k *Keeper) RegisterHandlers(server *transport.Server) {
	_, handler := controlv1connect.NewWitnessServiceHandler(witnessService{k}, controlapi.WithHandlerLimits())
	server.HandleHTTP(controlv1connect.WitnessServiceCallWitnessProcedure, []core.Role{core.RoleRouter}, handler)
	server.HandleHTTP(controlv1connect.WitnessServiceGetLeaseStatusProcedure, core.ListViewerRoles(), handler)
}

func (s witnessService) CallWitness(ctx context.Context, request *connect.Request[controlv1.CallWitnessRequest]) (*connect.Response[controlv1.CallWitnessResponse], error) {
	peer, responses := transport.PeerFromContext(ctx), make(chan *controlv1.CallWitnessResponse, 1)
	sender := core.Member{Name: peer.Name, Role: peer.Role, Site: peer.Site}
	wakeup.SendUnlessDone(ctx, s.keeper.tasks, func() {
		now, holder := s.keeper.node.Clock.Now(), s.keeper.holder
		s.keeper.peerAddresses.recordCaller(now.Boot, sender.Name, request.Msg.GetAddress())
		response := holder.HandleWitnessRequest(now, sender, request.Msg)
		response.MovedRouters = s.keeper.peerAddresses.listMoved(now.Boot, holder.GetDesiredState().GetRegistry())
		responses <- response
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case response := <-responses:
		return connect.NewResponse(response), nil
	}
}

func (s witnessService) GetLeaseStatus(context.Context, *connect.Request[controlv1.GetLeaseStatusRequest]) (*connect.Response[controlv1.GetLeaseStatusResponse], error) {
	return connect.NewResponse(&controlv1.GetLeaseStatusResponse{Status: s.keeper.status.Load()}), nil
}

// listWitnessCalls returns the holder's due calls, with the current addresses of both ends in place of the registered ones.
func (k *Keeper) listWitnessCalls() []lease.WitnessCall {
	now := k.node.Clock.Now()
	calls := k.holder.ListWitnessCalls(now)
	for index, call := range calls {
		call.Request.Address, calls[index].Recipient = k.node.Config.Address, k.peerAddresses.resolveMember(now.Boot, call.Recipient)
	}
	return calls
}

// sendWitnessCall treats a failure as a lost message. The holder repeats its calls at a bounded rate.
func (k *Keeper) sendWitnessCall(ctx context.Context, call lease.WitnessCall) {
	ctx, cancel := context.WithTimeout(ctx, witness.MaxExtension)
	defer cancel()
	k.witnessCallCount.Inc()
	httpClient, baseURL := k.node.Dialer.HTTPClient(call.Recipient)
	response, err := controlv1connect.NewWitnessServiceClient(httpClient, baseURL, controlapi.WithRequestCompression()).CallWitness(ctx, connect.NewRequest(call.Request))
	if err != nil {
		return
	}
	wakeup.SendUnlessDone(ctx, k.tasks, func() {
		k.peerAddresses.recordRelayed(k.node.Clock.Now().Boot, response.Msg.GetMovedRouters())
		k.holder.HandleWitnessResponse(k.node.Clock.Now(), call.Recipient, response.Msg)
		k.publishLease()
	})
}

func (k *Keeper) registerWitnessMetrics(metrics promauto.Factory) {
	k.witnessCallCount = metrics.NewCounter(prometheus.CounterOpts{
		Name: "gulmora_router_witness_calls_total",
		Help: "Calls to other routers for votes, polls and states. A healthy fleet makes none.",
	})
	addGauge := func(name, help string, getValue func(*controlv1.LeaseStatus) float64) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return getValue(k.status.Load()) })
	}
	addFlag := func(name, help string, isSet func(*controlv1.LeaseStatus) bool) {
		addGauge(name, help, func(status *controlv1.LeaseStatus) float64 {
			if isSet(status) {
				return 1
			}
			return 0
		})
	}
	addFlag("gulmora_router_lease_extended", "1 while the router's lease depends on the witnesses, otherwise 0.", (*controlv1.LeaseStatus).GetIsExtended)
	addFlag("gulmora_router_witness_voting", "1 while the router is a witness and votes, otherwise 0.", (*controlv1.LeaseStatus).GetIsVoting)
	addGauge("gulmora_router_witness_voting_ratio", "The router's part of the witnesses' weight while it votes, otherwise 0. A majority has over 0.5.", (*controlv1.LeaseStatus).GetVotingShare)
	addGauge("gulmora_router_witnesses", "Witnesses that the router's state names.", func(status *controlv1.LeaseStatus) float64 {
		return float64(len(status.GetState().GetFencing().GetWitnesses()))
	})
	addGauge("gulmora_router_extension_remaining_seconds", "Time until the witnesses stop extending the router's lease, or 0 while the control group renews it.",
		func(status *controlv1.LeaseStatus) float64 {
			return status.GetExtensionRemaining().AsDuration().Seconds()
		})
	addGauge("gulmora_router_control_silence_seconds", "Time since the control group last answered the router.",
		func(status *controlv1.LeaseStatus) float64 { return status.GetControlSilence().AsDuration().Seconds() })
}
