package structure_test

import (
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/hosts"
	"github.com/gulmora/gulmora/internal/lab/load"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/lab/scenario"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/launch"
	"github.com/gulmora/gulmora/internal/origin"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/worker"
)

const configurationDirectory = "../../docs/configuration/"

// listKeys returns the YAML keys of valueType and of the types that it contains.
func listKeys(valueType reflect.Type) (keys []string) {
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return listKeys(valueType.Elem())
	case reflect.Struct:
		for field := range valueType.Fields() {
			if tag, ok := field.Tag.Lookup("yaml"); ok && tag != "-" {
				if key, _, _ := strings.Cut(tag, ","); key != "" {
					keys = append(keys, key)
				}
				keys = append(keys, listKeys(field.Type)...)
			}
		}
	default:
	}
	return keys
}

// readDocumentedFile returns the file's content, after checking that it sets or comments on every key of each value.
func readDocumentedFile(t *testing.T, name string, values ...any) []byte {
	content, err := os.ReadFile(configurationDirectory + name)
	require.NoError(t, err)
	for _, value := range values {
		for _, key := range listKeys(reflect.TypeOf(value)) {
			assert.True(t, regexp.MustCompile(`[\s{]`+key+`:`).Match(content), "docs/configuration/%s lacks the key %s", name, key)
		}
	}
	return content
}

func checkDocumentedDefaults[Config any](t *testing.T, name string, getDefaults func() Config) {
	// The wrapper has no Validate method, which would ask for the required keys.
	documented := struct {
		Config Config `yaml:",inline"`
	}{getDefaults()}
	require.NoError(t, yamlfile.Decode(readDocumentedFile(t, name, documented), &documented), name)
	assert.Equal(t, getDefaults(), documented.Config, name)
}

func TestConfigurationFilesHaveEveryKeyAndDefault(t *testing.T) {
	checkDocumentedDefaults(t, "control.yaml", control.DefaultConfig)
	checkDocumentedDefaults(t, "router.yaml", router.DefaultConfig)
	checkDocumentedDefaults(t, "worker.yaml", worker.DefaultConfig)
	checkDocumentedDefaults(t, "origin.yaml", origin.DefaultConfig)
	checkDocumentedDefaults(t, "traffic.yaml", load.DefaultConfig)
}

func TestExampleConfigurationFilesAreValid(t *testing.T) {
	require.NoError(t, yamlfile.Decode(readDocumentedFile(t, "fleet.yaml", core.Member{}), &provision.Description{}))
	require.NoError(t, yamlfile.Decode(readDocumentedFile(t, "run.yaml"), &report.Input{}))
	require.NoError(t, yamlfile.Decode(readDocumentedFile(t, "release.yaml", release.Release{}), &release.Release{}))
	require.NoError(t, yamlfile.Decode(readDocumentedFile(t, "hosts.yaml", hosts.Layout{}), &hosts.Layout{}))
	nodeConfig := launch.DefaultConfig()
	require.NoError(t, yamlfile.Decode(readDocumentedFile(t, "node.yaml", node.Config{}.TLS, node.Config{}.Network), &nodeConfig))

	documented, err := scenario.Parse(readDocumentedFile(t, "scenario.yaml", topology.Topology{}, scenario.Model{}, scenario.Window{}, report.RolloutExpectation{}))
	require.NoError(t, err)
	require.Equal(t, scenario.Default().Topology, documented.Topology)
	require.Equal(t, scenario.Default().Model, documented.Model)
}
