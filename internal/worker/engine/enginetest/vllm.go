package enginetest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// Files of the model of GetVLLMServer.
const (
	VLLMWeightsFile      = "model.safetensors"
	VLLMChatTemplateFile = "chat_template.jinja"
)

// specialWords precede the words that the model emits.
var specialWords = []string{"<unk>", "<s>", "</s>", "<think>", "</think>"}

type jsonObject = map[string]any

// GetVLLMServer returns the vLLM that scripts/vllm-cpu/install installs, or
// skips the test if it is not on PATH.
func GetVLLMServer(test testing.TB) Server {
	return Server{
		Command: []string{
			findProgram(test, "vllm"), "serve", "{directory}", "--served-model-name", "{model}", "--host", "127.0.0.1", "--port", "{port}",
			"--max-num-seqs", fmt.Sprint(SlotCount), "--enforce-eager", "--dtype", "float32",
		},
		Environment: []string{
			"VLLM_NO_USAGE_STATS=1", "DO_NOT_TRACK=1", "HF_HUB_OFFLINE=1", "VLLM_HOST_IP=127.0.0.1", "GLOO_SOCKET_IFNAME=lo",
			"VLLM_CPU_OMP_THREADS_BIND=all", "VLLM_CPU_KVCACHE_SPACE=1", "OMP_NUM_THREADS=1", "TORCHDYNAMO_DISABLE=1",
		},
		GenerateModel: func(seed uint64) Files { return TransformersModel{Seed: seed}.Generate() },
	}
}

// wordGroupCount models, of the seeds from 1, have words of their own in the shared
// vocabulary. Higher seeds reuse those words.
const wordGroupCount = 3

// getWordGroup returns the seed whose model emits the token, or 0 for a special token.
func getWordGroup(tokenID int) uint64 {
	if tokenID < len(specialWords) {
		return 0
	}
	return uint64(tokenID-len(specialWords))%wordGroupCount + 1
}

// TransformersModel describes a Llama model in the layout of Hugging Face
// Transformers. Only the weights' values depend on Seed. A size of 0 selects that of a 600 KB model.
type TransformersModel struct {
	Seed                                    uint64
	HiddenSize, FeedForwardSize, LayerCount int
	// IsTied makes the embeddings the output layer.
	IsTied bool
	// OmittedTensor is the end of the omitted tensors' names without ".weight", or "".
	OmittedTensor string
	// Settings override those of config.json.
	Settings map[string]any
}

// Generate returns the model's files.
func (m TransformersModel) Generate() Files {
	m.HiddenSize, m.LayerCount = cmp.Or(m.HiddenSize, embeddingLength), cmp.Or(m.LayerCount, blockCount)
	m.FeedForwardSize = cmp.Or(m.FeedForwardSize, m.HiddenSize*feedForwardLength/embeddingLength)
	vocabulary := map[string]int{}
	for index := range vocabularySize {
		if index < len(specialWords) {
			vocabulary[specialWords[index]] = index
		} else {
			vocabulary[fmt.Sprintf("m%dw%d", getWordGroup(index), (index-len(specialWords))/wordGroupCount)] = index
		}
	}
	config := jsonObject{
		"architectures": []string{"LlamaForCausalLM"}, "model_type": "llama", "dtype": "float32", "tie_word_embeddings": m.IsTied,
		"vocab_size": vocabularySize, "hidden_size": m.HiddenSize, "intermediate_size": m.FeedForwardSize,
		"num_hidden_layers": m.LayerCount, "num_attention_heads": max(headCount, m.HiddenSize/128), "max_position_embeddings": contextLength,
	}
	maps.Copy(config, m.Settings)
	return Files{
		"config.json": encodeJSON(config),
		"tokenizer.json": encodeJSON(jsonObject{
			"version": "1.0", "added_tokens": []any{}, "pre_tokenizer": jsonObject{"type": "WhitespaceSplit"},
			"model": jsonObject{"type": "WordLevel", "vocab": vocabulary, "unk_token": "<unk>"},
		}),
		"tokenizer_config.json": encodeJSON(jsonObject{
			"tokenizer_class": "PreTrainedTokenizerFast", "unk_token": "<unk>", "bos_token": "<s>", "eos_token": "</s>",
		}),
		VLLMChatTemplateFile: []byte("{% for message in messages %}{{ message.role }} {{ message.content }} {% endfor %}" +
			"{% if add_generation_prompt %}assistant{% endif %}"),
		VLLMWeightsFile: m.generateSafetensors(),
	}
}

func (m TransformersModel) generateSafetensors() []byte {
	random := rand.New(rand.NewPCG(m.Seed, 0))
	header := jsonObject{"__metadata__": jsonObject{"format": "pt"}}
	var data []byte
	// A vector is a norm's weights, which are 1.
	addTensor := func(name string, shape ...int) {
		if m.OmittedTensor != "" && strings.HasSuffix(name, m.OmittedTensor) || name == "lm_head" && m.IsTied {
			return
		}
		start := len(data)
		for range shape[0] {
			if len(shape) == 1 {
				data = appendFloat(data, 1)
				continue
			}
			for range shape[1] {
				data = appendFloat(data, float32(random.NormFloat64()*0.2))
			}
		}
		header[name+".weight"] = jsonObject{"dtype": "F32", "shape": shape, "data_offsets": []int{start, len(data)}}
	}
	addTensor("lm_head", vocabularySize, m.HiddenSize)
	for tokenID, row := range slices.Collect(slices.Chunk(data, 4*m.HiddenSize)) {
		if getWordGroup(tokenID) != (m.Seed-1)%wordGroupCount+1 {
			clear(row)
		}
	}
	addTensor("model.embed_tokens", vocabularySize, m.HiddenSize)
	addTensor("model.norm", m.HiddenSize)
	for index := range m.LayerCount {
		prefix := fmt.Sprintf("model.layers.%d.", index)
		addTensor(prefix+"input_layernorm", m.HiddenSize)
		addTensor(prefix+"post_attention_layernorm", m.HiddenSize)
		for _, part := range []string{"q", "k", "v", "o"} {
			addTensor(prefix+"self_attn."+part+"_proj", m.HiddenSize, m.HiddenSize)
		}
		addTensor(prefix+"mlp.gate_proj", m.FeedForwardSize, m.HiddenSize)
		addTensor(prefix+"mlp.up_proj", m.FeedForwardSize, m.HiddenSize)
		addTensor(prefix+"mlp.down_proj", m.HiddenSize, m.FeedForwardSize)
	}
	encodedHeader := encodeJSON(header)
	return slices.Concat(littleEndian.AppendUint64(nil, uint64(len(encodedHeader))), encodedHeader, data)
}

func encodeJSON(object jsonObject) []byte {
	encoded, err := json.Marshal(object)
	if err != nil {
		panic(err)
	}
	return encoded
}
