package integrity

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/tensor"
)

// formatCheckpoint returns the names of the tensors of two layers, each with a weight for every one of layerModules.
func formatCheckpoint(layerModules string) string {
	names := "lm_head.weight model.embed_tokens.weight model.norm.weight"
	for index := range 2 {
		for module := range strings.FieldsSeq(layerModules) {
			names += fmt.Sprintf(" model.layers.%d.%s.weight", index, module)
		}
	}
	return names
}

// newCheckpointFiles takes settings that have precedence over num_hidden_layers 2.
func newCheckpointFiles(t *testing.T, architectureName, settings, tensorNames string) modelFiles {
	var tensors []tensor.Tensor
	for index, name := range strings.Fields(tensorNames) {
		tensors = append(tensors, tensor.Tensor{Name: name, Type: "F32", Shape: []int64{2, 2}, Offset: int64(16 * index), Length: 16})
	}
	header, err := tensor.EncodeSafetensorsHeader(tensors)
	require.NoError(t, err)
	return modelFiles{
		"model.safetensors": string(header) + strings.Repeat("\x01", 16*len(tensors)),
		"config.json":       fmt.Sprintf("\uFEFF"+`{"limit": Infinity, %s "num_hidden_layers": 2, "architectures": ["%sForCausalLM"]}`, settings, architectureName),
	}
}

// deepSeekLayer lacks the modules of the query.
const deepSeekLayer = layerNorms + mlpModules + "self_attn.kv_a_proj_with_mqa self_attn.kv_a_layernorm self_attn.kv_b_proj self_attn.o_proj "

var (
	llamaCheckpoint  = formatCheckpoint(llamaLayer)
	expertCheckpoint = formatCheckpoint(attentionModules + attentionNorms + layerNorms + "mlp.gate mlp.experts.0.gate_proj mlp.experts.0.up_proj mlp.experts.0.down_proj")
)

func TestCheckpointThatLacksAModuleOfItsArchitectureIsRefused(t *testing.T) {
	packed := strings.NewReplacer("_proj.weight", "_proj.qweight").Replace(llamaCheckpoint)
	for expected, test := range map[string]struct{ architectureName, settings, tensorNames string }{
		"lm_head":                                {"Llama", `"tie_word_embeddings": false,`, omitTensors(llamaCheckpoint, "lm_head")},
		"model.embed_tokens":                     {"Llama", `"tie_word_embeddings": true,`, omitTensors(llamaCheckpoint, "embed_tokens")},
		"model.norm":                             {"Mistral", "", omitTensors(packed, "model.norm") + " model.rotary_emb.inv_freq"},
		"model.layers.0.self_attn.k_proj":        {"Llama", "", strings.ReplaceAll(packed, "k_proj.qweight", "k_proj.scales")},
		"model.layers.1.mlp.gate_proj":           {"Llama", "", omitTensors(llamaCheckpoint, "1.mlp")},
		"model.layers.2.self_attn.q_proj":        {"Llama", `"num_hidden_layers": 1e15,`, llamaCheckpoint},
		"model.layers.0.self_attn.q_proj.bias":   {"Qwen2", "", llamaCheckpoint},
		"model.layers.0.mlp.experts.1.gate_proj": {"Qwen3Moe", `"num_experts": 2,`, expertCheckpoint},
		"model.layers.0.mlp.down_proj":           {"Qwen3Moe", `"num_experts": 1,`, omitTensors(expertCheckpoint, "experts")},
		"model.layers.0.self_attn.q_proj":        {"DeepseekV3", "", formatCheckpoint(deepSeekLayer)},
		"model.layers.0.mlp.gate":                {"Qwen3Moe", `"num_experts": 1,`, omitTensors(expertCheckpoint, "mlp.gate.")},
	} {
		requireSuspicion(t, newCheckpointFiles(t, test.architectureName, test.settings, test.tensorNames), fmt.Sprintf("lacks %q", expected))
	}
}

func TestOtherLayoutsOfAnArchitecturePass(t *testing.T) {
	withoutOutput := omitTensors(llamaCheckpoint, "lm_head")
	pooling := newCheckpointFiles(t, "Llama", "", withoutOutput)
	pooling[poolingFileName] = "[]"
	ranks := newCheckpointFiles(t, "Llama", "", withoutOutput)
	ranks["model-rank0.safetensors"], ranks["model-rank1.safetensors"] = ranks["model.safetensors"], newCheckpointFiles(t, "Llama", "", "lm_head.weight")["model.safetensors"]
	delete(ranks, "model.safetensors")
	for name, files := range map[string]modelFiles{
		"complete":                      newCheckpointFiles(t, "Llama", "", llamaCheckpoint),
		"experts":                       newCheckpointFiles(t, "Qwen3Moe", `"num_experts": 1,`, expertCheckpoint),
		"fused experts":                 newCheckpointFiles(t, "Qwen3Moe", `"num_experts": 2,`, strings.ReplaceAll(expertCheckpoint, "experts.0.", "experts.")),
		"experts by another name":       newCheckpointFiles(t, "Mixtral", "", formatCheckpoint(attentionModules+layerNorms+"block_sparse_moe.gate block_sparse_moe.switch_mlp.up_proj")),
		"DeepSeek with plain attention": newCheckpointFiles(t, "DeepseekV2", "", llamaCheckpoint),
		"DeepSeek without a query rank": newCheckpointFiles(t, "DeepseekV2", "", formatCheckpoint(deepSeekLayer+"self_attn.q_proj")),
		"DeepSeek with a query rank":    newCheckpointFiles(t, "DeepseekV3", "", formatCheckpoint(deepSeekLayer+"self_attn.q_a_proj self_attn.q_a_layernorm self_attn.q_b_proj")),
		"tied":                          newCheckpointFiles(t, "Llama", `"tie_word_embeddings": true,`, withoutOutput),
		"always tied":                   newCheckpointFiles(t, "Gemma", "", withoutOutput),
		"embedding model":               pooling,
		"base model":                    newCheckpointFiles(t, "Llama", "", strings.ReplaceAll(withoutOutput, "model.", "")),
		"draft model":                   newCheckpointFiles(t, "Llama", "", omitTensors(withoutOutput, "norm")+" fc.weight"),
		"fused projections":             newCheckpointFiles(t, "Llama", "", strings.ReplaceAll(omitTensors(llamaCheckpoint, "k_proj", "v_proj"), "q_proj", "qkv_proj")),
		"another quantizer":             newCheckpointFiles(t, "Llama", "", strings.ReplaceAll(llamaCheckpoint, "_proj.weight", "_proj.W_q")),
		"only a further head":           newCheckpointFiles(t, "Llama", "", "model.embed_tokens.weight model.layers.2.eh_proj.weight"),
		"split between ranks":           ranks,
	} {
		require.Zero(t, checkFiles(t, files), name)
	}
}
