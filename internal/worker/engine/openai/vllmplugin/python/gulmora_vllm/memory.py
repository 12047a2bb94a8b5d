"""Measures and clears the memory of a rank's device."""
import contextlib
import os
from collections.abc import Iterator
from typing import Any

import psutil
import torch


def measure_memory(device: torch.device) -> dict[str, Any]:
    """An accelerator's use includes that of other processes, because its driver's numbers for a process are wrong in a container."""
    if device.type == "cpu":
        return {"name": f"process {os.getpid()}", "capacity": psutil.virtual_memory().total, "used": psutil.Process().memory_info().rss}
    accelerator = torch.get_device_module(device)
    free_bytes, capacity = accelerator.mem_get_info(device)
    return {"name": str(accelerator.get_device_properties(device).uuid), "capacity": capacity, "used": capacity - free_bytes}


@contextlib.contextmanager
def discard_kv_cache(runner: Any) -> Iterator[None]:
    """Leaves zeros, as a start does. A kernel that masks the unused part of a block by multiplication would keep an earlier NaN."""
    # The tensors of an extensible cache can span unmapped addresses, and it leaves a reload no memory.
    if (extensible := getattr(runner, "extensible_kv_cache", None)) is not None:
        extensible.release_physical()
        yield
        torch.cuda.empty_cache()
        extensible.recommit()
        return
    yield
    for cache in runner.kv_caches:
        for tensor in cache if isinstance(cache, (list, tuple)) else [cache]:
            tensor.zero_()
