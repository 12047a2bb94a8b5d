package topology

import (
	"maps"

	"go.yaml.in/yaml/v4"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
)

// Settings holds, for each role, keys of that role's configuration section.
type Settings map[core.Role]yamlfile.Settings

// Merge returns s with overrides applied. Nested mappings merge key by key.
// Neither operand is modified.
func (s Settings) Merge(overrides Settings) Settings {
	merged := make(Settings)
	maps.Copy(merged, s)
	for role, section := range overrides {
		merged[role] = s[role].Merge(section)
	}
	return merged
}

// UnmarshalYAML merges node into the existing settings.
func (s *Settings) UnmarshalYAML(node *yaml.Node) error {
	var overrides map[core.Role]yamlfile.Settings
	if err := node.Decode(&overrides); err != nil {
		return err
	}
	*s = s.Merge(overrides)
	return nil
}
