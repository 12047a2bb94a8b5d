"""Fails the start of a model whose checkpoint lacks a tensor.

vLLM's loader reports the parameters that it has loaded, but ignores that report for a quantized model. It also joins tensors such as
q_proj, k_proj and v_proj into one parameter, and reports that once any of them is loaded.
"""
import functools
import math
from collections.abc import Iterator
from typing import Any

import torch

from .checksum import compute_checksum
from .support import report_unsupported

LINEAR_NAMES = {"weight", "bias"}
# The first joins each expert's gate and up projections. The class that has them differs between versions of vLLM.
EXPERT_NAMES = {"w13_weight", "w2_weight"}
TYPES_WITH_NAN = {torch.float32, torch.float16, torch.bfloat16, torch.float8_e4m3fn}
FLOAT8_NAN_BYTE = 0xFF
# A quantization method may derive its other parameters, such as g_idx and the scales of activations and of the KV cache.
QUANTIZED_WEIGHT_SUFFIXES = ("weight", "weight_packed")
WEIGHT_SCALE_SUFFIXES = ("scales", "weight_scale", "weight_scale_inv", "weight_scale_2", "weight_global_scale")


def is_allocated(parameter: torch.Tensor) -> bool:
    return not torch.nn.parameter.is_lazy(parameter) and not parameter.is_meta and parameter.numel() > 0


def can_hold_nan(parameter: torch.Tensor) -> bool:
    return is_allocated(parameter) and parameter.dtype in TYPES_WITH_NAN


def fill_with_nan(tensor: torch.Tensor) -> None:
    # Devices have few operations for 8-bit floats.
    if tensor.element_size() == 1:
        tensor.view(torch.uint8).fill_(FLOAT8_NAN_BYTE)
    else:
        tensor.fill_(math.nan)


