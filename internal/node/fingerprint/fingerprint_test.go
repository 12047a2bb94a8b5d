package fingerprint

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func hashSettings(t *testing.T, content string) string {
	hash, err := HashSettings([]byte(content))
	require.NoError(t, err)
	return hash
}

func TestEachTextOfAnArgumentHasItsOwnHash(t *testing.T) {
	arguments := map[string]string{}
	for _, argument := range []string{"1.1", "1.10", "1", "1.0", "+1", "0x1", "01", "1000", "1e3", "1_000", "true", "True", "null", "~", "2025-01-01", "2025-01-01T00:00:00Z"} {
		hash := hashSettings(t, "worker: {engine: {openai: {command: [serve, "+argument+"]}}}")
		require.NotContains(t, arguments, hash, "%s and %s", argument, arguments[hash])
		arguments[hash] = argument
	}
}

// Workers of cluster version 4 report this hash.
func TestHashOfPlainSettingsIsStable(t *testing.T) {
	for _, content := range []string{
		"log_level: DEBUG\nworker: {slots: 8, b: [1, 0.5, true, 10s, '1', '', 'x: y'], a: {c: null, d: {}, e: []}}",
		"name: other\nworker: # comment\n  a: {e: [], d: {}, c: }\n  b: [1, 0.5, true, '10s', \"1\", '', 'x: y']\nlog_level: DEBUG",
	} {
		require.Equal(t, "685ff1ea57bb", hashSettings(t, content))
	}
}
