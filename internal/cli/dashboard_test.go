package cli

import (
	"bufio"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

func TestDashboardPassesItsSecretToTheBrowserInAPrivateFile(t *testing.T) {
	directory := t.TempDir()
	for _, opener := range []string{"xdg-open", "open"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, opener), []byte("#!/bin/sh\necho \"$@\" >\"${0%/*}/arguments\"\n"), 0o700))
	}
	t.Setenv("PATH", directory)
	descriptionPath := filepath.Join(directory, "fleet.yaml")
	require.NoError(t, os.WriteFile(descriptionPath, []byte("nodes: [{name: c, role: control, site: s, address: '127.0.0.1:1'}]"), 0o600))
	require.Equal(t, exitSuccess, Execute(t.Context(), []string{"init", descriptionPath, "--dir", directory}, t.Output(), t.Output()))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reader, writer := io.Pipe()
	go func() {
		Execute(ctx, []string{"dashboard", "--cluster", filepath.Join(directory, clusterfile.Name)}, writer, io.Discard)
		_ = writer.Close()
	}()
	line, err := bufio.NewReader(reader).ReadString('\n')
	require.NoError(t, err)
	url := strings.TrimSpace(line[strings.Index(line, "http://"):])
	var arguments []byte
	require.Eventually(t, func() bool {
		arguments, _ = os.ReadFile(filepath.Join(directory, "arguments"))
		return len(arguments) > 0
	}, time.Minute, 10*time.Millisecond)
	path := strings.TrimSpace(string(arguments))
	require.NotContains(t, path, filepath.Base(url))
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(page), "url="+url)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())

	cancel()
	_, _ = io.Copy(io.Discard, reader)
	require.NoFileExists(t, path)
}
