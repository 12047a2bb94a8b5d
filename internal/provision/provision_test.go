package provision

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/node/launch"
)

// parseExample parses deploy/fleet.yaml after replacing the first occurrence of oldText.
func parseExample(t *testing.T, oldText, newText string) (description Description, err error) {
	t.Helper()
	content, err := os.ReadFile("../../deploy/fleet.yaml")
	require.NoError(t, err)
	require.Contains(t, string(content), oldText)
	err = yamlfile.Decode([]byte(strings.Replace(string(content), oldText, newText, 1)), &description)
	return description, err
}

func TestDescriptionErrorsNameTheCause(t *testing.T) {
	for _, testCase := range []struct{ oldText, newText, expected string }{
		{"lease_ttl", "lease_tll", "lease_tll"},
		{"lease_ttl: 10s", "lease_ttl: 10", `east-control: "lease_ttl: 10": `},
		{"retained_versions: 5", "disk_quota: large", `"disk_quota: large": invalid size`},
		{"type: fake", "", `east-worker-1: worker: engine: type is required: "openai"`},
		{"slots: 512", "slot: 512", "slot"},
		{", slots: 256", "", "east-worker-1: slots is 0"},
		{"retained_versions: 5", "slots: 5", "registered with 512"},
		{"name: west-origin", "name: east-origin", `another node has the name "east-origin"`},
		{"name: west-origin", "name: ../origin", `name "../origin"`},
		{"role: origin", "role: orign", `"orign"`},
		{"west-origin.example.com:7400", "west-origin.example.com", "host:port"},
		{`, client_listen: ":443"`, "", "east-router-1: router: client_listen"},
	} {
		_, err := parseExample(t, testCase.oldText, testCase.newText)
		require.ErrorContains(t, err, testCase.expected)
	}
}

func TestSecondProvisionKeepsCredentialsAndSeedsNoGroup(t *testing.T) {
	directory := t.TempDir()
	provision := func(retention string) (apiKey string, certificate []byte, config launch.Config) {
		description, err := parseExample(t, "retained_versions: 5", retention)
		require.NoError(t, err)
		cluster, err := Provision(directory, description)
		require.NoError(t, err)
		config, err = launch.LoadConfig(GetConfigPath(directory, "west-worker-1"))
		require.NoError(t, err)
		certificate, err = os.ReadFile(config.Node.TLS.Certificate)
		require.NoError(t, err)
		return cluster.APIKey, certificate, config
	}
	seed := filepath.Join(GetNodeDirectory(directory, "east-control"), seedDirectory)

	firstKey, firstCertificate, _ := provision("retained_versions: 5")
	require.DirExists(t, seed)
	require.NoError(t, os.RemoveAll(seed))
	secondKey, secondCertificate, config := provision("retained_versions: 7")
	require.NoDirExists(t, seed)
	require.Equal(t, firstKey, secondKey)
	require.Equal(t, firstCertificate, secondCertificate)
	require.Equal(t, 7, config.Worker.RetainedVersionCount)
	require.Equal(t, 512, config.Worker.SlotCount)
	require.Equal(t, "/var/lib/gulmora/west-worker-1", config.Node.DataDir)
}

func TestProvisionReplacesInvalidSettingsButNotANewerFormat(t *testing.T) {
	directory := t.TempDir()
	description, err := parseExample(t, "", "")
	require.NoError(t, err)
	first, err := Provision(directory, description)
	require.NoError(t, err)

	stored, storedPath := description, filepath.Join(directory, descriptionFile)
	stored.FormatVersion, stored.Worker = descriptionFormatVersion, nil
	require.Error(t, stored.Validate())
	require.NoError(t, yamlfile.Save(storedPath, stored))
	second, err := Provision(directory, description)
	require.NoError(t, err)
	require.Equal(t, first.APIKey, second.APIKey)

	stored.FormatVersion++
	require.NoError(t, yamlfile.Save(storedPath, stored))
	_, err = Provision(directory, description)
	require.ErrorContains(t, err, "format_version is 2")
}
