package openai

import (
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// vllmOutput is abridged from a run of vLLM 0.10.2 on a truncated file.
const vllmOutput = "WARNING 01-08 09:26:46 [_custom_ops.py:20] Failed to import from vllm._C with ImportError: libcudart.so.12\n" +
	"Loading shards: 0%\rLoading shards: 50%\r" +
	"\x1b[1;36m(EngineCore_DP0 pid=2)\x1b[0;0m ERROR 01-08 09:27:06 [core.py:718] safetensors._safetensors_rust.SafetensorError: file not fully covered\n" +
	"\x1b[1;36m(EngineCore_DP0 pid=2)\x1b[0;0m safetensors._safetensors_rust.SafetensorError: file not fully covered\n" +
	"\x1b[1;36m(APIServer pid=1)\x1b[0;0m     raise RuntimeError(\"Engine core initialization failed. \"\n" +
	"\x1b[1;36m(APIServer pid=1)\x1b[0;0m RuntimeError: See root cause above.\n"

func describeOutput(t *testing.T, output string, isRedacting bool) string {
	recorder := &outputRecorder{logger: slog.New(slog.DiscardHandler), isRedacting: isRedacting}
	_, err := io.Copy(recorder, iotest.OneByteReader(strings.NewReader(output)))
	require.NoError(t, err)
	return recorder.annotateError(errors.New("exit")).Error()
}

func TestErrorQuotesTheFirstCause(t *testing.T) {
	for output, expected := range map[string]string{
		vllmOutput: "exit: SafetensorError: file not fully covered | RuntimeError: See root cause above.",
		"0.00.006.827 I srv load_model\n0.00.006.958 E gguf_init: invalid magic\n0.00.007.142 I srv cleaning up\n": "exit: gguf_init: invalid magic",
		"usage: vllm\nvllm: error: unrecognized arguments: --x\n":                                                  "exit: unrecognized arguments: --x",
		"1\n2\n\x1b[31m3\a\n\n4": "exit: 2 | 3 | 4",
		"":                       "exit",
	} {
		require.Equal(t, expected, describeOutput(t, output, false))
	}
}

func TestErrorOfAServingEngineQuotesNoPrompt(t *testing.T) {
	require.Equal(t, "exit: ValueError | OutOfMemoryError", describeOutput(t, "ValueError: secret\ntorch.OutOfMemoryError: secret\nprompt=secret", true))
}

func TestDebugLogOfAServingEngineHasNoPrompt(t *testing.T) {
	var log strings.Builder
	recorder := &outputRecorder{logger: slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))}
	_, _ = io.WriteString(recorder, "Loading shards\n")
	recorder.beginRedaction()
	_, _ = io.WriteString(recorder, "prompt=secret\nValueError: secret\n")
	require.Regexp(t, "(?s)Loading shards.*ValueError", log.String())
	require.NotContains(t, log.String(), "secret")
}