def mark_unloaded(module: torch.nn.Module, name: str, tensor: torch.Tensor) -> None:
    """Puts NaN wherever a tensor of the checkpoint must overwrite it. No load writes the padding that follows each projection of an expert."""
    if name not in EXPERT_NAMES or tensor.dim() != 3:
        fill_with_nan(tensor)
        return
    (tensor.view(torch.uint8) if tensor.element_size() == 1 else tensor).zero_()
    fill_with_nan(tensor[:, 0, 0])
    if name == "w13_weight" and getattr(getattr(module, "moe_config", None), "is_act_and_mul", True):
        fill_with_nan(tensor[:, tensor.shape[1] // 2, 0])


def has_nan(tensor: torch.Tensor) -> bool:
    return bool(tensor.view(torch.uint8).max() == FLOAT8_NAN_BYTE if tensor.element_size() == 1 else tensor.max().isnan())


def list_required_modules(model: torch.nn.Module) -> Iterator[tuple[str, torch.nn.Module]]:
    # A layer that reads another's KV cache needs no projections for keys and values.
    exempt_prefixes = tuple(name.rpartition(".")[0] + "." for name, module in model.named_modules() if getattr(module, "kv_sharing_target_layer_name", None))
    return ((prefix, module) for prefix, module in model.named_modules() if not prefix.startswith(exempt_prefixes))


def is_checked(module: torch.nn.Module, name: str) -> bool:
    return name in EXPERT_NAMES or name in LINEAR_NAMES and any(base.__name__ == "LinearBase" for base in type(module).__mro__)


def list_checked_parameters(model: torch.nn.Module) -> Iterator[tuple[str, torch.nn.Module, str, torch.Tensor]]:
    """Yields the parameters that have no initial value, and that the model computes with, after their modules."""
    for prefix, module in list_required_modules(model):
        for name, parameter in module.named_parameters(recurse=False):
            if is_checked(module, name) and can_hold_nan(parameter):
                yield prefix, module, name, parameter.data


def is_required(module: torch.nn.Module, name: str, is_quantized_checkpoint: bool) -> bool:
    """Reports whether only the checkpoint can provide the parameter with name."""
    method = getattr(module, "quant_method", None)
    if method is None or type(method).__name__.startswith("Unquantized"):
        return True
    has_stored_scales = is_quantized_checkpoint and not getattr(method, "uses_meta_device", False)
    return name.endswith(QUANTIZED_WEIGHT_SUFFIXES) or has_stored_scales and name.endswith(WEIGHT_SCALE_SUFFIXES)


def list_missing_parameters(model: torch.nn.Module, loaded_names: set[str], initial_checksums: dict[int, bytes], is_quantized_checkpoint: bool) -> list[str]:
    """vLLM does not test the reports of quantized models, so a parameter is missing only if the load has also left it unchanged."""
    # A tied parameter has several names.
    loaded_ids = {id(parameter) for name, parameter in model.named_parameters(remove_duplicate=False) if name in loaded_names}
    return [f"{prefix}.{name}".lstrip(".") for prefix, module in list_required_modules(model) for name, parameter in module.named_parameters(recurse=False)
            if id(parameter) not in loaded_ids and id(parameter) in initial_checksums and is_required(module, name, is_quantized_checkpoint) and
            compute_checksum(parameter) == initial_checksums[id(parameter)]]


def wrap_quantized_loading() -> None:
    """Applies the loader's report to a quantized model. A draft model may take parameters from its target."""
    from vllm.model_executor.model_loader.default_loader import DefaultModelLoader
    load_weights = DefaultModelLoader.load_weights

    @functools.wraps(load_weights)
    def load_complete_weights(loader: Any, model: Any, model_config: Any, *arguments: Any, **options: Any) -> Any:
        is_disabled = getattr(loader, "enable_weights_track", None) is False
        if is_disabled or model_config.quantization is None or getattr(model_config, "runner_type", None) != "generate":
            return load_weights(loader, model, model_config, *arguments, **options)
        load_model_weights = model.load_weights

        def load_and_check(*model_arguments: Any, **model_options: Any) -> set[str] | None:
            initial_checksums = {id(parameter): compute_checksum(parameter) for parameter in model.parameters() if is_allocated(parameter)}
            loaded_names: set[str] | None = load_model_weights(*model_arguments, **model_options)
            is_quantized_checkpoint = getattr(model_config.hf_config, "quantization_config", None) is not None
            if loaded_names is None:
                report_unsupported("check every tensor of the checkpoint", f"{type(model).__name__} does not report what it has loaded")
            elif names := list_missing_parameters(model, loaded_names, initial_checksums, is_quantized_checkpoint):
                raise ValueError(f"the checkpoint lacks {names[0]} ({len(names)} parameters in all)")
            return loaded_names

        model.load_weights = load_and_check
        try:
            return load_weights(loader, model, model_config, *arguments, **options)
        finally:
            model.load_weights = load_model_weights

    DefaultModelLoader.load_weights = load_complete_weights


def wrap_loading() -> None:
    from vllm.model_executor.model_loader import base_loader
    initialize_model, process_weights = base_loader.initialize_model, base_loader.process_weights_after_loading

    @functools.wraps(initialize_model)
    def initialize_with_nan(*arguments: Any, **options: Any) -> torch.nn.Module:
        model = initialize_model(*arguments, **options)
        for _, module, name, tensor in list_checked_parameters(model):
            mark_unloaded(module, name, tensor)
        if not any(is_checked(module, "weight") for module in model.modules()):
            report_unsupported("find a missing tensor", f"{type(model).__name__} has no LinearBase")
        return model

    @functools.wraps(process_weights)
    def process_complete_weights(model: torch.nn.Module, *arguments: Any, **options: Any) -> Any:
        names = [f"{prefix}.{name}" for prefix, _, name, tensor in list_checked_parameters(model) if has_nan(tensor)]
        if names:
            raise ValueError(f"the checkpoint lacks a tensor of {names[0]}, or has NaN in it ({len(names)} parameters in all)")
        return process_weights(model, *arguments, **options)

    base_loader.initialize_model, base_loader.process_weights_after_loading = initialize_with_nan, process_complete_weights
