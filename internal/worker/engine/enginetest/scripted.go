package enginetest

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

const (
	scriptedHiddenSize = 128
	// scriptedPositionScale makes a position's embedding outweigh that of its token.
	scriptedPositionScale = 100
	// scriptedSpareLength is the context after the last script, in tokens.
	scriptedSpareLength = 256
	endToken            = "</s>"
)

// Script is a response, as the text of each of its tokens. A token that begins
// with '<' or '[' is an added token, as parsers expect of their delimiters.
type Script []string

// NewScript splits text at each '|'.
func NewScript(text string) Script { return strings.Split(text, "|") }

// Scripts are the responses of one model.
type Scripts []Script

// GetPrompt returns the content of a chat's last message, or the prompt of a
// completion, that makes the model answer with the script at index.
func (s Scripts) GetPrompt(index int) string {
	return strings.Repeat("x", 1+len(slices.Concat(s[:index]...))+index)
}

// GetScriptedVLLMServer returns vLLM, with arguments, on a model that answers with
// scripts. A random model produces neither reasoning nor tool calls.
func GetScriptedVLLMServer(test testing.TB, scripts Scripts, arguments ...string) Server {
	server := GetVLLMServer(test)
	server.Command = append(server.Command, arguments...)
	server.GenerateModel = func(uint64) Files { return scripts.generateModel() }
	return server
}

// generateModel returns a GPT-2 model whose layer is zero, and whose embedding of
// each position is that of the next token. So only the prompt's length selects the
// response, and a continuation that is off by one token yields another text. The
// tokenizer has no merges, so text never tokenizes as it was generated.
func (s Scripts) generateModel() Files {
	tokens := []string{endToken}
	for value := range 256 {
		tokens = append(tokens, string([]byte{byte(value)}))
	}
	var sequence []int
	for _, script := range s {
		for _, token := range append(slices.Clone(script), endToken) {
			if !slices.Contains(tokens, token) {
				tokens = append(tokens, token)
			}
			sequence = append(sequence, slices.Index(tokens, token))
		}
	}
	return Files{
		"config.json": encodeJSON(jsonObject{
			"architectures": []string{"GPT2LMHeadModel"}, "model_type": "gpt2", "dtype": "float32", "activation_function": "relu", "bos_token_id": 0, "eos_token_id": 0,
			"vocab_size": len(tokens), "n_embd": scriptedHiddenSize, "n_inner": 1, "n_layer": 1, "n_head": headCount, "n_positions": len(sequence) + scriptedSpareLength,
		}),
		"tokenizer.json":        encodeByteLevelTokenizer(tokens),
		"tokenizer_config.json": encodeJSON(jsonObject{"tokenizer_class": "PreTrainedTokenizerFast", "eos_token": endToken}),
		VLLMChatTemplateFile:    []byte("{{ messages[-1].content }}"),
		VLLMWeightsFile:         encodeScriptedWeights(len(tokens), sequence),
	}
}

func encodeByteLevelTokenizer(tokens []string) []byte {
	// Byte-level vocabularies spell each unprintable byte with a rune above U+00FF.
	var runes [256]rune
	nextRune := rune(len(runes))
	for value := range rune(len(runes)) {
		if runes[value] = value; value <= ' ' || value >= 0x7f && value <= 0xa0 || value == 0xad {
			runes[value] = nextRune
			nextRune++
		}
	}
	vocabulary, addedTokens := map[string]int{}, []jsonObject{}
	for tokenID, token := range tokens {
		if len(token) > 2 && strings.ContainsAny(token[:1], "<[") {
			vocabulary[token] = tokenID
			addedTokens = append(addedTokens, jsonObject{
				"id": tokenID, "content": token, "special": token == endToken, "single_word": false, "lstrip": false, "rstrip": false, "normalized": false,
			})
			continue
		}
		var spelling []rune
		for _, value := range []byte(token) {
			spelling = append(spelling, runes[value])
		}
		vocabulary[string(spelling)] = tokenID
	}
	byteLevel := jsonObject{"type": "ByteLevel", "add_prefix_space": false, "trim_offsets": false}
	return encodeJSON(jsonObject{
		"version": "1.0", "added_tokens": addedTokens, "pre_tokenizer": byteLevel, "decoder": byteLevel,
		"model": jsonObject{"type": "BPE", "vocab": vocabulary, "merges": []string{}},
	})
}

// encodeScriptedWeights makes position p predict sequence[p], and each later one the end token.
func encodeScriptedWeights(tokenCount int, sequence []int) []byte {
	const size = scriptedHiddenSize
	random := rand.New(rand.NewPCG(1, 0))
	embeddings := make([]float32, tokenCount*size)
	for index := range embeddings {
		embeddings[index] = float32(random.NormFloat64())
	}
	header := jsonObject{"__metadata__": jsonObject{"format": "pt"}}
	var data []byte
	addTensor := func(name string, getValue func(index int) float32, shape ...int) {
		start, valueCount := len(data), 1
		for _, length := range shape {
			valueCount *= length
		}
		for index := range valueCount {
			data = appendFloat(data, getValue(index))
		}
		header[name] = jsonObject{"dtype": "F32", "shape": shape, "data_offsets": []int{start, len(data)}}
	}
	sequence = append(sequence, make([]int, scriptedSpareLength)...)
	addTensor("wte.weight", func(index int) float32 { return embeddings[index] }, tokenCount, size)
	addTensor("wpe.weight", func(index int) float32 {
		return scriptedPositionScale * embeddings[sequence[index/size]*size+index%size]
	}, len(sequence), size)
	getZero := func(int) float32 { return 0 }
	for _, norm := range []string{"ln_f", "h.0.ln_1", "h.0.ln_2"} {
		addTensor(norm+".weight", func(int) float32 { return 1 }, size)
		addTensor(norm+".bias", getZero, size)
	}
	addLayer := func(name string, inputSize, outputSize int) {
		addTensor("h.0."+name+".weight", getZero, inputSize, outputSize)
		addTensor("h.0."+name+".bias", getZero, outputSize)
	}
	addLayer("attn.c_attn", size, 3*size)
	addLayer("attn.c_proj", size, size)
	addLayer("mlp.c_fc", size, 1)
	addLayer("mlp.c_proj", 1, size)
	encodedHeader := encodeJSON(header)
	return slices.Concat(littleEndian.AppendUint64(nil, uint64(len(encodedHeader))), encodedHeader, data)
}
