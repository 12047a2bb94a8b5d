package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/yamlfile"
)

func newFakeEngineConfig() Config {
	config := DefaultConfig()
	config.Engine.Type = EngineFake
	return config
}

func TestValidateNamesTheKey(t *testing.T) {
	require.NoError(t, newFakeEngineConfig().Validate())
	for message, change := range map[string]func(*Config){
		"slots 0":                             func(c *Config) { c.SlotCount = 0 },
		"resident_version_limit 0":            func(c *Config) { c.ResidentVersionLimit = 0 },
		`engine: type "vllm"`:                 func(c *Config) { c.Engine.Type = "vllm" },
		"engine: fake: token_interval":        func(c *Config) { c.Engine.Fake.TokenInterval = 0 },
		"engine: openai: command is required": func(c *Config) { c.Engine.Type = EngineOpenAI },
		`command is set, but type is "fake"`:  func(c *Config) { c.Engine.OpenAI.Command = []string{"serve"} },
	} {
		config := newFakeEngineConfig()
		change(&config)
		require.ErrorContains(t, config.Validate(), message)
	}
}

func TestEngineTypeIgnoresLetterCase(t *testing.T) {
	config := DefaultConfig()
	require.NoError(t, yamlfile.Decode([]byte(`engine: {type: OpenAI, openai: {command: [serve, "{directory}", "{port}"]}}`), &config))
	require.Equal(t, EngineOpenAI, config.Engine.Type)
}
