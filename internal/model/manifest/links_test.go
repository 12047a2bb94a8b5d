package manifest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func createLinks(t *testing.T, directory string, targets map[string]string) {
	t.Helper()
	for name, target := range targets {
		require.NoError(t, os.Symlink(target, filepath.Join(directory, name)))
	}
}

func TestLinkToAFileThatIsNotVisibleInTheModelIsRefused(t *testing.T) {
	const snapshot = "hub/repository/snapshots/revision"
	for name, links := range map[string]map[string]string{
		"outside file":              {"notes": "../../../../secret"},
		"outside directory":         {"notes": "../../../other"},
		"name with the same prefix": {"notes": "../revision2/file"},
		"hidden file":               {"notes": ".env"},
		"hidden directory":          {"notes": ".git/config"},
		"chain":                     {"notes": ".link", ".link": "../../../../secret"},
		"other repository":          {"notes": "../../../other/blobs/1f"},
		"blob that is a link":       {"notes": "../../blobs/2e", "../../blobs/2e": "../../../secret"},
		"unmarked shared blobs":     {"notes": "../../../blobs/3d/3d"},
	} {
		root := writeFiles(t, map[string]string{
			"secret": "key", "hub/other/blobs/1f": "key", "hub/blobs/3d/3d": "key", "hub/repository/blobs/1f": "tensors",
			snapshot + "/.env": "key", snapshot + "/.git/config": "key", snapshot + "2/file": "key",
		})
		createLinks(t, filepath.Join(root, snapshot), links)
		storage, err := OpenDirectory(filepath.Join(root, snapshot))
		require.NoError(t, err)
		_, err = Scan(storage, SelectVisible)
		require.ErrorContains(t, err, `symbolic link "notes" leads to`, name)
		_, err = Scan(storage, SelectLegacy)
		require.NoError(t, err, name)
	}
}

func TestLinksInsideTheModelOrToItsBlobsAreFollowed(t *testing.T) {
	const snapshot = ".cache/repository/snapshots/revision"
	root := writeFiles(t, map[string]string{
		".cache/blobs/" + sharedBlobsMarkerName: "1\n", ".cache/blobs/3d/3d": "shared", ".cache/repository/blobs/1f": "own", snapshot + "/q4/file": "a",
	})
	directory := filepath.Join(root, snapshot)
	createLinks(t, directory, map[string]string{
		"q4/own": "../../../blobs/1f", "shared": "../../blobs/2e", "../../blobs/2e": "../../blobs/3d/3d", "default": filepath.Join(directory, "q4"), ".env": "/absent",
	})
	createLinks(t, root, map[string]string{"working": filepath.Join(directory, "q4")})
	t.Chdir(filepath.Join(root, "working"))
	for location, expected := range map[string][]File{
		"..":        {{"default/file", 1}, {"default/own", 3}, {"q4/file", 1}, {"q4/own", 3}, {"shared", 6}},
		".":         {{"file", 1}, {"own", 3}},
		"../shared": {{"shared", 6}},
	} {
		require.Equal(t, expected, buildManifest(t, location, Options{}).Files(), location)
	}
}
