package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
)

// maxEngineBuildLength has room for an image reference with a digest.
const maxEngineBuildLength = 512

// Register implements controlv1connect.NodeServiceHandler.
func (s *server) Register(ctx context.Context, call *connect.Request[controlv1.RegisterRequest]) (*connect.Response[controlv1.RegisterResponse], error) {
	request := call.Msg
	// The state machine accepts such an address, as it did when the existing logs were written.
	if address := request.GetMember().GetAddress(); !core.IsPrintable(address) {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("address %q has an unprintable character", address))
	}
	if build := request.GetMember().GetEngineBuild(); !core.IsPrintable(build) || len(build) > maxEngineBuildLength {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the engine build is %.80q, expected at most %d bytes of printable text", build, maxEngineBuildLength))
	}
	if !isForwarded(ctx) {
		if err := bindRegistration(ctx, request); err != nil {
			return nil, connect.NewError(connect.CodePermissionDenied, err)
		}
	}
	// Thousands of nodes repeat this call while the group has no leader, and each probe costs a handshake.
	if s.group.GetStatus().Leader == "" {
		return nil, toConnectError(cmp.Or(s.group.CheckReady(), consensus.ErrNotLeader))
	}
	if !isForwarded(ctx) || string(transport.PeerFromContext(ctx).Name) == request.GetMember().GetName() {
		request.HasOtherProcess = s.hasOtherProcess(ctx, request)
	}
	// Signing stays off the coordinator's goroutine. Only the leader's result is sent.
	response, signingError := s.signNodeCertificate(request)
	var joinGeneration uint64
	result, err := leaderCall[controlv1.RegisterResponse]{
		handle: func(reply func(*controlv1.RegisterResponse, error)) {
			if signingError != nil {
				reply(nil, leader.NewRejectionError(signingError))
				return
			}
			// A node must be able to register its address in any state, but a join token may be revoked.
			if request.GetToken() != "" {
				if err := s.coordinator.CheckHistory(nil); err != nil {
					reply(nil, err)
					return
				}
			}
			caller := leader.Registrant{Incarnation: request.GetIncarnation(), HasOtherProcess: request.GetHasOtherProcess(), NewKeySha256: hashKey(request.GetNewPublicKey())}
			command := newRegisterCommand(request)
			if register := command.GetCommand().GetRegisterNode(); register.GetJoin() && s.coordinator.GetState().HasRevokedKey(register.GetMember()) {
				reply(&controlv1.RegisterResponse{NeedsNewKey: true}, nil)
				return
			}
			s.coordinator.Register(command, caller, func(entry *controlv1.Member, err error) {
				if request.GetToken() != "" {
					joinGeneration = controlapi.GetNodeGeneration(s.coordinator.GetState().GetAccess(), core.NodeName(entry.GetName()))
				}
				response.Ephemeral = entry.GetEphemeral()
				reply(response, err)
			})
		},
		forward: func(httpClient connect.HTTPClient, baseURL string) (*connect.Response[controlv1.RegisterResponse], error) {
			return controlv1connect.NewNodeServiceClient(httpClient, baseURL).Register(ctx, connect.NewRequest(request))
		},
	}.serve(ctx, s)
	if err != nil || joinGeneration == 0 {
		return result, err
	}
	// The name had another holder. The join itself may have revoked it, so only now is the generation known.
	request.Generation = joinGeneration
	if response, err = s.signNodeCertificate(request); err != nil {
		return nil, toConnectError(err)
	}
	result.Msg.Certificate = response.GetCertificate()
	return result, nil
}

// ReportRevocations implements controlv1connect.NodeServiceHandler.
func (s *server) ReportRevocations(ctx context.Context, call *connect.Request[controlv1.ReportRevocationsRequest]) (*connect.Response[controlv1.ReportRevocationsResponse], error) {
	request := call.Msg
	if request.GetNode() == "" || !isForwarded(ctx) {
		request.Node = string(transport.PeerFromContext(ctx).Name)
	}
	return leaderCall[controlv1.ReportRevocationsResponse]{
		handle: func(reply func(*controlv1.ReportRevocationsResponse, error)) {
			s.coordinator.ReportRevocations(request.GetNode(), rand.Text(), request.GetRevocations(), func(err error) {
				reply(&controlv1.ReportRevocationsResponse{}, err)
			})
		},
		forward: func(httpClient connect.HTTPClient, baseURL string) (*connect.Response[controlv1.ReportRevocationsResponse], error) {
			return controlv1connect.NewNodeServiceClient(httpClient, baseURL).ReportRevocations(ctx, connect.NewRequest(request))
		},
	}.serve(ctx, s)
}

