// Package fingerprint hashes a worker's binary and settings, so that an operator
// can tell which workers differ. The hashes are not cryptographic.
package fingerprint

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// DescribeProcess describes this process, which was started with the file at configPath.
func DescribeProcess(incarnation core.Incarnation, configPath string) (*controlv1.Process, error) {
	binaryHash, binaryErr := HashBinary("")
	content, readErr := os.ReadFile(configPath)
	settingsHash, settingsErr := HashSettings(content)
	process := &controlv1.Process{Incarnation: fmt.Sprintf("%016x", uint64(incarnation)), BinaryHash: binaryHash, SettingsHash: settingsHash}
	return process, errors.Join(binaryErr, readErr, settingsErr)
}

// HashBinary hashes the file at path, or this program if path is empty.
func HashBinary(path string) (hash string, err error) {
	if path == "" {
		if path, err = os.Executable(); err != nil {
			return "", err
		}
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	digest := xxhash.New()
	_, err = io.Copy(digest, file)
	return formatHash(digest.Sum64()), err
}

// HashSettings hashes the part of a worker's configuration file that machines can share:
// log_level, and the worker section without slots. Order, comments and style do not count,
// but a number's text does, because an engine's arguments are passed as typed.
func HashSettings(configContent []byte) (string, error) {
	var config yamlfile.Settings
	if err := yamlfile.Decode(configContent, &config); err != nil {
		return "", err
	}
	section, _ := config["worker"].Normalize().(map[string]any)
	delete(section, "slots")
	canonical, err := yamlfile.Encode([]any{config["log_level"].Normalize(), section})
	return formatHash(xxhash.Sum64(canonical)), err
}

func formatHash(hash uint64) string { return fmt.Sprintf("%012x", hash>>16) }
