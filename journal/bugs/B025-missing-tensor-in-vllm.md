# B25: vLLM serves a checkpoint that lacks a tensor

- **Status:** partly fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestLayerThatLacksATensorIsRefused` and `TestLayersThatDifferByDesignPass` in `internal/model/integrity`; `TestNoServerStartsOnAStoredCheckpointWithUndefinedValues`, `TestHeaderThatTheDiskHasDamagedIsRepaired`, `TestVLLMDoesNotStartWithoutATensor`, and the expected failure `TestVLLMWithoutThePluginDoesNotStartWithoutATensor`, in `internal/worker/engine/openai`
- **Changelog:** A push refuses, and no engine starts on, a checkpoint in which a layer lacks a tensor that its otherwise equal layers have, quantized or not. vLLM with the plugin also refuses one that all layers lack.
- **Upgrade step:** A stored version that lacks such a tensor, or whose loaded files are damaged, no longer starts. If this release's `model push` refuses the current or the previous version's directory, roll out a complete one before you update the workers.
- **Cost:** Two more passes over the weights in the device's memory at each start of vLLM.
- **Known issue:** On SGLang, on vLLM without the plugin, or with a quantized model, a checkpoint can still serve wrong answers if it lacks a tensor outside its layers, such as `lm_head`, several modules of one block, or a tensor for which no other layer has an equal block; give each release a check.

## Symptom

A release without one `k_proj` committed, and every answer was wrong.

## Cause

vLLM joins `q_proj`, `k_proj` and `v_proj` into one parameter, and counts it as loaded once any of them is. A swap found the unwritten part, but the
worker then started a fresh engine, which it trusted.

## Fix

The plugin fills the weights and biases of linear layers and experts with NaN before vLLM loads them, and fails the start if any NaN remains. vLLM's
own check covers the other parameters of an unquantized model. Layers that share another's KV cache are exempt, because their checkpoints may omit
tensors.

Only the CPU build of vLLM 0.10.2 with float32 weights has run this.

For every other engine and for quantized models, a push and each start compare the checkpoint's layers by the names, types and shapes of their tensors. A layer
that, or whose attention or MLP, equals another except for one projection, or one tensor of it, is refused. So is the only inner layer without some other module.

Wider rules would refuse real architectures, and a push has no flag to overrule a refusal. Layers that share a KV cache lack two projections, first layers
lack a norm or alone have a position bias, pruned layers lack whole blocks, and embedding and draft models lack `lm_head`. Only the engine's code for an architecture says which
tensors it needs, so the remaining cases need a hook in each engine. SGLang and quantized vLLM kernels do not run without a GPU, so no such hook could be tested.

## Verification

Without the plugin's check, the engine of `TestVLLMDoesNotStartWithoutATensor` started. Without `checkLayers`, the push's test and the worker's accept their checkpoints.

The comparison refused none of the 348 architectures that Transformers 4.57.6 could build from their default configurations. It found a removed `k_proj` of layer 1 in all 150 that have one.
