package cli

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/model/store"
)

func TestModelUsageErrors(t *testing.T) {
	t.Chdir(t.TempDir())
	for arguments, expected := range map[string]string{
		"generate out":                                   "[size from] is required",
		"generate out --size 1MB --changed 0.1":          "--changed needs --from",
		"generate out --from in --changed 10":            "changed fraction 10 must be from 0 to 1",
		"generate out --size 1MB --drift 1e-3":           "--drift needs --from",
		"generate out --from in --reshard --changed 0.1": "--changed applies only to random bytes",
		"push in":                            `"name" not set`,
		"push in --name ../v1":               `name "../v1" must be`,
		"push in --name v1 --block-size 1MB": "block size 1000000 must be a power of two",
		"push in --name v1 --hash md5":       `hash algorithm "md5" is unknown`,
	} {
		var errorOutput strings.Builder
		require.Equal(t, exitUsage, Execute(t.Context(), strings.Fields("model "+arguments), io.Discard, &errorOutput), arguments)
		require.Contains(t, errorOutput.String(), expected)
	}
}

func TestPushFlagsOfARolloutAreChecked(t *testing.T) {
	for arguments, expected := range map[string]string{
		"v2 --base in":                  "--base needs --push",
		"v2 --push=":                    "--push is empty",
		"../v2 --push in":               `name "../v2" must be`,
		"v2 --push in --block-size 1MB": "must be a power of two",
	} {
		var errorOutput strings.Builder
		require.Equal(t, exitUsage, Execute(t.Context(), strings.Fields("rollout start "+arguments), io.Discard, &errorOutput), arguments)
		require.Contains(t, errorOutput.String(), expected)
	}
}

func TestModelCommandsOnRealCluster(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{Topology: labtest.NewTopology()})
	cache := t.TempDir()
	blobs, snapshot := filepath.Join(cache, "blobs"), filepath.Join(cache, "snapshots", "revision")
	lab.Run(t, "model", "generate", blobs, "--size", "3 MiB", "--seed", "7")
	require.NoError(t, os.MkdirAll(snapshot, 0o700))
	require.NoError(t, os.Symlink("../../blobs/weights-00001.bin", filepath.Join(snapshot, "model.safetensors")))
	pushDirectory := func(directory, name string) core.Digest {
		var result pushResult
		require.NoError(t, json.Unmarshal([]byte(lab.Run(t, "model", "push", directory, "--name", name, "--json")), &result))
		return result.Digest
	}
	snapshotDigest, unusedDigest := pushDirectory(snapshot, "snapshot"), pushDirectory(blobs, "unused")

	require.NoError(t, os.CopyFS(snapshot, fstest.MapFS{".git/config": {Data: []byte("token")}}))
	output, err := lab.NewCommand(t.Context(), "model", "push", snapshot, "--name", "snapshot").CombinedOutput()
	require.NoError(t, err)
	require.Contains(t, string(output), `Left out hidden files and caches: [".git"]`)
	require.NoError(t, os.WriteFile(filepath.Join(snapshot, "truncated.gguf"), []byte("GGUF"), 0o600))
	output, err = lab.NewCommand(t.Context(), "model", "push", snapshot, "--name", "truncated").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), `"truncated.gguf": it is truncated`)

	_, err = lab.Operator.RollOutVersion(t.Context(), "snapshot")
	require.NoError(t, err)
	_, staged, err := store.InspectVersion(lab.File.NodesWithRole(core.RoleWorker)[0].DataDir, snapshotDigest)
	require.NoError(t, err)
	info, err := os.Lstat(filepath.Join(staged, "model.safetensors"))
	require.NoError(t, err)
	require.True(t, info.Mode().IsRegular())
	require.EqualValues(t, 3<<20, info.Size())
	require.Regexp(t, `snapshot +`+snapshotDigest.Short()+` +3.14 MB +2/2 +4 +current`, lab.Run(t, "model", "list"))

	output, err = lab.NewCommand(t.Context(), "model", "remove", "snapshot").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "current")

	lab.Run(t, "lab", "fault", "kill", "origin2")
	require.Regexp(t, `(?s)unused .* 1/2 .*Problem: origin origin2`, lab.Run(t, "model", "list"))
	lab.Run(t, "model", "remove", "unused")
	lab.Run(t, "lab", "fault", "start", "origin2")
	for _, origin := range lab.File.NodesWithRole(core.RoleOrigin) {
		require.Eventually(t, func() bool {
			_, _, err := store.InspectVersion(origin.DataDir, unusedDigest)
			return os.IsNotExist(err)
		}, labtest.Timeout, 20*time.Millisecond)
	}
	require.Equal(t, unusedDigest, pushDirectory(blobs, "unused"))
}
