package manifest

import (
	"fmt"
	"os"
	"path/filepath"
)

// sharedBlobsMarkerName is in the directory of the blobs that all repositories of a Hugging Face cache share.
const sharedBlobsMarkerName = ".huggingface-shared-blobs"

// checkLink fails if the symbolic link at relativePath would publish a file that is not visible in directory.
func checkLink(directory, relativePath string) error {
	directory, err := resolveAbsolutePath(directory)
	if err != nil {
		return err
	}
	target, err := resolveAbsolutePath(filepath.Join(directory, relativePath))
	if err != nil {
		return err
	}
	for _, root := range append(listBlobDirectories(directory), directory) {
		if inner, err := filepath.Rel(root, target); err == nil && filepath.IsLocal(inner) && SelectVisible.FindExcludedPrefix(inner) == "" {
			return nil
		}
	}
	return fmt.Errorf("symbolic link %q leads to %q, which is hidden or outside the directory, and every machine would get it: "+
		"delete the link, or replace it with a hard link or a copy", relativePath, target)
}

// resolveAbsolutePath also resolves the links in the working directory's name.
func resolveAbsolutePath(path string) (string, error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

// listBlobDirectories returns where the links of directory may lead if it is in a Hugging Face cache's REPOSITORY/snapshots/REVISION.
func listBlobDirectories(directory string) []string {
	for ; directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		if snapshots := filepath.Dir(directory); filepath.Base(snapshots) == "snapshots" {
			own, shared := filepath.Join(snapshots, "../blobs"), filepath.Join(snapshots, "../../blobs")
			if _, err := os.Lstat(filepath.Join(shared, sharedBlobsMarkerName)); err == nil {
				return []string{own, shared}
			}
			return []string{own}
		}
	}
	return nil
}
