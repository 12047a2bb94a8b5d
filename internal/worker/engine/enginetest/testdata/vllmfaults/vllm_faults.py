"""A vLLM plugin that injects the faults of enginetest.VLLMFaults."""
import os
import pathlib
import time
from collections.abc import Callable, Iterator
from typing import Any

import torch
from derived_faults import install_fault
from emulated_sleep import accept_sleep_mode, emulate_sleep
from piecewise_compilation import enable_piecewise_compilation

Function = Callable[..., Any]
DIRECTORY = pathlib.Path(__file__).parent

process_cache: dict[str, Any] = {}


def claim_fault(name: str, model_path: str) -> bool:
    """Returns true in only one process, which records its model's path."""
    try:
        (DIRECTORY / name).rename(DIRECTORY / "claiming")
    except FileNotFoundError:
        return False
    (DIRECTORY / "claiming").write_text(model_path)
    (DIRECTORY / "claiming").rename(DIRECTORY / "claimed")
    return True


def apply_faults(step: str, model_path: str) -> None:
    if claim_fault("fail-" + step, model_path):
        raise RuntimeError("injected failure")
    if claim_fault("hang-" + step, model_path):
        time.sleep(3600)


def wrap_method(owner: Any, name: str, wrapper: Function) -> None:
    original = getattr(owner, name)
    setattr(owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options))


def reload_weights(original: Function, runner: Any) -> None:
    apply_faults("before-reload", runner.model_config.model)
    original(runner)
    name = os.environ.get("DERIVED_TENSOR")
    if name in ("refreshed", "python-float") and not (DIRECTORY / "stop-refreshing").exists():
        install_fault(runner.get_model(), name)
    if claim_fault("permute-reload", runner.model_config.model):
        groups = runner.get_model().model.layers[0].self_attn.o_proj.weight.data.view(-1, 16)
        groups[[0, 1]] = groups[[1, 0]]
    apply_faults("after-reload", runner.model_config.model)


def get_all_weights(original: Function, loader: Any, model_config: Any, model: Any) -> Iterator[tuple[str, torch.Tensor]]:
    for index, (name, tensor) in enumerate(original(loader, model_config, model)):
        if index == 8:
            apply_faults("halfway", model_config.model)
        if not ("k_proj" in name and claim_fault("skip-k_proj", model_config.model)):
            yield name, tensor


def reset_prefix_cache(original: Function, core: Any) -> Any:
    apply_faults("reset", core.vllm_config.model_config.model)
    core.awaits_probe = True
    return original(core)


def add_request(original: Function, core: Any, *arguments: Any) -> Any:
    """The first request after a reset of the prefix cache is the worker's own."""
    if vars(core).pop("awaits_probe", False):
        apply_faults("probe", core.vllm_config.model_config.model)
    return original(core, *arguments)


def count_cached_nans(worker: Any) -> dict[str, int]:
    return {"count": sum(int(cache.isnan().sum()) for cache in worker.model_runner.kv_caches)}


def set_derived_fault(worker: Any, name: str) -> None:
    """Gives the process the state that it would have after a start with DERIVED_TENSOR=name."""
    os.environ["DERIVED_TENSOR"] = name
    install_fault(worker.model_runner.get_model(), name)
    from gulmora_vllm import swap
    swap.derived_values = type(swap.derived_values)()


def initialize_model(original: Function, *arguments: Any, **options: Any) -> Any:
    """Adds a buffer that nothing writes. Its memory has just held random numbers."""
    model = original(*arguments, **options)
    torch.empty(64).copy_(torch.frombuffer(bytearray(os.urandom(256)), dtype=torch.float32))
    model.unused_buffer = torch.empty(64)
    return model


def process_weights(original: Function, model: Any, model_config: Any, *arguments: Any) -> None:
    original(model, model_config, *arguments)
    if claim_fault("corrupt-start", model_config.model):
        model.model.layers[0].self_attn.o_proj.weight.data.neg_()
    if claim_fault("infinite-start", model_config.model):
        model.model.layers[0].input_layernorm.weight.data[0] = float("inf")
    if "DERIVED_TENSOR" in os.environ:
        install_fault(model, os.environ["DERIVED_TENSOR"])


def execute_slowly(original: Function, *arguments: Any) -> Any:
    end_time = time.monotonic() + float(os.environ["STEP_SECONDS"])
    output = original(*arguments)
    time.sleep(max(end_time - time.monotonic(), 0))
    return output


def finish_wake(worker: Any) -> None:
    apply_faults("wake", worker.model_config.model)
    if claim_fault("corrupt-wake", worker.model_config.model):
        worker.model_runner.get_model().model.layers[0].self_attn.o_proj.weight.data[0, 0] += 1e-6


def cache_template(original: Function, tokenizer: Any, *arguments: Any, **options: Any) -> Any:
    """Keeps the first template, as a cache in another version of vLLM might."""
    template = original(tokenizer, *arguments, **options)
    return process_cache.setdefault("template", template) if (DIRECTORY / "cache-template").exists() else template


def register() -> None:
    from vllm.entrypoints import chat_utils
    from vllm.model_executor.model_loader import base_loader, default_loader
    from vllm.model_executor.models.llama import LlamaForCausalLM
    from vllm.v1.engine.core import EngineCore
    from vllm.v1.worker.cpu_model_runner import CPUModelRunner
    from vllm.v1.worker.cpu_worker import CPUWorker
    CPUWorker.count_cached_nans, CPUWorker.set_derived_fault = count_cached_nans, set_derived_fault
    wrap_method(CPUModelRunner, "reload_weights", reload_weights)
    wrap_method(default_loader.DefaultModelLoader, "get_all_weights", get_all_weights)
    wrap_method(EngineCore, "reset_prefix_cache", reset_prefix_cache)
    wrap_method(EngineCore, "add_request", add_request)
    wrap_method(LlamaForCausalLM, "_init_model", initialize_model)
    wrap_method(base_loader, "process_weights_after_loading", process_weights)
    wrap_method(chat_utils, "resolve_hf_chat_template", cache_template)
    if "SLEEP" in os.environ:
        accept_sleep_mode()
    if os.environ.get("SLEEP") == "emulated":
        emulate_sleep(finish_wake)
    if "STEP_SECONDS" in os.environ:
        wrap_method(CPUModelRunner, "execute_model", execute_slowly)
    if "PIECEWISE_COMPILATION" in os.environ:
        enable_piecewise_compilation()
