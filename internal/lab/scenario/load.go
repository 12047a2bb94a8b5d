package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
)

// FormatVersion is the version of the scenario format.
const FormatVersion = 1

const (
	maxExtendsDepth = 8
	maxCaseCount    = 1000
)

// document is the content of one scenario file.
type document struct {
	FormatVersion int `yaml:"format_version"`
	// Extends is the path, relative to this file, of the file that it modifies.
	Extends string `yaml:"extends"`
	// Matrix lists dimensions, each a list of named partial scenarios. The file
	// has one case for each way to take one entry from every dimension.
	Matrix   [][]yaml.Node `yaml:"matrix"`
	Scenario Scenario      `yaml:",inline"`
}

// layer decodes the keys of a file or of a matrix entry over a scenario.
type layer func(*Scenario) error

// Load returns the validated cases of the scenario file at path. A file
// without a matrix has one case.
func Load(path string) ([]Scenario, error) {
	layers, matrix, err := readLayers(path, maxExtendsDepth)
	if err != nil {
		return nil, err
	}
	combinations := [][]layer{layers}
	for _, dimension := range matrix {
		if len(dimension) == 0 || len(combinations)*len(dimension) > maxCaseCount {
			return nil, fmt.Errorf("%s: matrix must have between 1 and %d cases", path, maxCaseCount)
		}
		var extended [][]layer
		for _, combination := range combinations {
			for _, entry := range dimension {
				extended = append(extended, append(slices.Clone(combination), entry))
			}
		}
		combinations = extended
	}
	cases := make([]Scenario, len(combinations))
	names := make(map[string]bool)
	for index, combination := range combinations {
		if cases[index], err = applyLayers(combination); err != nil {
			return nil, err
		}
		name := cases[index].Name
		if names[name] {
			return nil, fmt.Errorf("%s: matrix has two cases named %q", path, name)
		}
		names[name] = true
		if err := cases[index].Validate(); err != nil {
			return nil, fmt.Errorf("%s: scenario %s: %w", path, name, err)
		}
	}
	return cases, nil
}

// Parse returns the scenario in content, which has neither `extends` nor `matrix`.
func Parse(content []byte) (Scenario, error) {
	file := document{Scenario: Default()}
	if err := yamlfile.Decode(content, &file); err != nil {
		return Scenario{}, err
	}
	if file.Extends != "" || file.Matrix != nil {
		return Scenario{}, errors.New("extends and matrix are only valid in a file")
	}
	return file.Scenario, file.Scenario.Validate()
}

// Validate checks the format version. The scenario may still be partial.
func (d *document) Validate() error { return core.CheckFormatVersion(d.FormatVersion, FormatVersion) }

// readLayers returns a layer for each file in the chain of `extends`, base
// first, and the matrix dimensions of all of them.
func readLayers(path string, remainingDepth int) (layers []layer, matrix [][]layer, err error) {
	var file document
	if err := yamlfile.Load(path, &file); err != nil {
		return nil, nil, err
	}
	if file.Extends != "" {
		if remainingDepth == 0 {
			return nil, nil, fmt.Errorf("%s: extends is circular or more than %d files deep", path, maxExtendsDepth)
		}
		if err := core.ResolvePaths(path, &file.Extends); err != nil {
			return nil, nil, err
		}
		if layers, matrix, err = readLayers(file.Extends, remainingDepth-1); err != nil {
			return nil, nil, err
		}
	}
	for _, dimension := range file.Matrix {
		entries := make([]layer, len(dimension))
		for index := range dimension {
			entries[index] = newMatrixLayer(path, &dimension[index])
		}
		matrix = append(matrix, entries)
	}
	return append(layers, newFileLayer(path)), matrix, nil
}

func newFileLayer(path string) layer {
	return func(scenario *Scenario) error {
		file := document{Scenario: *scenario}
		file.Scenario.Name = ""
		err := yamlfile.Load(path, &file)
		*scenario = file.Scenario
		scenario.Name = cmp.Or(scenario.Name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
		return err
	}
}

func newMatrixLayer(path string, entry *yaml.Node) layer {
	return func(scenario *Scenario) error {
		prefix := scenario.Name
		scenario.Name = ""
		if err := entry.Load(scenario, yaml.WithKnownFields()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if err := core.ValidateName(scenario.Name); err != nil {
			return fmt.Errorf("%s: matrix entry at line %d: %w", path, entry.Line, err)
		}
		scenario.Name = prefix + "/" + scenario.Name
		return nil
	}
}

// applyLayers decodes each layer over the result of the previous ones. Mappings
// merge and lists are replaced, except that steps and windows merge by name.
func applyLayers(layers []layer) (Scenario, error) {
	scenario := Default()
	for _, decodeLayer := range layers {
		if err := decodeLayer(&scenario); err != nil {
			return Scenario{}, err
		}
	}
	return scenario, nil
}

// NamedList is a list whose entries have distinct names.
type NamedList[Entry interface{ getName() string }] []Entry

func (s Step) getName() string   { return s.Name }
func (w Window) getName() string { return w.Name }

// UnmarshalYAML decodes each entry of node over the existing entry of the same
// name, or appends it.
func (l *NamedList[Entry]) UnmarshalYAML(node *yaml.Node) error {
	var entries []Entry
	if err := node.Load(&entries, yaml.WithKnownFields()); err != nil {
		return err
	}
	if len(entries) > maxEntryCount {
		return fmt.Errorf("the list has %d entries, the limit is %d", len(entries), maxEntryCount)
	}
	for entryIndex, entry := range entries {
		hasName := func(other Entry) bool { return other.getName() == entry.getName() }
		if entry.getName() == "" || slices.ContainsFunc(entries[:entryIndex], hasName) {
			return fmt.Errorf("entry at line %d: name %q is empty or repeated", node.Content[entryIndex].Line, entry.getName())
		}
		if index := slices.IndexFunc(*l, hasName); index < 0 {
			*l = append(*l, entry)
		} else if err := node.Content[entryIndex].Load(&(*l)[index]); err != nil {
			return err
		}
	}
	return nil
}
