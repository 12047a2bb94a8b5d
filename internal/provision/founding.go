package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// foundingMarkerFile exists from the first write of a new fleet until its description is stored.
// deploy/stage-node installs nothing meanwhile, so a repetition may replace the founding state.
const foundingMarkerFile = ".founding"

// beginFounding reports whether directory needs a new fleet's API keys and founding state.
// Only an empty directory or foundingMarkerFile permits them, never a missing file.
func beginFounding(directory string) (isNewFleet bool, err error) {
	if err := yamlfile.Load(filepath.Join(directory, descriptionFile), &replacedDescription{}); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if len(listMatches(directory, clusterfile.Name)) > 0 {
		return false, nil
	}
	if len(listMatches(directory, foundingMarkerFile)) > 0 {
		for _, seed := range listMatches(directory, path.Join(nodesDirectory, "*", seedDirectory), path.Join(removedDirectory, "*", seedDirectory)) {
			err = errors.Join(err, os.RemoveAll(seed))
		}
		return true, err
	}
	if existing := listMatches(directory, authorityDirectory+"/*", defaultKey.getSecretPath(""), path.Join(nodesDirectory, "*", ConfigFile)); len(existing) > 0 {
		return false, fmt.Errorf("%s belongs to a fleet, but %s and %s are missing: if that fleet is installed, copy its description to %s; otherwise use a new --dir",
			existing[0], descriptionFile, clusterfile.Name, filepath.Join(directory, descriptionFile))
	}
	return true, cmp.Or(disk.UpdateFile(filepath.Join(directory, foundingMarkerFile), nil, 0o600), disk.SyncPath(disk.System{}, directory))
}

// finishFounding requires the stored description.
func finishFounding(directory string) error {
	if len(listMatches(directory, foundingMarkerFile)) == 0 {
		return nil
	}
	if err := disk.SyncPath(disk.System{}, directory); err != nil {
		return err
	}
	return os.Remove(filepath.Join(directory, foundingMarkerFile))
}

// listMatches returns the paths below directory that match one of patterns. The name of directory is no pattern.
func listMatches(directory string, patterns ...string) (paths []string) {
	for _, pattern := range patterns {
		matches, _ := fs.Glob(os.DirFS(directory), pattern)
		for _, match := range matches {
			paths = append(paths, filepath.Join(directory, match))
		}
	}
	return paths
}
