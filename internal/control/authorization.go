package control

import (
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/net/pki"
)

// callerHeader has the role, name and generation of the certificate behind a forwarded call.
const callerHeader = "Gulmora-Caller"

// registerHandlers admits control nodes wherever they forward calls.
func (s *server) registerHandlers() {
	handle := func(pattern string, handler http.Handler, roles ...core.Role) {
		s.node.Server.HandleHTTP(pattern, roles, s.checkForwardedCaller(handler))
	}
	_, nodeHandler := controlv1connect.NewNodeServiceHandler(s, controlapi.WithHandlerLimits())
	_, renewalHandler := controlv1connect.NewNodeServiceHandler(s, controlapi.WithHandlerLimits(), connect.WithReadMaxBytes(controlapi.MaxRenewalRequestBytes))
	handle(controlv1connect.NodeServiceRenewProcedure, renewalHandler, core.RoleRouter, core.RoleControl)
	handle(controlv1connect.NodeServiceWatchProcedure, nodeHandler, core.ListViewerRoles(core.RoleRouter, core.RoleWorker, core.RoleOrigin)...)
	handle(controlv1connect.NodeServiceRegisterProcedure, nodeHandler, core.RoleControl, core.RoleRouter, core.RoleWorker, core.RoleOrigin, core.RoleJoiner, core.RoleRouterJoiner)
	handle(controlv1connect.NodeServiceReportRevocationsProcedure, nodeHandler, core.RoleControl, core.RoleRouter, core.RoleWorker, core.RoleOrigin)

	uploadPath, uploadHandler := controlv1connect.NewUploadServiceHandler(s, controlapi.WithHandlerLimits())
	handle(uploadPath, uploadHandler, core.ListReleaserRoles(core.RoleControl)...)

	operatorPath, operatorHandler := controlv1connect.NewOperatorServiceHandler(s, controlapi.WithHandlerLimits())
	handle(operatorPath, operatorHandler, core.RoleOperator, core.RoleControl)
	handle(controlv1connect.OperatorServiceExecuteProcedure, operatorHandler, core.ListReleaserRoles(core.RoleControl)...)
	methods := controlv1.File_gulmora_control_v1_operator_service_proto.Services().ByName("OperatorService").Methods()
	for index := range methods.Len() {
		if name := string(methods.Get(index).Name()); strings.HasPrefix(name, "Get") {
			roles := core.ListViewerRoles(core.RoleControl)
			if operatorPath+name == controlv1connect.OperatorServiceGetStatusProcedure {
				roles = append(roles, core.RoleOrigin) // An origin with a new disk asks whether its registry is complete.
			}
			handle(operatorPath+name, operatorHandler, roles...)
		}
	}
}

// authorizeCommand limits a releaser to pushes and rollouts.
func authorizeCommand(caller pki.Identity, command *controlv1.Command) error {
	message := command.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().ByName("operation"))
	if field == nil {
		// A newer leader would execute the unknown operation without this check.
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the command of %s has no operation that this binary knows", caller))
	}
	if caller.Role != core.RoleReleaser || command.GetRegisterVersion() != nil || strings.HasSuffix(string(field.Name()), "_rollout") {
		return nil
	}
	return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("the certificate of %s is not permitted: %s needs the admin role", caller, field.Name()))
}

// checkForwardedCaller repeats the revocation check, because the follower's registry can be older than the leader's.
func (s *server) checkForwardedCaller(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var caller pki.Identity
		if _, err := fmt.Sscan(request.Header.Get(callerHeader), &caller.Role, &caller.Name, &caller.Generation); err == nil {
			if err := s.node.Credentials.CheckRevocation(caller); err != nil {
				_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodePermissionDenied, err))
				return
			}
		}
		next.ServeHTTP(writer, request)
	}
}

// forwardingClient sets callerHeader on each request.
type forwardingClient struct {
	client *http.Client
	caller pki.Identity
}

func (c forwardingClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set(callerHeader, fmt.Sprintf("%s %s %d", c.caller.Role, c.caller.Name, c.caller.Generation))
	return c.client.Do(request)
}
