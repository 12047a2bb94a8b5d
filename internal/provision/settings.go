package provision

import (
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/node/fingerprint"
)

// ExpectedWorker is what a fleet directory says that a worker should run with.
type ExpectedWorker struct {
	core.Member
	SettingsHash string
}

// ExpectedWorkers describes the workers of a fleet directory.
type ExpectedWorkers struct {
	provisioned        map[core.NodeName]ExpectedWorker
	joinedSettingsHash string
}

// LoadExpectedWorkers reads the directory's description.
func LoadExpectedWorkers(directory string) (expected ExpectedWorkers, err error) {
	description, err := LoadDescription(directory)
	if err != nil {
		return expected, err
	}
	controls := description.listControls()
	hashSettings := func(entry Node) (string, error) {
		content, _, err := description.renderConfig(entry, controls)
		if err != nil {
			return "", err
		}
		return fingerprint.HashSettings(content)
	}
	expected.provisioned = map[core.NodeName]ExpectedWorker{}
	for _, entry := range slices.DeleteFunc(slices.Clone(description.Nodes), func(entry Node) bool { return entry.Role != core.RoleWorker }) {
		hash, err := hashSettings(entry)
		if err != nil {
			return expected, err
		}
		expected.provisioned[entry.Name] = ExpectedWorker{entry.Member, hash}
	}
	// The section is incomplete if every worker overrides it, and no worker can then join.
	joined := Node{Member: controls[0]}
	joined.Role, joined.SlotCount = core.RoleWorker, 1
	description.Worker = description.Worker.With("slots", 1)
	expected.joinedSettingsHash, _ = hashSettings(joined)
	return expected, nil
}

// FindWorker returns the expectation for a registered worker. A joined one keeps its own address and slots.
func (e ExpectedWorkers) FindWorker(registered core.Member, isJoined bool) (expected ExpectedWorker, found bool) {
	if isJoined {
		return ExpectedWorker{registered, e.joinedSettingsHash}, e.joinedSettingsHash != ""
	}
	expected, found = e.provisioned[registered.Name]
	return expected, found
}

// RenderJoinedConfig returns a joined worker's configuration file with the directory's
// settings and control nodes, and the worker's name. It keeps the keys that describe the machine.
func RenderJoinedConfig(directory string, configContent []byte) ([]byte, core.NodeName, error) {
	description, err := LoadDescription(directory)
	if err != nil {
		return nil, "", err
	}
	_, entry, err := parseNodeConfig(configContent)
	if err == nil && entry.Role != core.RoleWorker {
		err = fmt.Errorf("role is %q, expected worker", entry.Role)
	}
	if err != nil {
		return nil, "", fmt.Errorf("the worker's configuration: %w", err)
	}
	content, _, err := description.renderConfig(entry, description.listControls())
	return content, entry.Name, err
}
