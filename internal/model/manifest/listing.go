package manifest

import (
	"fmt"
	"slices"
	"strings"
)

// ErrFileCount means that a model has more than MaxFileCount files.
var ErrFileCount = fmt.Errorf("file count exceeds the limit of %d", MaxFileCount)

// Selection decides which files of a Storage belong to a version.
type Selection int

const (
	// SelectVisible leaves hidden files out, and refuses links that leave the model. Both can hold credentials.
	SelectVisible Selection = iota
	// SelectLegacy is the selection of releases below cluster version 6, which leaves out only legacyExcludedNames
	// and follows every link. It reproduces the versions that they stored, and must not create one.
	SelectLegacy
)

// bytecodeDirectoryName is left out because its content differs between copies of a model.
const bytecodeDirectoryName = "__pycache__"

var legacyExcludedNames = []string{
	".git", ".git-credentials", ".hg", ".svn", ".bzr", ".jj", ".sl", ".dvc",
	".cache", ".huggingface", ".locks", ".no_exist", "._____temp", ".mdl", ".msc", ".mv",
}

// FindExcludedPrefix returns the relative path up to its first element that s leaves out, or "".
func (s Selection) FindExcludedPrefix(path string) string {
	elements := strings.Split(path, "/")
	index := slices.IndexFunc(elements, func(element string) bool {
		// Validation refuses a path with . or .. elements.
		isHidden := strings.HasPrefix(element, ".") && element != "." && element != ".."
		return strings.EqualFold(element, bytecodeDirectoryName) ||
			isHidden && (s == SelectVisible || slices.Contains(legacyExcludedNames, strings.ToLower(element)))
	})
	return strings.Join(elements[:index+1], "/")
}

// Listing collects the files of a Storage.
type Listing struct {
	selection Selection
	revisions map[string]Revision
	excluded  map[string]bool
}

// AddFile records a file, or its exclusion. It returns ErrFileCount past the limit.
func (l *Listing) AddFile(path string, revision Revision) error {
	if excluded := l.selection.FindExcludedPrefix(path); excluded != "" {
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
