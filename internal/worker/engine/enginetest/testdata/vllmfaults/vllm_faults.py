"""A vLLM plugin that injects the faults of enginetest.VLLMFaults."""
import os
import pathlib
import time

import torch

DIRECTORY = pathlib.Path(__file__).parent


def claim_fault(name, model_path=""):
    """Returns true in only one process, which records its model's path."""
    try:
        (DIRECTORY / name).rename(DIRECTORY / "claiming")
    except FileNotFoundError:
        return False
    (DIRECTORY / "claiming").write_text(model_path)
    (DIRECTORY / "claiming").rename(DIRECTORY / "claimed")
    return True


def apply_faults(step, model_path):
    if claim_fault("fail-" + step, model_path):
        raise RuntimeError("injected failure")
    if claim_fault("hang-" + step, model_path):
        time.sleep(3600)


def wrap_method(owner, name, wrapper):
    original = getattr(owner, name)
    setattr(owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options))


def reload_weights(original, runner):
    apply_faults("before-reload", runner.model_config.model)
    original(runner)
    if os.environ.get("DERIVED_TENSOR") == "refreshed" and not (DIRECTORY / "stop-refreshing").exists():
        install_weight_copy(runner.get_model())
    apply_faults("after-reload", runner.model_config.model)


def get_all_weights(original, loader, model_config, model):
    for index, (name, tensor) in enumerate(original(loader, model_config, model)):
        if index == 8:
            apply_faults("halfway", model_config.model)
        if not ("k_proj" in name and claim_fault("skip-k_proj", model_config.model)):
            yield name, tensor


def reset_prefix_cache(original, core):
    apply_faults("reset", core.vllm_config.model_config.model)
    core.awaits_probe = True
    return original(core)


def add_request(original, core, *arguments):
    """The first request after a reset of the prefix cache is the worker's probe."""
    if vars(core).pop("awaits_probe", False):
        apply_faults("probe", core.vllm_config.model_config.model)
    return original(core, *arguments)


def get_compile_cache_key(worker):
    """Returns the factors of the cache key in vllm/compilation/backends.py, except those of the installed code."""
    from vllm import envs
    return {"environment": envs.compute_hash(), "config": worker.vllm_config.compute_hash()}


def count_cached_nans(worker):
    return {"count": sum(int(cache.isnan().sum()) for cache in worker.model_runner.kv_caches)}


def copy_one_weight(original, model, *arguments):
    original(model, *arguments)
    install_weight_copy(model)


def corrupt_parameter(original, model, model_config, *arguments):
    original(model, model_config, *arguments)
    if claim_fault("corrupt-start", model_config.model):
        model.model.layers[0].self_attn.o_proj.weight.data.neg_()
    if claim_fault("infinite-start", model_config.model):
        model.model.layers[0].input_layernorm.weight.data[0] = float("inf")


def install_weight_copy(model):
    """Makes one layer compute with a copy of its weight, as repacking and quantizing kernels do."""
    layer = model.model.layers[1].self_attn.o_proj
    copy = layer.weight.detach().clone()
    layer.cpu_linear = lambda inputs, weight, bias: torch.nn.functional.linear(inputs, copy, bias)
    if os.environ["DERIVED_TENSOR"] == "attribute":
        layer.repacked_weight = copy


def execute_slowly(original, *arguments):
    end_time = time.monotonic() + float(os.environ["STEP_SECONDS"])
    output = original(*arguments)
    time.sleep(max(end_time - time.monotonic(), 0))
    return output


def register():
    from vllm.model_executor.model_loader import base_loader, default_loader
    from vllm.v1.engine.core import EngineCore
    from vllm.v1.worker.cpu_model_runner import CPUModelRunner
    from vllm.v1.worker.cpu_worker import CPUWorker
    CPUWorker.get_compile_cache_key, CPUWorker.count_cached_nans = get_compile_cache_key, count_cached_nans
    wrap_method(CPUModelRunner, "reload_weights", reload_weights)
    wrap_method(default_loader.DefaultModelLoader, "get_all_weights", get_all_weights)
    wrap_method(EngineCore, "reset_prefix_cache", reset_prefix_cache)
    wrap_method(EngineCore, "add_request", add_request)
    wrap_method(base_loader, "process_weights_after_loading", corrupt_parameter)
    if "DERIVED_TENSOR" in os.environ:
        wrap_method(base_loader, "process_weights_after_loading", copy_one_weight)
    if "STEP_SECONDS" in os.environ:
        wrap_method(CPUModelRunner, "execute_model", execute_slowly)
