"""The RPCs with which a worker swaps weights, and checks a sleep. Every rank runs them, between two steps of the scheduler."""
import os
from typing import Any

import torch
import vllm

from . import fingerprint, prefix_cache, reference
from .completeness import can_hold_nan, has_nan, mark_unloaded
from .memory import discard_kv_cache, measure_memory

Reply = dict[str, Any]
# These methods of speculative decoding have no draft model.
WEIGHTLESS_SPECULATION = {"ngram", "ngram_gpu", "suffix"}
DATA_PARALLEL_REASON = "vLLM returns the replies of only one data-parallel engine"

derived_values = fingerprint.DerivedValues()


def list_no_swap_reasons(worker: Any) -> list[str]:
    runner, config = worker.model_runner, worker.vllm_config
    speculation = config.speculative_config
    reasons = {
        "a pooling model has no logprobs for a fingerprint": config.model_config.runner_type == "pooling",
        "its encoder cache outlives a swap": getattr(runner, "supports_mm_inputs", config.model_config.is_multimodal_model),
        "its KV connector outlives a swap": config.kv_transfer_config is not None,
        "vLLM does not reload a draft model": speculation is not None and speculation.method not in WEIGHTLESS_SPECULATION,
        DATA_PARALLEL_REASON: config.parallel_config.data_parallel_size > 1,
        "it has not loaded the gulmora plugin": not prefix_cache.is_reporting,
        "its worker has no reload_weights": not hasattr(worker, "reload_weights"),
        "its model runner has no kv_caches": not hasattr(runner, "kv_caches"),
        "its model path is not the symbolic link {directory}": not os.path.islink(config.model_config.model.rstrip("/")),
    }
    return [reason for reason, applies in reasons.items() if applies]


def describe_load(worker: Any, nonce: str) -> Reply:
    return {"nonce": nonce, "directory_inode": os.stat(worker.model_config.model).st_ino}


class SwapExtension:
    """vLLM adds these methods to its worker. Each returns its nonce, because after a failed RPC vLLM can answer with the reply to an earlier one."""

    def gulmora_describe(self: Any, nonce: str) -> Reply:
        device_name = torch.cuda.get_device_name() if self.device_config.device_type == "cuda" else self.device_config.device_type
        # Stored bans name this string, so another format would lift them.
        platform = f"vLLM {vllm.__version__}, PyTorch {torch.__version__}, {device_name}"
        return {"nonce": nonce, "platform": platform, "no_swap_reasons": list_no_swap_reasons(self)}

    def gulmora_observe(self: Any, nonce: str) -> Reply:
        derived_values.observe(self.model_runner.get_model())
        return {"nonce": nonce}

    def gulmora_get_digests(self: Any, nonce: str) -> Reply:
        model = self.model_runner.get_model()
        return {"nonce": nonce, "parameters": fingerprint.compute_parameter_digest(model), "derived": derived_values.compute_digest(model)}

    @torch.no_grad()
    def gulmora_swap(self: Any, nonce: str) -> Reply:
        model = self.model_runner.get_model()
        derived_values.begin_load(model)
        addresses = {name: parameter.data_ptr() for name, parameter in model.named_parameters()}
        for module in model.modules():
            for name, parameter in module.named_parameters(recurse=False):
                if can_hold_nan(parameter):
                    mark_unloaded(module, name, parameter.data)
        # A layerwise reload allocates each layer again, and copies its padding too.
        with discard_kv_cache(self.model_runner), fingerprint.ZeroInitialization():
            self.reload_weights()
        parameters = dict(model.named_parameters())
        return describe_load(self, nonce) | {
            "unwritten": [name for name, parameter in parameters.items() if can_hold_nan(parameter) and has_nan(parameter.data)],
            "moved": [name for name, parameter in parameters.items() if parameter.data_ptr() != addresses.get(name)]}

    @torch.no_grad()
    def gulmora_rebuild(self: Any, nonce: str) -> Reply:
        derived_values.begin_load(self.model_runner.get_model())
        try:
            with discard_kv_cache(self.model_runner):
                reference.rebuild_model(self.model_runner)
        except Exception as error:
            # vLLM's response would not have the message. A reference has seen no prompt that it could quote.
            return {"nonce": nonce, "error": f"{type(error).__name__}: {error}"}
        return describe_load(self, nonce)

    def gulmora_measure_memory(self: Any, nonce: str) -> Reply:
        if self.vllm_config.parallel_config.data_parallel_size > 1:
            return {"nonce": nonce, "error": DATA_PARALLEL_REASON}
        return {"nonce": nonce, "device": measure_memory(self.model_runner.device)}

    @torch.no_grad()
    def gulmora_clear_cache(self: Any, nonce: str) -> Reply:
        """A wake maps new memory for the KV cache, and writes nothing to it."""
        with discard_kv_cache(self.model_runner):
            return {"nonce": nonce}
