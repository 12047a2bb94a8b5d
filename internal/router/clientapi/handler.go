package clientapi

import (
	"net/http"
	"strings"

	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/admission"
	"github.com/gulmora/gulmora/internal/router/dispatch"
)

// endpointHandler either responds and returns nil, or returns a refusal.
type endpointHandler func(writer http.ResponseWriter, request *http.Request, call *call, key apikey.Key) *apiError

func (s *Server) newHandler() http.Handler {
	mux := http.NewServeMux()
	// Load balancers need these two. Metrics are not public.
	mux.Handle("/healthz", s.options.Admin)
	mux.Handle("/readyz", s.options.Admin)
	for _, endpoint := range openaiwire.ListEndpoints() {
		mux.Handle(openaiwire.GetPath(endpoint), s.wrapEndpoint(http.MethodPost, s.newCompletionHandler(endpoint)))
	}
	mux.Handle("/v1/models", s.wrapEndpoint(http.MethodGet, s.handleModels))
	mux.Handle("/v1/models/{model...}", s.wrapEndpoint(http.MethodGet, s.handleModels))
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		call := newCall(request)
		call.key, _ = s.authenticateClient(request)
		s.refuseCall(writer, call, newAPIError(http.StatusNotFound, "unknown_url", "no endpoint has the path %.128q", request.URL.Path))
	})
	return mux
}

// wrapEndpoint adds the checks that precede every endpoint.
func (s *Server) wrapEndpoint(method string, handle endpointHandler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		call := newCall(request)
		keysErr := s.options.Keys.CheckLoaded()
		key, isAuthenticated := s.authenticateClient(request)
		call.key, call.source = key, findSocket(writer.(netConnWrapper).NetConn())
		var refusal *apiError
		switch regionFailure := s.options.Dispatcher.CheckRegion(key.Region); {
		case call.source.isExcess && s.sockets.countSockets() > s.sockets.limit:
			refusal = newAPIError(http.StatusServiceUnavailable, codeTooManyConnections, "the router has more than its limit of %d client connections", s.sockets.limit)
		case keysErr != nil:
			refusal = newAPIError(http.StatusServiceUnavailable, string(dispatch.CodeNoLease), "%v", keysErr)
		case !isAuthenticated && !s.options.HasLease():
			refusal = newAPIError(http.StatusServiceUnavailable, string(dispatch.CodeNoLease), "the router holds no lease, so its API keys may be incomplete")
		case !isAuthenticated:
			refusal = newAPIError(http.StatusUnauthorized, "invalid_api_key", "the Authorization header must be \"Bearer \" and a valid API key")
		case regionFailure != nil:
			refusal = convertFailure(dispatch.Result{Failure: regionFailure})
		case request.Method != method && (request.Method != http.MethodHead || method != http.MethodGet):
			writer.Header().Set("Allow", method)
			refusal = newAPIError(http.StatusMethodNotAllowed, "method_not_allowed", "the method must be %s", method)
		default:
			refusal = handle(writer, request, call, key)
		}
		if refusal == nil {
			return
		}
		s.rankReads(request, call.source, admission.RankLow)
		// A refusal for any other cause costs as much, and then competes with admitted work.
		if refusal.Code == codeOverloaded || s.gate.IsOverloaded() {
			s.paceRefusal(writer.Header(), request)
		}
		s.refuseCall(writer, call, refusal)
	}
}

func (s *Server) authenticateClient(request *http.Request) (apikey.Key, bool) {
	scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return apikey.Key{}, false
	}
	return s.options.Keys.Authenticate(strings.TrimSpace(secret))
}

func (s *Server) refuseCall(writer http.ResponseWriter, call *call, refusal *apiError) {
	if written := s.recordOutcome(call, refusal); written != nil {
		<-written
	}
	writer.Header().Set(headerRequestID, call.requestID)
	body := refusal.encodeResponse(writer.Header())
	writer.WriteHeader(refusal.status)
	_, _ = writer.Write(body)
}

func (s *Server) handleModels(writer http.ResponseWriter, request *http.Request, call *call, _ apikey.Key) *apiError {
	body, name := s.model, request.PathValue("model")
	if name == "" {
		body = openaiwire.EncodeModelList(s.model)
	} else if refusal := s.checkModel(name); refusal != nil {
		return refusal
	}
	writer.Header().Set(headerRequestID, call.requestID)
	setJSONHeaders(writer.Header(), body)
	_, _ = writer.Write(body)
	return nil
}

func (s *Server) checkModel(name string) *apiError {
	if name != "" && name != s.options.ModelName {
		return newAPIError(http.StatusNotFound, "model_not_found", "the model %.128q does not exist: this server has %q", name, s.options.ModelName)
	}
	return nil
}
