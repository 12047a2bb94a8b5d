"""Computes the digests by which two loads of a version are compared. They must not depend on the requests that an engine has served."""
import functools
from collections.abc import Callable
from typing import Any

import torch

from .checksum import combine_checksums, compute_checksum, get_bytes

UNINITIALIZED_CONSTRUCTORS = {torch.empty, torch.empty_like, torch.empty_strided, torch.Tensor.new_empty}


class ZeroInitialization(torch.overrides.TorchFunctionMode):
    """Padding and unused buffers would otherwise hold whatever their memory held before."""

    def __torch_function__(self, function: Callable[..., Any], types: Any, arguments: tuple[Any, ...] = (), options: Any = None) -> Any:
        result = function(*arguments, **options or {})
        if function in UNINITIALIZED_CONSTRUCTORS and not result.is_meta:
            result.untyped_storage().fill_(0)
        return result


def wrap_construction() -> None:
    from vllm.model_executor.model_loader import base_loader
    initialize_model = base_loader.initialize_model

    @functools.wraps(initialize_model)
    def initialize_with_zeros(*arguments: Any, **options: Any) -> torch.nn.Module:
        with ZeroInitialization():
            return initialize_model(*arguments, **options)

    base_loader.initialize_model = initialize_with_zeros


def compute_parameter_digest(model: torch.nn.Module) -> str:
    return combine_checksums({name: compute_checksum(parameter) for name, parameter in model.named_parameters()})


def list_derived_values(model: torch.nn.Module) -> dict[str, torch.Tensor | float]:
    """Returns the tensors and floats that are not parameters, such as scales and repacked weights."""
    values: dict[str, torch.Tensor | float] = {}
    for prefix, module in model.named_modules():
        attributes = vars(module) | dict(module.named_buffers(recurse=False))
        for owner in ("impl", "quant_method"):
            attributes |= {f"{owner}.{name}": value for name, value in getattr(attributes.get(owner), "__dict__", {}).items()}
        values |= {f"{prefix}.{name}": value for name, value in attributes.items()
                   if name != "kv_cache" and (isinstance(value, float) or isinstance(value, torch.Tensor) and not value.is_meta)}
    return values


def is_zero(value: torch.Tensor | float) -> bool:
    return isinstance(value, torch.Tensor) and (value.numel() == 0 or not get_bytes(value).max())


class DerivedValues:
    """Separates the values that an engine derives from its weights from scratch buffers, which change without a load.

    The worker calls observe between two different requests. A buffer that neither writes is zero until another request does,
    so the digest omits zeros too.
    """

    def __init__(self) -> None:
        self.checksums: dict[str, bytes] = {}
        self.scratch_names: set[str] = set()

    def observe(self, model: torch.nn.Module) -> None:
        previous = self.checksums
        self.checksums = {name: compute_checksum(value) for name, value in list_derived_values(model).items() if name not in self.scratch_names}
        self.scratch_names |= {name for name, checksum in self.checksums.items() if previous.get(name, checksum) != checksum}

    def begin_load(self, model: torch.nn.Module) -> None:
        self.observe(model)
        self.checksums = {}

    def compute_digest(self, model: torch.nn.Module) -> str:
        self.observe(model)
        return combine_checksums({name: self.checksums[name] for name, value in list_derived_values(model).items()
                                  if name not in self.scratch_names and not is_zero(value)})
