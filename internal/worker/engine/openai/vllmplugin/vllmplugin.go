// Package vllmplugin holds the Python package that runs inside vLLM. vLLM loads
// it as a general plugin from PYTHONPATH, so an engine's command needs no argument for it.
package vllmplugin

import (
	"embed"
	"encoding/json"
	"io/fs"
	"os"
)

// ModeHeader activates the plugin for one request. Clients cannot set an engine's headers.
const ModeHeader = "Gulmora-Plugin-Mode"

// Values of ModeHeader.
const (
	// ModeUsage adds a StartEvent to the stream.
	ModeUsage = "usage"
	// ModeReplay also puts the ID of each token in token_ids or in a TokensEvent.
	// The response begins with the tokens of TokenIDsArgument, and their events.
	ModeReplay = "replay"
	// ModeCount applies to an unstreamed request. It generates nothing, and the response is only a StartEvent.
	ModeCount = "count"
	// ModeFingerprint lifts the token limit of the generation defaults.
	ModeFingerprint = "fingerprint"
	// ModeCheckDefaults applies to a request without sampling parameters. It generates nothing, and the response is only a DefaultsEvent.
	// It also tests that the server's chat template and generation defaults can be replaced, and restores them.
	ModeCheckDefaults = "check-defaults"
	// ModeReloadDefaults is ModeCheckDefaults without that test, after the server has read the chat template and the generation defaults from its model's path.
	ModeReloadDefaults = "reload-defaults"
)

// DefaultsEvent is the name of an event whose data is a JSON string: how the request's chat template or
// sampling parameters differ from those of a server that starts now. It is empty if they are equal.
const DefaultsEvent = "gulmora.defaults"

// TokenIDsArgument is the member of a request's vllm_xargs whose string is a JSON array of token IDs.
const TokenIDsArgument = "gulmora_token_ids"

// StartEvent is the name of the event that precedes the first token that the engine generates.
const StartEvent = "gulmora.start"

// TokensEvent is the name of an event whose data is the JSON array of the IDs of the tokens that no
// token_ids has had. It follows their events, if any. Its data is null if a replay has become impossible.
const TokensEvent = "gulmora.tokens"

// JoinedEvent is the name of an event whose data is the number of tokens that the next event has besides its first. A replayable stream has none.
const JoinedEvent = "gulmora.joined"

// Start is the data of a StartEvent.
type Start struct {
	PromptTokenCount uint32  `json:"prompt_tokens"`
	CachedTokenCount *uint32 `json:"cached_tokens"`
	// PromptChecksum is the CRC-32 of the prompt's token IDs, each in 4 little-endian bytes, in decimal. It needs IsReplayable.
	PromptChecksum string `json:"prompt_checksum"`
	// IsReplayable means that a replay continues this response exactly.
	IsReplayable bool `json:"is_replayable"`
	// ReplaysGrammars means that a grammar does not prevent that on this server.
	ReplaysGrammars bool `json:"replays_grammars"`
}

// ParseStart returns the zero value for invalid data.
func ParseStart(data []byte) (start Start) {
	_ = json.Unmarshal(data, &start)
	return start
}

// SwapExtension is the value of vLLM's --worker-extension-cls that adds the RPCs of a swap and of a sleep.
const SwapExtension = "gulmora_vllm.swap.SwapExtension"

// ReferenceVariable is the entry of the environment that makes vLLM start with random weights, as a reference engine.
const ReferenceVariable = "GULMORA_REFERENCE=1"

// UnsupportedPrefix begins a line of vLLM's output that names a feature which the plugin cannot provide, and why.
const UnsupportedPrefix = "the gulmora plugin cannot "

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
