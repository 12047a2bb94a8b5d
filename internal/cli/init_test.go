package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitReportsARegionOfAMisspelledSite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fleet.yaml")
	require.NoError(t, os.WriteFile(path, []byte(`
sites: [{name: paris, region: eu}, {name: berlinn, region: eu}]
nodes:
  - {name: control, role: control, site: paris, address: "127.0.0.1:7400"}
  - {name: origin, role: origin, site: berlin, address: "127.0.0.1:7401"}
`), 0o600))
	var output bytes.Buffer
	command := newInitCommand()
	command.SetArgs([]string{path, "--dir", filepath.Join(t.TempDir(), "fleet")})
	command.SetOut(&output)
	command.SetErr(&output)
	require.NoError(t, command.Execute())
	require.Contains(t, output.String(), `sites lists "berlinn"`)
	require.NotContains(t, output.String(), `"paris"`)
}