// hasOtherProcess probes the registered address.
func (s *server) hasOtherProcess(ctx context.Context, request *controlv1.RegisterRequest) bool {
	var existing *controlv1.Member
	err := s.group.Do(ctx, func() {
		existing = controlapi.FindMember(s.coordinator.GetState().GetDesiredState().GetRegistry(), request.GetMember().GetName())
	})
	return err == nil && existing != nil && s.node.HasOtherProcess(ctx, controlapi.DecodeMember(existing), core.Incarnation(request.GetIncarnation()))
}

// bindRegistration checks request against the caller's certificate, and sets the fields that come from it.
func bindRegistration(ctx context.Context, request *controlv1.RegisterRequest) error {
	caller, certificate := transport.PeerFromContext(ctx), transport.CertificateFromContext(ctx)
	requested, permitted := pki.IdentityOf(controlapi.DecodeMember(request.GetMember())), caller
	request.Issuer, request.Generation = nil, 0
	if !pki.IsJoined(certificate) || request.GetLeave() {
		request.NewPublicKey = nil
	}
	switch joiningRole := caller.Role.GetJoiningRole(); {
	case joiningRole != "" && len(request.GetPublicKey()) == 0:
		return errors.New("a join needs a public_key")
	case joiningRole != "":
		request.Incarnation, request.Leave = 0, false
		request.Token, permitted = string(caller.Name), pki.Identity{Name: requested.Name, Role: joiningRole, Site: caller.Site}
	case pki.IsJoined(certificate):
		request.Token, request.PublicKey, request.Issuer, request.Generation = "", certificate.RawSubjectPublicKeyInfo, certificate.RawIssuer, caller.Generation
	default:
		request.Token, request.PublicKey = "", nil
	}
	if !requested.HasSameHolder(permitted) {
		return fmt.Errorf("the certificate of %s in site %q cannot register %s in site %q", caller, caller.Site, requested, requested.Site)
	}
	return nil
}

// hashKey returns nil for no key.
func hashKey(publicKey []byte) []byte {
	if len(publicKey) == 0 {
		return nil
	}
	return new(sha256.Sum256(publicKey))[:]
}

func newRegisterCommand(request *controlv1.RegisterRequest) *controlv1.ExecuteRequest {
	// The conversion drops the fields that a node may not set.
	member := controlapi.EncodeMembers([]core.Member{controlapi.DecodeMember(request.GetMember())})[0]
	member.KeySha256 = hashKey(request.GetPublicKey())
	register := &controlv1.RegisterNode{Member: member, Join: request.GetToken() != "", Leave: request.GetLeave()}
	// Outside a join, the flag applies only to a worker that the registry lacks.
	member.Ephemeral = len(member.GetKeySha256()) > 0 && member.GetRole() == string(core.RoleWorker) && request.GetMember().GetEphemeral()
	member.EngineBuild = request.GetMember().GetEngineBuild()
	member.Leaving = !register.GetJoin() && request.GetMember().GetLeaving()
	return &controlv1.ExecuteRequest{
		Actor:   cmp.Or(request.GetToken(), member.GetName()),
		Command: &controlv1.Command{IdempotencyKey: rand.Text(), Operation: &controlv1.Command_RegisterNode{RegisterNode: register}},
	}
}

func (s *server) signNodeCertificate(request *controlv1.RegisterRequest) (*controlv1.RegisterResponse, error) {
	if len(request.GetPublicKey()) == 0 {
		return &controlv1.RegisterResponse{}, nil
	}
	issuer, err := s.loadIssuer()
	if err != nil {
		return nil, err
	}
	identity := pki.IdentityOf(controlapi.DecodeMember(request.GetMember()))
	identity.Generation = request.GetGeneration()
	publicKey := request.GetPublicKey()
	switch {
	case len(request.GetNewPublicKey()) > 0:
		if err := pki.CheckKeysDiffer(publicKey, request.GetNewPublicKey()); err != nil {
			return nil, err
		}
		publicKey = request.GetNewPublicKey()
	case len(request.GetIssuer()) > 0 && !issuer.HasName(request.GetIssuer()):
		// A rotation of the authority must end every key that may have leaked before it.
		return &controlv1.RegisterResponse{NeedsNewKey: true}, nil
	}
	certificate, err := issuer.Sign(identity, publicKey, s.workerCertificateLifetime)
	return &controlv1.RegisterResponse{Certificate: certificate, Authorities: issuer.GetBundle()}, err
}

func (s *server) loadIssuer() (*pki.Authority, error) {
	issuer, err := pki.LoadWorkerIssuer(s.node.Config.TLS)
	if err != nil {
		return nil, fmt.Errorf("control node %s cannot sign certificates; run `gulmora init` and install every node again: %w", s.node.Config.Name, err)
	}
	return issuer, nil
}
