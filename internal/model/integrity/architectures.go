package integrity

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/gulmora/gulmora/internal/model/tensor"
)

const (
	outputModule = "lm_head"

	attentionModules       = "self_attn.q_proj self_attn.k_proj self_attn.v_proj self_attn.o_proj "
	attentionBiases        = "self_attn.q_proj.bias self_attn.k_proj.bias self_attn.v_proj.bias "
	attentionNorms         = "self_attn.q_norm self_attn.k_norm "
	latentAttentionModules = "self_attn.q_proj|self_attn.q_b_proj self_attn.kv_a_proj_with_mqa self_attn.kv_a_layernorm self_attn.kv_b_proj self_attn.o_proj "
	mlpModules             = "mlp.gate_proj mlp.up_proj mlp.down_proj "
	sparseMLPModules       = "mlp.down_proj|mlp.experts mlp.gate_proj|mlp.experts mlp.up_proj|mlp.experts "
	sparseOptionalModules  = "mlp.gate mlp.shared_expert mlp.shared_expert_gate mlp.shared_experts self_attn.q_a_proj self_attn.q_a_layernorm " + attentionNorms
	layerNorms             = "input_layernorm post_attention_layernorm "
	mlpNorms               = "pre_feedforward_layernorm post_feedforward_layernorm "
	llamaLayer             = attentionModules + mlpModules + layerNorms
)

// architecture is what the checkpoint of one class of Transformers has, whatever its other settings.
type architecture struct {
	// layerModules are separated by spaces. A layer needs one of those that | joins. One that contains others, such as mlp.experts, may contain any.
	layerModules string
	// optionalModules depend on further settings.
	optionalModules string
	// isTied means that the embeddings are always the output layer.
	isTied bool
	// expertCountKey is in config.json, or "".
	expertCountKey string
}

var (
	architectures = map[string]architecture{
		"LlamaForCausalLM":      {layerModules: llamaLayer},
		"MistralForCausalLM":    {layerModules: llamaLayer},
		"GraniteForCausalLM":    {layerModules: llamaLayer},
		"Qwen2ForCausalLM":      {layerModules: llamaLayer + attentionBiases},
		"Qwen3ForCausalLM":      {layerModules: llamaLayer + attentionNorms},
		"GemmaForCausalLM":      {layerModules: llamaLayer, isTied: true},
		"Gemma2ForCausalLM":     {layerModules: llamaLayer + mlpNorms, isTied: true},
		"Gemma3ForCausalLM":     {layerModules: llamaLayer + mlpNorms + attentionNorms, isTied: true},
		"Phi3ForCausalLM":       {layerModules: layerNorms + "self_attn.qkv_proj self_attn.o_proj mlp.gate_up_proj mlp.down_proj"},
		"MixtralForCausalLM":    {layerModules: attentionModules + layerNorms + "block_sparse_moe.gate block_sparse_moe.experts", expertCountKey: "num_local_experts"},
		"Qwen2MoeForCausalLM":   {layerModules: attentionModules + layerNorms + sparseMLPModules, optionalModules: sparseOptionalModules, expertCountKey: "num_experts"},
		"Qwen3MoeForCausalLM":   {layerModules: attentionModules + attentionNorms + layerNorms + sparseMLPModules, optionalModules: sparseOptionalModules, expertCountKey: "num_experts"},
		"DeepseekV2ForCausalLM": {layerModules: latentAttentionModules + layerNorms + sparseMLPModules, optionalModules: sparseOptionalModules, expertCountKey: "n_routed_experts"},
		"DeepseekV3ForCausalLM": {layerModules: latentAttentionModules + layerNorms + sparseMLPModules, optionalModules: sparseOptionalModules, expertCountKey: "n_routed_experts"},
		"Glm4MoeForCausalLM":    {layerModules: attentionModules + layerNorms + sparseMLPModules, optionalModules: sparseOptionalModules, expertCountKey: "n_routed_experts"},
		"GptOssForCausalLM":     {layerModules: attentionModules + layerNorms + "self_attn.sinks mlp.router mlp.experts"},
	}
	// outerModules are outside the layers of every architecture.
	outerModules = []string{"model.embed_tokens", "model.norm"}
	// expertModules has the projections of an expert, by the name of its block.
	expertModules = map[string][]string{"mlp": {"gate_proj", "up_proj", "down_proj"}, "block_sparse_moe": {"w1", "w2", "w3"}}

	layerPrefixPattern = regexp.MustCompile(`^model\.layers\.(\d{1,6})\.`)
	// separateExpertPattern captures the block of an expert whose projections are not fused.
	separateExpertPattern = regexp.MustCompile(`^(mlp|block_sparse_moe)\.experts\.\d+\.(gate_proj|up_proj|w1|w3)\.`)
	// auxiliaryTensorPattern matches the tensors that do not stand for their module's weights.
	auxiliaryTensorPattern = regexp.MustCompile(`(bias|scales?|scale_inv|scale_2|zero_point|qzeros|g_idx|weight_shape|inv_freq|_cached)$`)
)

