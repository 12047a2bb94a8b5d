package router

import (
	"context"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
	"github.com/gulmora/gulmora/internal/gen/routerv1/routerv1connect"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/router/suspect"
)

// quarantineService implements routerv1connect.QuarantineServiceHandler.
type quarantineService struct {
	suspects *suspect.Table
	logger   *slog.Logger
}

func (s quarantineService) registerHandlers(server *transport.Server) {
	_, handler := routerv1connect.NewQuarantineServiceHandler(s, controlapi.WithHandlerLimits())
	server.HandleHTTP(routerv1connect.QuarantineServiceListQuarantinedProcedure, core.ListViewerRoles(), handler)
	server.HandleHTTP(routerv1connect.QuarantineServiceClearQuarantinedProcedure, []core.Role{core.RoleOperator}, handler)
}

func (s quarantineService) ListQuarantined(context.Context, *connect.Request[routerv1.ListQuarantinedRequest]) (*connect.Response[routerv1.ListQuarantinedResponse], error) {
	return connect.NewResponse(&routerv1.ListQuarantinedResponse{Requests: s.suspects.DescribeQuarantined(time.Now())}), nil
}

func (s quarantineService) ClearQuarantined(_ context.Context, request *connect.Request[routerv1.ClearQuarantinedRequest]) (*connect.Response[routerv1.ClearQuarantinedResponse], error) {
	for _, encoded := range request.Msg.GetFingerprints() {
		fingerprint := suspect.Fingerprint(encoded)
		s.suspects.Clear(fingerprint)
		s.logger.Info("quarantine cleared by an operator", "fingerprint", fingerprint.String())
	}
	return connect.NewResponse(&routerv1.ClearQuarantinedResponse{}), nil
}
