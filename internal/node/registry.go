package node

import (
	"errors"
	"maps"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/statefile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
)

const (
	revocationsFile          = "revocations.json"
	revocationsFormatVersion = 1
)

// loadRevocations tolerates a corrupt file, because the next registry replaces it.
func (n *Node) loadRevocations() error {
	revocations, err := statefile.Read[pki.Revocations](filepath.Join(n.Config.DataDir, revocationsFile), revocationsFormatVersion)
	if errors.Is(err, statefile.ErrCorrupt) {
		n.Logger.Error("stored revocations ignored", "error", err)
		return nil
	}
	n.Credentials.SetRevocations(revocations)
	return err
}

// ApplyRegistry must receive each registry that the role does. Calls must not be concurrent.
func (n *Node) ApplyRegistry(registry *controlv1.Registry) {
	if n.registry.Swap(registry).GetLogIndex() != registry.GetLogIndex() || n.hasUnstoredRevocations {
		n.applyRevocations(registry)
	}
}

// ListControls returns the registered control nodes, or the configured ones until a registry arrives.
func (n *Node) ListControls() []core.Member {
	if controls := controlapi.ListMembers(n.registry.Load(), core.RoleControl); len(controls) > 0 {
		return controls
	}
	return n.Config.Controls
}

// applyRevocations makes the node refuse the credentials that registry has
// revoked, also after a restart or an older registry.
func (n *Node) applyRevocations(registry *controlv1.Registry) {
	known, revocations := n.Credentials.GetRevocations(), pki.Revocations{}
	maps.Copy(revocations, known)
	for _, credential := range registry.GetAccess().GetCredentials() {
		if name := core.NodeName(credential.GetName()); credential.GetGeneration() > known[name] {
			revocations[name] = credential.GetGeneration()
		}
	}
	if maps.Equal(revocations, known) && !n.hasUnstoredRevocations {
		return
	}
	n.Credentials.SetRevocations(revocations)
	err := statefile.Write(filepath.Join(n.Config.DataDir, revocationsFile), revocationsFormatVersion, revocations)
	if n.hasUnstoredRevocations = err != nil; n.hasUnstoredRevocations {
		n.Logger.Error("revocations not stored", "error", err)
	}
}
