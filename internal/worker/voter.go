package worker

import (
	"context"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/lease/sitelease"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
)

// voterService implements controlv1connect.VoterServiceHandler.
type voterService struct {
	node  *node.Node
	mutex sync.Mutex
	voter *sitelease.Voter
}

func registerVoter(self *node.Node) {
	path, handler := controlv1connect.NewVoterServiceHandler(&voterService{node: self, voter: sitelease.NewVoter(self.Clock.Now())}, controlapi.WithHandlerLimits())
	self.Server.HandleHTTP(path, []core.Role{core.RoleRouter}, handler)
}

func (s *voterService) CallVoter(ctx context.Context, request *connect.Request[controlv1.CallVoterRequest]) (*connect.Response[controlv1.CallVoterResponse], error) {
	peer := transport.PeerFromContext(ctx)
	if peer.Site != s.node.Identity.Site || !request.Msg.GetIsBlock() && request.Msg.GetRouter() != string(peer.Name) {
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%s of site %s may not make this request for router %q", peer, peer.Site, request.Msg.GetRouter()))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return connect.NewResponse(&controlv1.CallVoterResponse{IsAgreed: s.voter.HandleRequest(s.node.Clock.Now(), request.Msg)}), nil
}
