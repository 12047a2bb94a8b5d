package integrity

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/tensor"
)

const (
	attentionTensors = "norm.weight self_attn.q_proj.weight self_attn.k_proj.weight self_attn.k_proj.bias self_attn.v_proj.weight self_attn.o_proj.weight"
	denseLayer       = attentionTensors + " mlp.gate_proj.weight mlp.up_proj.weight mlp.down_proj.weight"
	expertLayer      = attentionTensors + " mlp.gate.weight mlp.experts.0.w1.weight mlp.experts.0.w2.weight mlp.experts.1.w1.weight mlp.experts.1.w2.weight"
	packedLayer      = "q_proj.qweight:I32 q_proj.qzeros:I32 q_proj.scales q_proj.g_idx:I32 k_proj.qweight:I32 k_proj.qzeros:I32 k_proj.scales"
	scaledLayer      = "q_proj.weight:F8_E4M3 q_proj.weight_scale q_proj.input_scale k_proj.weight:F8_E4M3 k_proj.weight_scale"
)

// omitTensors returns layerTensors without those whose names contain one of parts.
func omitTensors(layerTensors string, parts ...string) string {
	return strings.Join(slices.DeleteFunc(strings.Fields(layerTensors), func(name string) bool {
		return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(name, part) })
	}), " ")
}

// newLayerFiles takes each layer's tensors as NAME or NAME:TYPE, and puts alternate tensors in two files.
func newLayerFiles(t *testing.T, layers []string) modelFiles {
	var shards [2][]tensor.Tensor
	var sizes [2]int64
	for index, layerTensors := range layers {
		for position, entry := range strings.Fields(layerTensors) {
			name, typeName, hasType := strings.Cut(entry, ":")
			if !hasType {
				typeName = "F32"
			}
			shard, length := position%2, int64(16)
			if strings.Contains(typeName, "8") {
				length = 4
			}
			shards[shard] = append(shards[shard], tensor.Tensor{
				Name: fmt.Sprint("model.layers.", index, ".", name), Type: tensor.Type(typeName), Shape: []int64{2, 2}, Offset: sizes[shard], Length: length,
			})
			sizes[shard] += length
		}
	}
	files := modelFiles{}
	for shard, tensors := range shards {
		header, err := tensor.EncodeSafetensorsHeader(tensors)
		require.NoError(t, err)
		files[fmt.Sprintf("part%d.safetensors", shard)] = string(header) + strings.Repeat("\x01", int(sizes[shard]))
	}
	return files
}

func TestLayerThatLacksATensorIsRefused(t *testing.T) {
	for expected, layers := range map[string][]string{
		"0.self_attn.k_proj":      {omitTensors(denseLayer, "k_proj"), denseLayer},
		"1.self_attn.k_proj.bias": {denseLayer, omitTensors(denseLayer, "bias")},
		"1.mlp.up_proj":           {denseLayer, omitTensors(denseLayer, "up_proj"), omitTensors(denseLayer, "up_proj")},
		"2.mlp.experts.1.w2":      {denseLayer, expertLayer, omitTensors(expertLayer, "1.w2")},
		"0.self_attn.v_proj":      {omitTensors(denseLayer, "v_proj"), expertLayer, expertLayer},
		"1.norm":                  {denseLayer, omitTensors(denseLayer, "norm"), denseLayer},
		"1.k_proj.qweight":        {packedLayer, omitTensors(packedLayer, "k_proj.qweight")},
		"1.q_proj":                {packedLayer, omitTensors(packedLayer, "q_proj")},
		"0.k_proj.weight_scale":   {omitTensors(scaledLayer, "k_proj.weight_scale"), scaledLayer},
	} {
		requireSuspicion(t, newLayerFiles(t, layers), `lacks "model.layers.`+expected+`"`)
	}
}

func TestLayersThatDifferByDesignPass(t *testing.T) {
	withoutNorm := omitTensors(denseLayer, "norm")
	// DeepSeek-V4's first layers route by a table, and the last of them otherwise equals later ones.
	tableRouter, biasRouter, indexer := expertLayer+" mlp.gate.tid2eid:I32", expertLayer+" mlp.gate.bias", " self_attn.indexer.wq_b.weight self_attn.indexer.norm.weight"
	for name, layers := range map[string][]string{
		"routing by a table":      {tableRouter, tableRouter, tableRouter + indexer, biasRouter, biasRouter + indexer, biasRouter},
		"dense and experts":       {denseLayer, expertLayer, expertLayer},
		"shared KV cache":         {denseLayer, omitTensors(denseLayer, "k_proj", "v_proj"), denseLayer},
		"no attention":            {denseLayer, omitTensors(denseLayer, "self_attn", "norm"), denseLayer},
		"state-space layer":       {denseLayer, omitTensors(denseLayer, "self_attn") + " mamba.in_proj.weight", denseLayer},
		"first without a norm":    {withoutNorm, denseLayer, denseLayer},
		"last without a norm":     {denseLayer, denseLayer, withoutNorm},
		"only the first has one":  {denseLayer, withoutNorm, withoutNorm, withoutNorm},
		"pruned expert":           {expertLayer, omitTensors(expertLayer, "experts.1"), expertLayer},
		"unquantized projection":  {scaledLayer, omitTensors(scaledLayer, "k_proj") + " k_proj.weight", scaledLayer},
		"dynamic scale and order": {scaledLayer, omitTensors(scaledLayer, "input_scale"), scaledLayer, packedLayer, omitTensors(packedLayer, "g_idx")},
	} {
		require.Zero(t, checkFiles(t, newLayerFiles(t, layers)), name)
	}
}
