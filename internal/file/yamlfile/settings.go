package yamlfile

import (
	"maps"
	"strings"

	"go.yaml.in/yaml/v4"
)

// Settings is a YAML mapping that one file passes on to another. It keeps the
// text of each scalar, because only the final reader knows the scalar's type:
// 1.10 is a number in one field and a version string in another.
type Settings map[string]Value

// Value is one value in Settings. At most one field is set; the zero Value is null.
type Value struct {
	mapping  Settings
	sequence []Value
	// leaf is a scalar's *yaml.Node, or the Go value that was passed to Settings.With.
	leaf any
}

// With returns a copy of s in which path, a list of keys joined by dots, has value.
func (s Settings) With(path string, value any) Settings {
	key, rest, isNested := strings.Cut(path, ".")
	if isNested {
		return s.Merge(Settings{key: {mapping: Settings{}.With(rest, value)}})
	}
	return s.Merge(Settings{key: {leaf: value}})
}

// Merge returns s with overrides applied, key by key in nested mappings.
// A key without a value overrides nothing. It modifies neither.
func (s Settings) Merge(overrides Settings) Settings {
	merged := Settings{}
	maps.Copy(merged, s)
	for key, value := range overrides {
		switch {
		case value.mapping != nil:
			value.mapping = merged[key].mapping.Merge(value.mapping)
		case value.sequence == nil && value.leaf == nil:
			value = merged[key]
		}
		merged[key] = value
	}
	return merged
}

// capturedNode receives the node that is being decoded, with aliases resolved.
type capturedNode struct{ node *yaml.Node }

// UnmarshalYAML stores node.
func (c *capturedNode) UnmarshalYAML(node *yaml.Node) error {
	c.node = node
	return nil
}

// UnmarshalYAML takes a function, not a node, so that the document's decoder
// expands aliases and merge keys within its own limits.
func (v *Value) UnmarshalYAML(decode func(any) error) error {
	var captured capturedNode
	if err := decode(&captured); err != nil {
		return err
	}
	switch node := captured.node; node.Kind {
	case yaml.MappingNode:
		return decode(&v.mapping)
	case yaml.SequenceNode:
		return decode(&v.sequence)
	default:
		v.leaf = &yaml.Node{Kind: yaml.ScalarNode, Style: node.Style, Tag: node.Tag, Value: node.Value}
		return nil
	}
}

// MarshalYAML returns the field of v that is set.
func (v Value) MarshalYAML() (any, error) {
	switch {
	case v.mapping != nil:
		return v.mapping, nil
	case v.sequence != nil:
		return v.sequence, nil
	default:
		return v.leaf, nil
	}
}

// Normalize returns v as maps, slices and scalars. A scalar that has more than
// its value in its text, as 1.10 has for a field of type string, becomes that text.
func (v Value) Normalize() any {
	switch node, isNode := v.leaf.(*yaml.Node); {
	case v.mapping != nil:
		mapping := map[string]any{}
		for key, value := range v.mapping {
			mapping[key] = value.Normalize()
		}
		return mapping
	case v.sequence != nil:
		sequence := make([]any, len(v.sequence))
		for index, value := range v.sequence {
			sequence[index] = value.Normalize()
		}
		return sequence
	case isNode:
		var value any
		if node.Load(&value) == nil {
			if encoded, err := Encode(value); err == nil && strings.TrimSpace(string(encoded)) == node.Value {
				return value
			}
		}
		return node.Value
	default:
		return v.leaf
	}
}
