# B25: vLLM serves a checkpoint that lacks a tensor

- **Status:** partly fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestLayerThatLacksATensorIsRefused`, `TestLayersThatDifferByDesignPass`, `TestCheckpointThatLacksAModuleOfItsArchitectureIsRefused` and `TestOtherLayoutsOfAnArchitecturePass` in `internal/model/integrity`; `TestHeaderThatTheDiskHasDamagedIsRepaired`, `TestVLLMDoesNotStartWithoutATensor`, `TestQuantizedVLLMDoesNotStartWithoutItsOutputLayer`, `TestQuantizedVLLMUsesItsLoadersReportOfMissingTensors`, and the expected failure `TestVLLMWithoutThePluginDoesNotStartWithoutATensor`, in `internal/worker/engine/openai`
- **Changelog:** A push refuses, and no engine starts on, a checkpoint in which a layer lacks a tensor that its otherwise equal layers have, quantized or not. For 16 common architectures they also refuse one that lacks `lm_head`, a layer, an expert or a module of every layer. vLLM with the plugin refuses a tensor that all layers lack, and a quantized model without its embeddings or output layer, in any architecture.
- **Upgrade step:** A stored version that lacks such a tensor, or whose loaded files are damaged, no longer starts. Push the current and the previous version's directories again with this release's binary. If that warns of such a defect, roll out a complete one before you update the workers.
- **Cost:** Two more passes over the weights in the device's memory at each start of vLLM.
- **Known issue:** On SGLang, or on vLLM without the plugin, a checkpoint that lacks a tensor in all of its layers, several in one block, or one outside them can still serve wrong answers, unless the push knows that its architecture needs it. So can a quantized model that lacks one part of a joined projection, such as `k_proj`, in all layers. Give each release a check.

## Symptom

A release without one `k_proj` committed, and every answer was wrong.

## Cause

vLLM joins `q_proj`, `k_proj` and `v_proj` into one parameter, and counts it as loaded once any of them is. A swap found the unwritten part, but the
worker then started a fresh engine, which it trusted.

## Fix

The plugin fills the weights and biases of linear layers and experts with NaN before vLLM loads them, and fails the start if any NaN remains. vLLM's
own check covers the other parameters of an unquantized model. Layers that share another's KV cache are exempt, because their checkpoints may omit
tensors.

Only the CPU build of vLLM 0.10.2 has run this.

For every other engine and for quantized models, a push compares the checkpoint's layers by the names, types and shapes of their tensors. A layer
that, or whose attention or MLP, equals another except for one projection, or one tensor of it, is refused. So is the only inner layer without some other module.

For 16 architectures, it also compares safetensors files with a table of modules, and with `num_hidden_layers`, `tie_word_embeddings` and the number of experts. A checkpoint with a module
that the table lacks, such as a draft model or one with fused projections, is not judged. The table omits what depends on further settings, such as optional biases and shared experts.

vLLM skips its own check for a quantized model. The plugin applies the loader's report to its weights, their scales and every unquantized parameter. Other
parameters, such as `g_idx` and the scales of activations and of the KV cache, may be derived. Upstream does not test those reports, so a parameter is missing only if the load has also left its bytes unchanged.
llama-server fails by itself. SGLang's log was not used, because no SGLang could be run to see what its warnings mean.

Since [B360](B360-guess-stops-a-stored-version.md), these are guesses that a flag overrules and that no worker repeats. [B362](B362-expert-without-a-scale.md) adds experts and scales.
No rule can cover every architecture:

| Evidence | Why it fails |
| --- | --- |
| Wider comparisons of layers | Layers that share a KV cache lack two projections, first layers lack a norm, and pruned layers lack whole blocks. |
| `config.json` alone | It names no tensors. Embedding and draft models are untied and lack `lm_head`. |
| The safetensors index | It is already checked, but an export writes it from the tensors that it has. |
| The running version's names | A valid release can drop a tied copy of `lm_head`, stored rotary tables or a layer that predicts further tokens. A first release has no predecessor. |
| An attention or an MLP that has two of its three projections, in any architecture | In the sources of Transformers 4.57.6 and vLLM 0.10.2, 15 classes can lack `gate_proj`, one `up_proj` and one `q_proj`. None lacks only `k_proj` or `v_proj`, but that rule would cover two names, and refuse a future model without recourse. |
| The engine's log | vLLM logs nothing about a part of a joined parameter, or about a quantized model. |

Only the engine's code for an architecture says which tensors it needs, so the remaining cases need a hook in each engine. SGLang and quantized vLLM kernels do not run without a GPU, so no such hook could be tested.

## Verification

Without the plugin's check, the engine of `TestVLLMDoesNotStartWithoutATensor` started. Without `checkLayers`, the push's test and the worker's accept their checkpoints.

The comparison refused none of the 348 architectures that Transformers 4.57.6 could build from their default configurations. It found a removed `k_proj` of layer 1 in all 150 that have one.

The table refused none of 48 models that Transformers built, three for each of its architectures. In the default configurations of the nine dense ones, of Mixtral and of Qwen3-MoE, it found each tensor that was removed from all layers.
The table's first form accepted any child of an MoE layer's `mlp`. It missed absent experts, and refused a layout that gives them another name. The present one passes 30 small checkpoints that Transformers saved.
That form also refused a DeepSeek-V2 with plain attention, which `TestOtherLayoutsOfAnArchitecturePass` now has.
The quantized test runs a configuration that quantizes no layer, and its engine starts without the plugin's check.
