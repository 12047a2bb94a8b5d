package pki

import (
	"crypto/tls"
	"errors"
	"fmt"
	"runtime"
	"weak"

	"github.com/gulmora/gulmora/internal/core"
)

// ErrRevoked is in the error for a revoked certificate.
var ErrRevoked = errors.New("is revoked")

// Revocations maps the name of an operator credential or a join token, or the credential name of a node, to its lowest valid generation.
type Revocations map[core.NodeName]uint64

// SetRevocations replaces the list that CheckRevocation uses, and closes the
// tracked connections whose peers it covers. The caller must not modify it afterward.
func (c *Credentials) SetRevocations(revocations Revocations) {
	c.revocations.Store(&revocations)
	c.connections.Range(func(reference, peer any) bool {
		if connection := reference.(weak.Pointer[tls.Conn]).Value(); connection != nil && c.CheckRevocation(peer.(Identity)) != nil {
			_ = connection.NetConn().Close() // The TLS close alert would block on a peer that does not read.
		}
		return true
	})
}

// CloseOnRevocation makes SetRevocations close connection if it revokes peer. The caller checks for an earlier revocation
// afterward. The reference is weak, because net/http and each protocol close their connections without notice.
func (c *Credentials) CloseOnRevocation(connection *tls.Conn, peer Identity) {
	reference := weak.Make(connection)
	c.connections.Store(reference, peer)
	runtime.AddCleanup(connection, c.connections.Delete, any(reference))
}

// GetRevocations returns the last argument of SetRevocations.
func (c *Credentials) GetRevocations() Revocations {
	if revocations := c.revocations.Load(); revocations != nil {
		return *revocations
	}
	return nil
}

// CheckRevocation returns an error if the certificate of peer is revoked.
func (c *Credentials) CheckRevocation(peer Identity) error {
	name, remedy := peer.Name, ""
	if peer.Role.IsNode() {
		name = core.NodeName(peer.Name.GetCredentialName())
		remedy = ", because the node was removed or replaced: it needs a new one from `gulmora node add`, or from a join with an empty --dir"
	}
	if peer.Generation < c.GetRevocations()[name] {
		return fmt.Errorf("the certificate of %s %w%s", peer, ErrRevoked, remedy)
	}
	return nil
}
