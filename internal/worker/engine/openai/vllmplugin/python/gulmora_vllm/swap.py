"""The RPCs with which a worker swaps weights. Every rank runs them, between two steps of the scheduler."""
import hashlib
import math
import os

import torch
import vllm

from . import prefix_cache

CHECKSUM_BLOCK_BYTES = 1024


def compute_digest(values):
    """Hashes the sums of each tensor's blocks, which its device computes at the speed of its memory."""
    digest = hashlib.sha256()
    for name, value in sorted(values.items()):
        if not isinstance(value, torch.Tensor):
            digest.update(f"{name} {value!r}".encode())
            continue
        data = value.detach().reshape(-1).view(torch.uint8)
        blocks, rest = data.tensor_split([len(data) - len(data) % CHECKSUM_BLOCK_BYTES])
        digest.update(f"{name} {value.dtype} {value.shape}".encode())
        digest.update(blocks.view(torch.int64).view(-1, CHECKSUM_BLOCK_BYTES // 8).sum(1).cpu().numpy())
        digest.update(rest.cpu().numpy())
    return digest.hexdigest()


def list_modules(runner):
    draft_model = getattr(getattr(runner, "drafter", None), "model", None)
    models = torch.nn.ModuleDict({"model": runner.get_model(), "draft": draft_model})
    return dict(models.named_modules())


def list_parameters(runner):
    return dict(list_modules(runner)[""].named_parameters())


def list_derived_values(runner):
    """Returns the tensors and floats of the modules that are not parameters, such as scales and repacked weights."""
    values = {}
    for prefix, module in list_modules(runner).items():
        attributes = vars(module) | vars(getattr(module, "impl", module)) | dict(module.named_buffers(recurse=False))
        values |= {f"{prefix}.{name}": value for name, value in attributes.items()
                   if isinstance(value, (torch.Tensor, float)) and name != "kv_cache"}
    return values


class SwapExtension:
    """Each method returns its nonce, because after a failed RPC vLLM can answer with the reply to an earlier one."""

    def gulmora_describe(self, nonce):
        device_name = torch.cuda.get_device_name() if self.device_config.device_type == "cuda" else self.device_config.device_type
        no_swap_reasons = {
            "its encoder cache outlives a swap": getattr(self.model_runner, "supports_mm_inputs", self.model_config.is_multimodal_model),
            "its KV connector outlives a swap": self.vllm_config.kv_transfer_config is not None,
            "vLLM returns the replies of only one data-parallel engine": self.parallel_config.data_parallel_size > 1,
            "it has not loaded the gulmora plugin": not prefix_cache.is_reporting,
            "its model path is not the symbolic link {directory}": not os.path.islink(self.model_config.model.rstrip("/")),
        }
        return {"nonce": nonce, "platform": f"vLLM {vllm.__version__}, PyTorch {torch.__version__}, {device_name}",
                "obstacles": [reason for reason, applies in no_swap_reasons.items() if applies]}

    def gulmora_get_digests(self, nonce):
        return {"nonce": nonce, "parameters": compute_digest(list_parameters(self.model_runner)),
                "derived": compute_digest(list_derived_values(self.model_runner))}

    @torch.no_grad()
    def gulmora_swap(self, nonce):
        addresses = {name: parameter.data_ptr() for name, parameter in list_parameters(self.model_runner).items()}
        for parameter in list_parameters(self.model_runner).values():
            if parameter.is_floating_point():
                parameter.fill_(math.nan)
        self.reload_weights()
        # A start has a cache of zeros. A kernel that masks the unused part of a block by multiplication would keep a NaN of the earlier version.
        for cache in self.model_runner.kv_caches:
            for tensor in cache if isinstance(cache, (list, tuple)) else [cache]:
                tensor.zero_()
        parameters = list_parameters(self.model_runner)
        return {"nonce": nonce, "parameters": compute_digest(parameters), "directory_inode": os.stat(self.model_config.model).st_ino,
                "unwritten": [name for name, parameter in parameters.items() if parameter.sum(dtype=torch.float32).isnan()],
                "moved": [name for name, parameter in parameters.items() if parameter.data_ptr() != addresses.get(name)]}
