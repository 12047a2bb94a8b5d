package pki

import (
	"fmt"

	"github.com/gulmora/gulmora/internal/core"
)

// Revocations maps the name of an operator credential or a join token to its lowest valid generation.
type Revocations map[core.NodeName]uint64

// SetRevocations replaces the list that CheckRevocation uses. The caller must not modify it afterward.
func (c *Credentials) SetRevocations(revocations Revocations) { c.revocations.Store(&revocations) }

// GetRevocations returns the last argument of SetRevocations.
func (c *Credentials) GetRevocations() Revocations {
	if revocations := c.revocations.Load(); revocations != nil {
		return *revocations
	}
	return nil
}

// CheckRevocation returns an error if the certificate of peer is revoked.
func (c *Credentials) CheckRevocation(peer Identity) error {
	if !peer.Role.IsNode() && peer.Generation < c.GetRevocations()[peer.Name] {
		return fmt.Errorf("the certificate of %s is revoked", peer)
	}
	return nil
}