// checkArchitecture reports a module that the architecture in config needs, and that tensors lack. It passes
// a checkpoint with a module that the architecture does not have, such as a draft model or one with fused projections.
func checkArchitecture(config modelConfig, tensors []tensor.Tensor) error {
	name, layerCount := config.getArchitecture(), int(config.getSetting("num_hidden_layers").Num)
	known, isKnown := architectures[name]
	if !isKnown {
		return nil
	}
	stored, isStandard := known.listStoredModules(tensors, layerCount)
	if !isStandard {
		return nil
	}
	required := outerModules
	if !config.isPooling && !known.isTied && !config.getSetting("tie_word_embeddings").Bool() {
		required = slices.Concat(required, []string{outputModule})
	}
	missing := stored.findMissing("", required)
	for index := 0; index < layerCount && missing == ""; index++ {
		prefix := fmt.Sprint("model.layers.", index, ".")
		missing = stored.findMissing(prefix, strings.Fields(known.layerModules))
		if block := stored.expertBlocks[index]; block != "" && missing == "" {
			missing = stored.findMissingExpert(prefix, block, int(config.getSetting(known.expertCountKey).Num))
		}
	}
	if missing != "" {
		return fmt.Errorf("the checkpoint lacks %q, which %s needs with this %s: export it again", missing, name, configFileName)
	}
	return nil
}

// storedModules is what a checkpoint has.
type storedModules struct {
	// isStored has each tensor, and each module that contains weights.
	isStored map[string]bool
	// expertBlocks has the block that separateExpertPattern has captured, by the layer's index.
	expertBlocks map[int]string
}

// listStoredModules reports whether tensors have no module that a lacks, and are not only a head of layers from layerCount on, which predict further tokens.
func (a architecture) listStoredModules(tensors []tensor.Tensor, layerCount int) (stored storedModules, isStandard bool) {
	stored = storedModules{isStored: map[string]bool{}, expertBlocks: map[int]string{}}
	allOuterModules, layerModules := slices.Concat(outerModules, []string{outputModule}), strings.Fields(strings.ReplaceAll(a.layerModules, "|", " ")+" "+a.optionalModules)
	var hasLayer, hasFurtherLayer bool
	for _, t := range tensors {
		if stored.isStored[t.Name] = true; auxiliaryTensorPattern.MatchString(t.Name) {
			continue
		}
		relativeName, modules := t.Name, allOuterModules
		if match := layerPrefixPattern.FindStringSubmatch(t.Name); match != nil {
			index, _ := strconv.Atoi(match[1])
			if index >= layerCount {
				hasFurtherLayer = true
				continue
			}
			relativeName, modules, hasLayer = t.Name[len(match[0]):], layerModules, true
			if expert := separateExpertPattern.FindStringSubmatch(relativeName); expert != nil {
				stored.expertBlocks[index] = expert[1]
			}
		}
		if !slices.ContainsFunc(modules, func(module string) bool { return strings.HasPrefix(relativeName+".", module+".") }) {
			return storedModules{}, false
		}
		for offset := range len(t.Name) {
			if t.Name[offset] == '.' {
				stored.isStored[t.Name[:offset]] = true
			}
		}
	}
	return stored, hasLayer || !hasFurtherLayer
}

// findMissing returns the full name of the first of modules that is not stored under prefix, or "".
func (s storedModules) findMissing(prefix string, modules []string) string {
	for _, module := range modules {
		if names := strings.Split(module, "|"); !slices.ContainsFunc(names, func(name string) bool { return s.isStored[prefix+name] }) {
			return prefix + names[0]
		}
	}
	return ""
}

// findMissingExpert is findMissing for the router and the expertCount experts of one layer's block.
func (s storedModules) findMissingExpert(layerPrefix, block string, expertCount int) string {
	missing := s.findMissing(layerPrefix, []string{block + ".gate"})
	for index := 0; index < expertCount && missing == ""; index++ {
		missing = s.findMissing(fmt.Sprint(layerPrefix, block, ".experts.", index, "."), expertModules[block])
	}
	return missing
}
