"""Fails the start of a model whose checkpoint lacks a tensor.

vLLM joins tensors such as q_proj, k_proj and v_proj into one parameter, and counts that as loaded once any of them is. It checks
nothing for a quantized model. The rest of the parameter is then uninitialized memory.
"""
import functools

import torch

# These are names, because the classes' modules differ between versions of vLLM.
CHECKED_LAYERS = {"LinearBase", "FusedMoE"}
CHECKED_NAMES = {"weight", "bias", "w13_weight", "w2_weight"}
# This byte spells NaN in every floating-point type that has one.
NAN_BYTE = 0xFF
CHECKED_TYPES = {torch.float32, torch.float16, torch.bfloat16, torch.float8_e4m3fn}


def list_checked_parameters(model):
    """Yields the parameters that have no initial value, and that the model computes with."""
    # A layer that reads another's KV cache needs no projections for keys and values.
    exempt_prefixes = tuple(name.rpartition(".")[0] + "." for name, module in model.named_modules() if getattr(module, "kv_sharing_target_layer_name", None))
    for prefix, module in model.named_modules():
        if CHECKED_LAYERS.isdisjoint(base.__name__ for base in type(module).__mro__) or prefix.startswith(exempt_prefixes):
            continue
        for name, parameter in module.named_parameters(recurse=False):
            if (name in CHECKED_NAMES and not torch.nn.parameter.is_lazy(parameter) and parameter.dtype in CHECKED_TYPES and
                    not parameter.is_meta and parameter.numel() and parameter.is_contiguous()):
                yield f"{prefix}.{name}", parameter.data


def has_nan(tensor):
    # Devices have few operations for 8-bit floats.
    return bool(tensor.view(torch.uint8).max() == NAN_BYTE if tensor.element_size() == 1 else tensor.max().isnan())


def check_embeddings(model, loaded_names):
    for prefix, module in model.named_modules():
        if any(base.__name__ == "VocabParallelEmbedding" for base in type(module).__mro__):
            # A tied parameter has several names.
            names = {name for name, parameter in model.named_parameters(remove_duplicate=False) if parameter is getattr(module, "weight", None)}
            if names and names.isdisjoint(loaded_names):
                raise ValueError(f"the checkpoint lacks {prefix}.weight")


def wrap_quantized_loading():
    """Applies vLLM's own check to the embeddings and the output layer of a quantized model. A draft model may take those of its target."""
    from vllm.model_executor.model_loader.default_loader import DefaultModelLoader
    load_weights = DefaultModelLoader.load_weights

    @functools.wraps(load_weights)
    def load_complete_weights(loader, model, model_config, *arguments, **options):
        if model_config.quantization is None or getattr(model_config, "runner_type", None) != "generate":
            return load_weights(loader, model, model_config, *arguments, **options)
        load_model_weights = model.load_weights

        def load_and_check(*model_arguments, **model_options):
            loaded_names = load_model_weights(*model_arguments, **model_options)
            if loaded_names is not None:
                check_embeddings(model, loaded_names)
            return loaded_names

        model.load_weights = load_and_check
        try:
            return load_weights(loader, model, model_config, *arguments, **options)
        finally:
            model.load_weights = load_model_weights

    DefaultModelLoader.load_weights = load_complete_weights


def wrap_loading():
    from vllm.model_executor.model_loader import base_loader
    initialize_model, process_weights = base_loader.initialize_model, base_loader.process_weights_after_loading

    @functools.wraps(initialize_model)
    def initialize_with_nan(*arguments, **options):
        model = initialize_model(*arguments, **options)
        for _, tensor in list_checked_parameters(model):
            tensor.view(torch.uint8).fill_(NAN_BYTE)
        return model

    @functools.wraps(process_weights)
    def process_complete_weights(model, *arguments, **options):
        names = [name for name, tensor in list_checked_parameters(model) if has_nan(tensor)]
        if names:
            raise ValueError(f"the checkpoint lacks a tensor of {names[0]}, or has NaN in it ({len(names)} parameters in all)")
        return process_weights(model, *arguments, **options)

    base_loader.initialize_model, base_loader.process_weights_after_loading = initialize_with_nan, process_complete_weights
