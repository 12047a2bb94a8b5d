"""Makes a process a reference engine: it starts with random weights, and builds a new model for each version."""
import functools
import gc
import os
from typing import Any

import torch

# The name is vllmplugin.ReferenceVariable.
IS_REFERENCE = os.environ.get("GULMORA_REFERENCE") == "1"

has_started = False


def wrap_first_load() -> None:
    """The command stays that of production, so that later loads have its load format and options."""
    from vllm.config import CUDAGraphMode, LoadConfig
    from vllm.model_executor.model_loader import BaseModelLoader, DummyModelLoader
    load_model = BaseModelLoader.load_model

    @functools.wraps(load_model)
    def load_model_or_random_weights(loader: Any, vllm_config: Any, *arguments: Any, **options: Any) -> torch.nn.Module:
        global has_started
        if not has_started:
            has_started, loader = True, DummyModelLoader(LoadConfig(load_format="dummy"))
            # A captured graph would keep the addresses of this model.
            vllm_config.compilation_config.cudagraph_mode = CUDAGraphMode.NONE
        return load_model(loader, vllm_config, *arguments, **options)

    BaseModelLoader.load_model = load_model_or_random_weights


def release_model(model: torch.nn.Module) -> None:
    """The compiler's hooks keep a compiled module alive, but the device has room for only one model."""
    for parameter in model.parameters():
        parameter.data = parameter.new_empty(0)
    for module in list(model.modules()):
        module._modules.clear()


def rebuild_model(runner: Any) -> None:
    """Runs the load of an engine's start. The new model takes the KV cache and the compiled code, which gets the weights as arguments."""
    from vllm.config import set_current_vllm_config
    if not has_started:
        raise RuntimeError("the engine has not started with random weights")
    layers = runner.vllm_config.compilation_config.static_forward_context
    kv_caches = {name: layer.kv_cache for name, layer in layers.items() if hasattr(layer, "kv_cache")}
    compiled_codes = {name: module.compiled_codes for name, module in runner.get_model().named_modules() if hasattr(module, "compiled_codes")}
    release_model(runner.get_model())
    layers.clear()
    gc.collect()
    torch.cuda.empty_cache()
    with set_current_vllm_config(runner.vllm_config):
        runner.load_model()
    for name, kv_cache in kv_caches.items():
        layers[name].kv_cache = kv_cache
    for name, codes in compiled_codes.items():
        runner.get_model().get_submodule(name).compiled_codes = codes
