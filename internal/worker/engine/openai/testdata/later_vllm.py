"""Runs the plugin's hooks on stand-ins that have the layout of later versions of vLLM. TestPluginFollowsTheLayoutOfALaterVLLM runs it."""
import contextlib
import sys
from types import ModuleType, SimpleNamespace
from typing import Any
from unittest import mock

import torch

EXPERT_COUNT, SIZE, PADDED_SIZE = 2, 3, 8


def add_module(name: str, **members: Any) -> Any:
    module = sys.modules[name] = ModuleType(name)
    vars(module).update(members)
    return module


class RoutedExperts(torch.nn.Module):
    """Each projection is padded, and a load writes only its first rows and columns."""

    def __init__(self, is_gated: bool) -> None:
        super().__init__()
        self.moe_config = SimpleNamespace(is_act_and_mul=is_gated)
        self.w13_weight = torch.nn.Parameter(torch.empty(EXPERT_COUNT, PADDED_SIZE * (1 + is_gated), PADDED_SIZE), requires_grad=False)
        self.w2_weight = torch.nn.Parameter(torch.empty(EXPERT_COUNT, PADDED_SIZE, PADDED_SIZE), requires_grad=False)

    def list_projections(self) -> list[torch.Tensor]:
        return [padded[:SIZE, :SIZE] for parameter in self.parameters() for expert in parameter for padded in expert.split(PADDED_SIZE)]


def check_experts(loader: Any) -> None:
    for is_gated in (True, False):
        for omitted_index in (None, *range(EXPERT_COUNT * (2 + is_gated))):
            model = loader.initialize_model(is_gated)
            for index, projection in enumerate(model.list_projections()):
                if index != omitted_index:
                    projection.fill_(1)
            is_complete = False
            with contextlib.suppress(ValueError):
                loader.process_weights_after_loading(model)
                is_complete = True
            assert is_complete == (omitted_index is None), (is_gated, omitted_index)


def check_grammar(manager: Any) -> None:
    from gulmora_vllm import grammar
    request = SimpleNamespace(request_id="a", prompt_token_ids=[1, 2, 3], sampling_params=SimpleNamespace(extra_args=grammar.build_extra_arguments(2)))
    manager._create_grammar(request).accept_tokens.assert_called_once_with("a", [2, 3])
    for parser, is_exact in (("", True), ("qwen3", False)):
        client = SimpleNamespace(vllm_config=SimpleNamespace(structured_outputs_config=SimpleNamespace(reasoning_parser=parser)))
        assert ("structured_outputs" in grammar.list_exact_parameters(client)) == is_exact
    assert not grammar.list_exact_parameters(SimpleNamespace())


def check_extensible_cache() -> None:
    from gulmora_vllm.memory import discard_kv_cache
    # The runner has no kv_caches, whose tensors may span unmapped addresses.
    runner = SimpleNamespace(extensible_kv_cache=mock.Mock())
    with discard_kv_cache(runner):
        assert runner.extensible_kv_cache.method_calls == [mock.call.release_physical()]
    runner.extensible_kv_cache.recommit.assert_called_once()


def main() -> None:
    loader = SimpleNamespace(initialize_model=RoutedExperts, process_weights_after_loading=lambda model: None)
    manager_class = type("StructuredOutputManager", (), {"_create_grammar": lambda manager, request: mock.Mock()})
    add_module("vllm", __version__="9.0")
    add_module("vllm.model_executor.model_loader", base_loader=loader)
    add_module("vllm.v1.structured_output", StructuredOutputManager=manager_class)
    from gulmora_vllm import completeness, grammar
    completeness.wrap_loading()
    grammar.wrap_compilation()
    check_experts(loader)
    check_grammar(manager_class())
    check_extensible_cache()


if __name__ == "__main__":
    main()
