package node

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/statefile"
)

const (
	// controlsFile has the registered control nodes that a joined worker saw last. Its configuration keeps those
	// of its token, and no router contacts it while it is not registered.
	controlsFile          = "controls.json"
	controlsFormatVersion = 1
)

// loadControls tolerates a corrupt file, because the next registry replaces it.
func (n *Node) loadControls() (err error) {
	if n.Credentials.IsJoined() {
		n.storedControls, err = statefile.Read[[]core.Member](filepath.Join(n.Config.DataDir, controlsFile), controlsFormatVersion)
	}
	if errors.Is(err, statefile.ErrCorrupt) {
		n.Logger.Error("stored control nodes ignored", "error", err)
		n.storedControls, err = nil, nil
	}
	return err
}

// storeControls keeps controlsFile equal to the registry until ctx ends, and then returns nil.
func (n *Node) storeControls(ctx context.Context) error {
	registered := controlapi.MemberCache{Roles: []core.Role{core.RoleControl}}
	written := n.storedControls
	n.registryChanged.Serve(ctx, time.Minute, func() error {
		controls := registered.List(n.registry.Load())
		if !n.Credentials.IsJoined() || slices.Equal(controls, written) {
			return nil
		}
		err := statefile.Write(filepath.Join(n.Config.DataDir, controlsFile), controlsFormatVersion, controls)
		if err == nil {
			written = controls
		}
		return err
	}, func(err error) { n.Logger.Error("control nodes not stored", "error", err) })
	return nil
}

// addKnownControls appends the stored and the configured control nodes that controls lacks.
func (n *Node) addKnownControls(controls []core.Member) []core.Member {
	for _, known := range slices.Concat(n.storedControls, n.Config.Controls) {
		if !slices.Contains(controls, known) {
			controls = append(controls, known)
		}
	}
	return controls
}
