// Package release reads the optional file that gives a version its engine
// settings and its checks. The file is part of the version's digest, so it rolls
// out and back with the weights.
package release

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// FileName is the file's path in a version.
const FileName = "gulmora-release.yaml"

const (
	formatVersion = 1
	// maxFileSize also bounds each request after its aliases are expanded.
	maxFileSize   = 1 << 20
	maxCheckCount = 100
)

// similarNamePattern matches names that would otherwise be ignored silently.
var similarNamePattern = regexp.MustCompile(`(?i)^\.?gulmora[-_.]?release\.(ya?ml|json)(\.txt)?$`)

// Release is the content of the file.
type Release struct {
	// FormatVersion is 0 if the version has no file.
	FormatVersion int `yaml:"format_version"`
	// Engine names one of the worker's commands. The default is its unnamed command.
	Engine    string    `yaml:"engine"`
	Arguments Arguments `yaml:"arguments"`
	// IsBaseModel means that the model has no chat template.
	IsBaseModel bool    `yaml:"base_model"`
	Checks      []Check `yaml:"checks"`
}

// HasFile reports whether the version has a release file.
func (r Release) HasFile() bool { return r.FormatVersion != 0 }

// Validate reports the first invalid key.
func (r Release) Validate() error {
	if err := core.CheckFormatVersion(r.FormatVersion, formatVersion); err != nil {
		return err
	}
	if r.Engine != "" {
		if err := core.ValidateName(r.Engine); err != nil {
			return fmt.Errorf("engine must be a key of the workers' engine.openai.commands: %w", err)
		}
	}
	if _, err := r.Arguments.parseOptions(); err != nil {
		return fmt.Errorf("arguments: %w", err)
	}
	if len(r.Checks) > maxCheckCount {
		return fmt.Errorf("checks has %d entries, above the limit of %d", len(r.Checks), maxCheckCount)
	}
	for index, check := range r.Checks {
		if err := check.validate(); err != nil {
			return fmt.Errorf("checks[%d]: %w", index, err)
		}
	}
	return nil
}

// Read returns the release of the version that has files, or the zero Release if it has none.
func Read(files []manifest.File, readFile func(fileIndex int) ([]byte, error)) (Release, error) {
	for index, file := range files {
		if file.Path != FileName {
			continue
		}
		if file.Size > maxFileSize {
			return Release{}, fmt.Errorf("%s has %d bytes, above the limit of %d", FileName, file.Size, maxFileSize)
		}
		decoded := Release{FormatVersion: formatVersion}
		content, err := readFile(index)
		if err == nil {
			err = yamlfile.DecodeStored(content, &decoded)
		}
		if err != nil {
			return Release{}, fmt.Errorf("%s: %w", FileName, err)
		}
		return decoded, nil
	}
	return Release{}, nil
}

// ValidateSource checks the release file of a model that is about to be pushed.
func ValidateSource(source manifest.ModelReader) error {
	files := source.Files()
	for _, file := range files {
		if file.Path != FileName && similarNamePattern.MatchString(file.Path) {
			return fmt.Errorf("workers would ignore %q: rename it to %s", file.Path, FileName)
		}
	}
	var content []byte
	decoded, err := Read(files, func(fileIndex int) (_ []byte, err error) {
		content, err = manifest.ReadFile(source, fileIndex)
		return content, err
	})
	if err != nil || !decoded.HasFile() {
		return err
	}
	return checkHasValues(content)
}

// checkHasValues refuses what a failed template or a truncated copy leaves, because the
// version would roll out without its checks. Read accepts it, for versions that are already stored.
func checkHasValues(content []byte) error {
	var values map[string]any
	if err := yamlfile.Decode(content, &values); err != nil {
		return fmt.Errorf("%s: %w", FileName, err)
	}
	if len(values) == 0 {
		return fmt.Errorf("%s is empty: add the version's settings and checks, or delete the file", FileName)
	}
	if path := findNullValue(values); path != "" {
		return fmt.Errorf("%s: %s is empty: give it a value, in quotes if that starts with # or is null, or delete it", FileName, path[1:])
	}
	return nil
}

// findNullValue returns the path, such as .checks[0].expect, of the first null outside a request, or "".
func findNullValue(parent any) string {
	findInChild := func(name string, child any) string {
		if path := findNullValue(child); child == nil || path != "" {
			return name + path
		}
		return ""
	}
	var path string
	switch parent := parent.(type) {
	case []any:
		for index, item := range parent {
			path = cmp.Or(path, findInChild(fmt.Sprintf("[%d]", index), item))
		}
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(parent)) {
			if key != "request" {
				path = cmp.Or(path, findInChild("."+key, parent[key]))
			}
		}
	}
	return path
}
