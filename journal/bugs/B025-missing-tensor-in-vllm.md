# B25: vLLM serves a checkpoint that lacks a tensor

- **Status:** partly fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestVLLMDoesNotStartWithoutATensor`, and the expected failure `TestVLLMWithoutThePluginDoesNotStartWithoutATensor`, in `internal/worker/engine/openai`
- **Changelog:** vLLM no longer starts on a checkpoint that lacks a floating-point tensor of a linear layer or an expert, so its rollout stalls and names the parameter.
- **Upgrade step:** A stored version that lacks such a tensor no longer starts. Roll out a complete one first.
- **Cost:** Two more passes over the weights in the device's memory at each start of vLLM.
- **Known issue:** A checkpoint that lacks a tensor can still serve wrong answers on SGLang, on vLLM without the plugin, or if the model is quantized and the tensor is not a floating-point weight of a linear layer; give each release a check.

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

## Verification

Without the fix the first test's engine started. `engines/checkpoint_without_tensor_is_served` and its control pass.
