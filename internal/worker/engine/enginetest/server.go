package enginetest

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
)

// SlotCount is the number of parallel streams of a real Server.
const SlotCount = LlamaSlotCount

// Server is an OpenAI-compatible program that tests can run.
type Server struct {
	// Command and Environment are the values of the worker's engine.openai keys.
	Command, Environment []string
	// GenerateModel returns a small model. At temperature 0 it never ends a
	// response, and emits only the words "m<seed>w<index>".
	GenerateModel func(seed uint64) Files
}

// GetLlamaServer returns llama-server, or skips the test if it is not installed.
func GetLlamaServer(test testing.TB) Server {
	return Server{Command: GetLlamaCommand(test), GenerateModel: GenerateLlamaModel}
}

// GetMockServer returns the server of package mockserver, with flags.
func GetMockServer(flags ...string) Server {
	return Server{Command: mockserver.GetCommand(flags...), GenerateModel: func(seed uint64) Files {
		return Files{mockserver.TokenFile: fmt.Appendf(nil, " m%dw0", seed)}
	}}
}

// RunOnRealServers runs one subtest for llama-server and one for vLLM.
func RunOnRealServers(t *testing.T, run func(*testing.T, Server)) {
	t.Run("llama", func(t *testing.T) { run(t, GetLlamaServer(t)) })
	t.Run("vllm", func(t *testing.T) { run(t, GetVLLMServer(t)) })
}

func findProgram(test testing.TB, name string) string {
	test.Helper()
	slowtest.SkipIfShort(test)
	path, err := exec.LookPath(name)
	if err != nil {
		test.Skipf("%s is not on PATH; see docs/engines.md", name)
	}
	return path
}
