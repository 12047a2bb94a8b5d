package control

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/net/pki"
)

// SignJoinToken implements controlv1connect.OperatorServiceHandler. It signs only
// a recorded token, so that each one is in the audit log and can be revoked by its name.
func (s *server) SignJoinToken(ctx context.Context, call *connect.Request[controlv1.SignJoinTokenRequest]) (*connect.Response[controlv1.SignJoinTokenResponse], error) {
	issuer, issuerError := s.loadIssuer()
	return queryLeader(ctx, s, call.Msg, controlv1connect.OperatorServiceClient.SignJoinToken, func() (*controlv1.SignJoinTokenResponse, error) {
		access, err := s.coordinator.GetAccess()
		if err := cmp.Or(err, s.coordinator.CheckHistory(nil)); err != nil {
			return nil, err
		}
		if err := cmp.Or(s.coordinator.GetState().RequireClusterVersion(core.ClusterVersion6, "a join token without the fleet directory"), issuerError); err != nil {
			return nil, leader.NewRejectionError(err)
		}
		record := controlapi.FindCredential(access, call.Msg.GetName())
		identity := pki.Identity{Name: core.NodeName(record.GetName()), Role: core.Role(record.GetRole()), Site: core.SiteName(record.GetSite()), Generation: record.GetGeneration()}
		if identity.Role.GetJoiningRole() == "" {
			return nil, leader.NewRejectionError(fmt.Errorf("no join token is named %q", call.Msg.GetName()))
		}
		lifetime := pki.AuthorityLifetime
		if record.GetExpiry() != nil {
			lifetime = time.Until(record.GetExpiry().AsTime())
		}
		certificate, err := issuer.Sign(identity, call.Msg.GetPublicKey(), lifetime)
		if err != nil {
			return nil, leader.NewRejectionError(err)
		}
		return &controlv1.SignJoinTokenResponse{Certificate: certificate, Authorities: issuer.GetBundle()}, nil
	})
}
