"""Makes one layer derive something from its weight at a load, as repacking and quantizing kernels do. enginetest.GetSwappingVLLMServer describes each."""
from collections.abc import Callable
from typing import Any

import torch
from torch.nn.functional import linear

Kernel = Callable[[torch.Tensor, torch.Tensor, Any], torch.Tensor]

process_cache: dict[str, torch.Tensor] = {}


def copy_to_closure(layer: Any) -> Kernel:
    copy = layer.weight.detach().clone()
    return lambda inputs, weight, bias: linear(inputs, copy, bias)


def copy_to_attribute(layer: Any) -> Kernel:
    layer.repacked_weight = layer.weight.detach().clone()
    return lambda inputs, weight, bias: linear(inputs, layer.repacked_weight, bias)


def copy_at_first_use(layer: Any) -> Kernel:
    return lambda inputs, weight, bias: linear(inputs, vars(layer).setdefault("repacked_weight", weight.detach().clone()), bias)


def copy_to_process_cache(layer: Any) -> Kernel:
    copy = process_cache.setdefault(layer.prefix, layer.weight.detach().clone())
    return lambda inputs, weight, bias: linear(inputs, copy, bias)


def select_kernel_by_value(layer: Any) -> Kernel:
    return linear if layer.weight.any() else lambda inputs, weight, bias: torch.zeros_like(inputs)


def capture_for_decoding(layer: Any) -> Kernel:
    captured = layer.weight.detach().clone()
    return lambda inputs, weight, bias: linear(inputs, captured if len(inputs) == 1 else weight, bias)


def derive_python_float(layer: Any) -> Kernel:
    scale = 1 + 4 * abs(float(layer.weight[0, 0]))
    return lambda inputs, weight, bias: linear(inputs, weight, bias) * scale


def use_scratch_buffers(layer: Any) -> Kernel:
    layer.scratch, layer.long_prompt_scratch = torch.rand(4096, layer.weight.shape[1]), torch.zeros(1)

    def compute_through_buffers(inputs: torch.Tensor, weight: torch.Tensor, bias: Any) -> torch.Tensor:
        if len(inputs) > 200:
            layer.long_prompt_scratch += 1
        return linear(layer.scratch[:len(inputs)].copy_(inputs), weight, bias)

    return compute_through_buffers


KERNEL_BUILDERS = {
    "closure": copy_to_closure, "refreshed": copy_to_closure, "attribute": copy_to_attribute, "lazy": copy_at_first_use,
    "process-cache": copy_to_process_cache, "value-branch": select_kernel_by_value, "captured-pointer": capture_for_decoding,
    "python-float": derive_python_float, "scratch": use_scratch_buffers,
}


def install_fault(model: Any, name: str) -> None:
    layer = model.model.layers[1].self_attn.o_proj
    for attribute in ("repacked_weight", "scratch", "long_prompt_scratch"):
        vars(layer).pop(attribute, None)
    layer.cpu_linear = KERNEL_BUILDERS[name](layer)
