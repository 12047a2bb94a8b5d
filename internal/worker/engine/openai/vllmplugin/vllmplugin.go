// Package vllmplugin holds the Python package that runs inside vLLM. vLLM loads
// it as a general plugin from PYTHONPATH, so an engine's command needs no argument for it.
package vllmplugin

import (
	"embed"
	"io/fs"
	"os"
)

// ModeHeader activates the plugin for one streamed request. Clients cannot set an engine's headers.
const ModeHeader = "Gulmora-Plugin-Mode"

// ModeUsage is the value of ModeHeader that adds a UsageEvent to the stream.
const ModeUsage = "usage"

// UsageEvent is the name of the event that precedes the first token. Its data is
// a usage object that describes the prompt.
const UsageEvent = "gulmora.usage"

// SwapExtension is the value of vLLM's --worker-extension-cls that adds the RPCs of a swap.
const SwapExtension = "gulmora_vllm.swap.SwapExtension"

//go:embed python/gulmora_vllm/*.py python/gulmora_vllm-1.dist-info
var files embed.FS

// Install writes the Python package and its metadata to directory.
func Install(directory string) error {
	root, err := fs.Sub(files, "python")
	if err != nil {
		return err
	}
	return os.CopyFS(directory, root)
}
