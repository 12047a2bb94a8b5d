"""Gives vLLM's CPU worker the effects of a level 1 sleep. The process's resident memory stands for that of a device."""
import ctypes
import mmap
from collections.abc import Callable
from typing import Any

PROT_NONE = 0

libc = ctypes.CDLL(None)
libc.madvise.argtypes = libc.mprotect.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def list_page_ranges(tensors: Any) -> list[tuple[int, int]]:
    """Returns the address and the size of the whole pages of each storage."""
    storages = {(tensor.untyped_storage().data_ptr(), tensor.untyped_storage().nbytes()) for tensor in tensors}
    ranges = [(address + -address % mmap.PAGESIZE, size - -address % mmap.PAGESIZE) for address, size in storages]
    return [(address, size - size % mmap.PAGESIZE) for address, size in ranges if size >= mmap.PAGESIZE]


def accept_sleep_mode() -> None:
    """After this alone, /sleep answers 200 and frees nothing."""
    from vllm.platforms.cpu import CpuPlatform
    from vllm.v1.worker.cpu_worker import CPUWorker
    init_device = CPUWorker.init_device

    def init_device_without_allocator(worker: Any) -> None:
        worker.vllm_config.model_config.enable_sleep_mode = False
        init_device(worker)

    CpuPlatform.is_sleep_mode_available = lambda platform: True
    CPUWorker.init_device = init_device_without_allocator


def emulate_sleep(finish_wake: Callable[[Any], None]) -> None:
    """A step of a sleeper reads freed memory, and crashes it. A wake leaves NaN in the KV cache, whose new memory has no defined content."""
    from vllm.v1.worker.cpu_worker import CPUWorker

    def sleep(worker: Any, level: int = 1) -> None:
        weights = list_page_ranges(worker.model_runner.get_model().parameters())
        worker.saved_weights = [(address, ctypes.string_at(address, size)) for address, size in weights if level == 1]
        worker.freed_ranges = weights + list_page_ranges(worker.model_runner.kv_caches)
        for address, size in worker.freed_ranges:
            assert libc.madvise(address, size, mmap.MADV_DONTNEED) == 0 and libc.mprotect(address, size, PROT_NONE) == 0

    def wake_up(worker: Any, tags: Any = None) -> None:
        for address, size in vars(worker).pop("freed_ranges"):
            assert libc.mprotect(address, size, mmap.PROT_READ | mmap.PROT_WRITE) == 0
            ctypes.memset(address, 0xFF, size)
        for address, saved in vars(worker).pop("saved_weights"):
            ctypes.memmove(address, saved, len(saved))
        finish_wake(worker)

    CPUWorker.sleep, CPUWorker.wake_up = sleep, wake_up
