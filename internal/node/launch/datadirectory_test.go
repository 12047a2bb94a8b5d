package launch

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
)

func TestNodesCannotShareADataDirectory(t *testing.T) {
	slowtest.SkipIfShort(t)
	directory := t.TempDir()
	runNode := func(role core.Role) error {
		path := filepath.Join(t.TempDir(), "node.yaml")
		config := fmt.Sprintf(`{role: %s, name: n, site: a, listen: "127.0.0.1:1", data_dir: %q, tls: {ca: a, certificate: b, key: c},
			worker: {engine: {type: fake}}, controls: [{name: c, role: control, site: a, address: "127.0.0.1:1"}]}`, role, directory)
		require.NoError(t, os.WriteFile(path, []byte(config), 0o600))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		return Run(ctx, role, path, Dependencies{})
	}
	lock, err := lockDataDirectory(t.Context(), directory, core.RoleRouter)
	require.NoError(t, err)
	require.ErrorContains(t, runNode(core.RoleOrigin), "in use by another running node")
	require.NoError(t, lock.Close())

	require.NoError(t, os.WriteFile(filepath.Join(directory, "pushes.json"), nil, 0o600))
	require.ErrorContains(t, runNode(core.RoleWorker), "has an origin's versions")
	require.ErrorIs(t, runNode(core.RoleOrigin), os.ErrNotExist, "the origin gets as far as its certificate")
}
