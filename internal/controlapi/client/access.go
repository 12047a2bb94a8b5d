package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
)

// Register makes member the caller's registry entry. publicKey is required with a join token, and otherwise nil.
func (c *Client) Register(ctx context.Context, member core.Member, publicKey []byte) (*controlv1.RegisterResponse, error) {
	return c.SendRegistration(ctx, &controlv1.RegisterRequest{Member: controlapi.EncodeMembers([]core.Member{member})[0], PublicKey: publicKey})
}

// SendRegistration is Register for a request with further fields.
func (c *Client) SendRegistration(ctx context.Context, request *controlv1.RegisterRequest) (*controlv1.RegisterResponse, error) {
	return callWithRetry(ctx, c, 0, func(ctx context.Context, httpClient connect.HTTPClient, baseURL string) (*connect.Response[controlv1.RegisterResponse], error) {
		return controlv1connect.NewNodeServiceClient(httpClient, baseURL).Register(ctx, connect.NewRequest(request))
	})
}

// GetAccess returns the API keys and the credentials.
func (c *Client) GetAccess(ctx context.Context) (*controlv1.Access, error) {
	response, err := callOperator(ctx, c, 0, controlv1connect.OperatorServiceClient.GetAccess, &controlv1.GetAccessRequest{})
	return response.GetAccess(), err
}

// SignJoinToken returns a certificate of the recorded join token called name, and the trusted authorities, as PEM.
func (c *Client) SignJoinToken(ctx context.Context, name string, publicKey []byte) (certificate, authorities []byte, err error) {
	response, err := callOperator(ctx, c, 0, controlv1connect.OperatorServiceClient.SignJoinToken, &controlv1.SignJoinTokenRequest{Name: name, PublicKey: publicKey})
	return response.GetCertificate(), response.GetAuthorities(), err
}

// GetChanges returns the audit log, oldest first.
func (c *Client) GetChanges(ctx context.Context) ([]*controlv1.Change, error) {
	response, err := callOperator(ctx, c, 0, controlv1connect.OperatorServiceClient.GetChanges, &controlv1.GetChangesRequest{})
	return response.GetChanges(), err
}

// ReportRevocations returns once the control group has every one of revocations that it may have lost.
func (c *Client) ReportRevocations(ctx context.Context, revocations *controlv1.Access) error {
	request := &controlv1.ReportRevocationsRequest{Revocations: revocations}
	_, err := callWithRetry(ctx, c, 0, func(ctx context.Context, httpClient connect.HTTPClient, baseURL string) (*connect.Response[controlv1.ReportRevocationsResponse], error) {
		return controlv1connect.NewNodeServiceClient(httpClient, baseURL).ReportRevocations(ctx, connect.NewRequest(request))
	})
	return err
}

// ListPendingRevocations returns the removed nodes whose certificates are still valid, because they may vote.
func (c *Client) ListPendingRevocations(ctx context.Context) ([]string, error) {
	response, err := callOperator(ctx, c, 0, controlv1connect.OperatorServiceClient.GetAccess, &controlv1.GetAccessRequest{})
	return response.GetPendingRevocations(), err
}
