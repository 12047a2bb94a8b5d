package enginetest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	blockCount        = 2
	headCount         = 2
	embeddingLength   = 64
	feedForwardLength = 128
	contextLength     = 32768
	vocabularySize    = 512
	// firstByteToken follows <unk>, <s> and </s>.
	firstByteToken = 3
	firstWordToken = firstByteToken + 256
)

// Token types of llama.cpp.
const (
	tokenNormal      = 1
	tokenUnknown     = 2
	tokenControl     = 3
	tokenUserDefined = 4
	tokenByte        = 6
)

// LlamaModelFile is the name of the file of GenerateLlamaModel.
const LlamaModelFile = "model.gguf"

// LlamaSlotCount is the number of parallel streams of GetLlamaCommand's server.
const LlamaSlotCount = 4

// GetLlamaCommand returns the engine command for llama-server. It skips the
// test if the program is not installed.
func GetLlamaCommand(test testing.TB) []string {
	test.Helper()
	return []string{
		findProgram(test, "llama-server"), "--model", "{directory}/" + LlamaModelFile, "--alias", "{model}", "--host", "127.0.0.1", "--port", "{port}",
		"--offline", "--chat-template", "chatml", "--threads", "1",
		// Otherwise prefill and decoding round differently, and no stream at temperature 0 migrates.
		"--cache-type-k", "f32", "--cache-type-v", "f32", "--flash-attn", "off",
		"--parallel", fmt.Sprint(LlamaSlotCount), "--ctx-size", fmt.Sprint(contextLength),
	}
}

// GenerateLlamaModel returns a 600 KB model with random weights. At temperature
// 0 it never ends a response, and emits only the words " m<seed>w<index>", so
// that every token identifies its model.
func GenerateLlamaModel(seed uint64) Files { return GenerateLlamaModelWithOpening(seed, nil) }

// GenerateLlamaModelWithOpening is GenerateLlamaModel, except that the tokens of opening follow a line feed, with
// which a chat's prompt ends. They must differ from each other. One that is like "<|name|>" is a control token.
func GenerateLlamaModelWithOpening(seed uint64, opening Script) Files {
	var builder ggufBuilder
	builder.addString("general.architecture", "llama")
	builder.addUint32("llama.context_length", contextLength)
	builder.addUint32("llama.block_count", blockCount)
	builder.addUint32("llama.embedding_length", embeddingLength)
	builder.addUint32("llama.feed_forward_length", feedForwardLength)
	builder.addUint32("llama.attention.head_count", headCount)
	builder.addValue("llama.attention.layer_norm_rms_epsilon", ggufTypeFloat32, appendFloat(nil, 1e-5))
	openingIDs := addVocabulary(&builder, seed, opening)
	addTensors(&builder, rand.New(rand.NewPCG(seed, 0)), openingIDs)
	return Files{LlamaModelFile: builder.encodeFile()}
}

// QuantizeLlamaModel returns model with weights of type Q8_0. It skips the test if llama-quantize is not installed.
func QuantizeLlamaModel(test testing.TB, model Files) Files {
	test.Helper()
	input, output := filepath.Join(test.TempDir(), LlamaModelFile), filepath.Join(test.TempDir(), LlamaModelFile)
	require.NoError(test, os.WriteFile(input, model[LlamaModelFile], 0o600))
	log, err := exec.CommandContext(test.Context(), findProgram(test, "llama-quantize"), input, output, "Q8_0", "1").CombinedOutput()
	require.NoError(test, err, "%s", log)
	quantized, err := os.ReadFile(output)
	require.NoError(test, err)
	return Files{LlamaModelFile: quantized}
}

func addVocabulary(builder *ggufBuilder, seed uint64, opening Script) (openingIDs []uint64) {
	var texts, types []byte
	addToken := func(text string, tokenType uint32) {
		texts, types = appendString(texts, text), littleEndian.AppendUint32(types, tokenType)
	}
	addToken("<unk>", tokenUnknown)
	addToken("<s>", tokenControl)
	addToken("</s>", tokenControl)
	for value := range 256 {
		addToken(fmt.Sprintf("<0x%02X>", value), tokenByte)
	}
	wordIndex := 0
	for _, text := range opening {
		if len(text) == 1 {
			openingIDs = append(openingIDs, firstByteToken+uint64(text[0]))
			continue
		}
		tokenType := uint32(tokenUserDefined)
		if strings.HasPrefix(text, "<|") {
			tokenType = tokenControl
		}
		addToken(text, tokenType)
		openingIDs, wordIndex = append(openingIDs, uint64(firstWordToken+wordIndex)), wordIndex+1
	}
	for index := wordIndex; index < vocabularySize-firstWordToken; index++ {
		addToken(fmt.Sprintf("\u2581m%dw%d", seed, index), tokenNormal)
	}
	builder.addString("tokenizer.ggml.model", "llama")
	builder.addArray("tokenizer.ggml.tokens", ggufTypeString, vocabularySize, texts)
	builder.addArray("tokenizer.ggml.token_type", ggufTypeInt32, vocabularySize, types)
	return openingIDs
}

// addTensors reserves one dimension of the hidden state for each of openingIDs. Only the embedding of the preceding token sets it.
func addTensors(builder *ggufBuilder, random *rand.Rand, openingIDs []uint64) {
	const openingLogitScale = 500
	reservedCount, precedingIDs := uint64(len(openingIDs)), append([]uint64{firstByteToken + '\n'}, openingIDs...)
	getOne := func(_, _ uint64) float32 { return 1 }
	getRandom := func(_, _ uint64) float32 { return float32(random.NormFloat64() * 0.1) }
	getLayerOutput := func(dimension, column uint64) float32 {
		if dimension < reservedCount {
			return 0
		}
		return getRandom(dimension, column)
	}
	builder.addTensor("token_embd.weight", embeddingLength, vocabularySize, func(token, dimension uint64) float32 {
		if dimension < reservedCount && token == precedingIDs[dimension] {
			return 1
		}
		return getLayerOutput(dimension, token)
	})
	builder.addTensor("output_norm.weight", embeddingLength, 1, getOne)
	builder.addTensor("output.weight", embeddingLength, vocabularySize, func(token, dimension uint64) float32 {
		switch {
		case dimension < reservedCount && token == openingIDs[dimension]:
			return openingLogitScale
		case token < firstWordToken || slices.Contains(openingIDs, token):
			return 0
		default:
			return getLayerOutput(dimension, token)
		}
	})
	for index := range blockCount {
		formatName := func(part string) string { return fmt.Sprintf("blk.%d.%s.weight", index, part) }
		for _, part := range []string{"attn_norm", "ffn_norm"} {
			builder.addTensor(formatName(part), embeddingLength, 1, getOne)
		}
		for _, part := range []string{"attn_q", "attn_k", "attn_v"} {
			builder.addTensor(formatName(part), embeddingLength, embeddingLength, getRandom)
		}
		builder.addTensor(formatName("attn_output"), embeddingLength, embeddingLength, getLayerOutput)
		for _, part := range []string{"ffn_gate", "ffn_up"} {
			builder.addTensor(formatName(part), embeddingLength, feedForwardLength, getRandom)
		}
		builder.addTensor(formatName("ffn_down"), feedForwardLength, embeddingLength, getLayerOutput)
	}
}
