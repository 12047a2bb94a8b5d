package yamlfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type settings struct {
	Name    string        `yaml:"name"`
	Timeout time.Duration `yaml:"timeout"`
}

func (s settings) Validate() error {
	if s.Name == "" {
		return errors.New("name is required")
	}
	return nil
}

func loadText(t *testing.T, text string) (settings, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "settings.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	loaded := settings{Timeout: time.Second}
	err := Load(path, &loaded)
	return loaded, err
}

func TestLoadKeepsDefaultsAndAcceptsWindowsFiles(t *testing.T) {
	loaded, err := loadText(t, "\ufeff# comment\r\nname: a\r\n")
	require.NoError(t, err)
	require.Equal(t, settings{Name: "a", Timeout: time.Second}, loaded)
}

func TestErrorsInGeneratedContentQuoteTheLine(t *testing.T) {
	require.EqualError(t, DecodeGenerated([]byte("- timeout: 10\n"), &[]settings{}),
		`"- timeout: 10": cannot construct !!int `+"`10`"+` into a duration such as 500ms, 90s or 2h`)
}

func TestLoadErrorsNameFileAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"name: a\ntimeuot: 2s":                  "timeuot",
		"name: a\nname: b":                      "already defined",
		"name: a\ntimeout: 10":                  "line 2: timeout: cannot construct !!int `10` into a duration such as",
		"name: a\n---\nname: b":                 "second YAML document",
		"name: a\n---\n# comment\n---\nname: b": "second YAML document",
		"":                                      "name is required",
	} {
		_, err := loadText(t, text)
		require.ErrorContains(t, err, "settings.yaml", text)
		require.ErrorContains(t, err, expected, text)
	}
}
