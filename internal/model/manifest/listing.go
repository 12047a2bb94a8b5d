package manifest

import (
	"fmt"
	"slices"
	"strings"
)

// ErrFileCount means that a model has more than MaxFileCount files.
var ErrFileCount = fmt.Errorf("file count exceeds the limit of %d", MaxFileCount)

// excludedNames are the private state of version control and of download tools. It
// holds credentials and second copies of the weights, and it differs between clones.
var excludedNames = []string{
	".git", ".git-credentials", ".hg", ".svn", ".bzr", ".jj", ".sl", ".dvc",
	".cache", ".huggingface", ".locks", ".no_exist", "__pycache__",
	"._____temp", ".mdl", ".msc", ".mv", // ModelScope
}

// Listing collects the files of a Storage.
type Listing struct {
	revisions map[string]Revision
	excluded  map[string]bool
}

// AddFile records a file, or its exclusion. It returns ErrFileCount past the limit.
func (l *Listing) AddFile(path string, revision Revision) error {
	if excluded := findExcludedPrefix(path); excluded != "" {
		l.excluded[excluded] = true
		return nil
	}
	if len(l.revisions) == MaxFileCount {
		return ErrFileCount
	}
	l.revisions[path] = revision
	return nil
}

// RemoveEmptyParents removes each empty file that has the name of a directory in path.
func (l *Listing) RemoveEmptyParents(path string) {
	for index, character := range path {
		if revision, found := l.revisions[path[:index]]; character == '/' && found && revision.Size == 0 {
			delete(l.revisions, path[:index])
		}
	}
}

// IsExcludedPath reports whether a version leaves out the relative path.
func IsExcludedPath(path string) bool { return findExcludedPrefix(path) != "" }

// findExcludedPrefix returns path up to its first element among excludedNames, or "".
func findExcludedPrefix(path string) string {
	elements := strings.Split(path, "/")
	index := slices.IndexFunc(elements, func(element string) bool { return slices.Contains(excludedNames, strings.ToLower(element)) })
	return strings.Join(elements[:index+1], "/")
}
