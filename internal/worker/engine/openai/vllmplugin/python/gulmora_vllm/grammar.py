"""Advances the grammar of a structured output over the replayed tokens, in the process of vLLM's scheduler."""
import bisect
import functools
import logging
from typing import Any

import vllm

# Where a grammar starts to apply after reasoning differs between versions, and a wrong guess would yield invalid output without an error.
# Other versions replay grammars only if they have no reasoning parser.
REASONING_VERSION = "0.10.2"
ARGUMENT_NAME = "gulmora"
# Each has the names in different versions.
COMPILATION_METHODS = ("_async_create_grammar", "_create_grammar")
PARAMETER_NAMES = frozenset({"guided_decoding", "structured_outputs"})

is_wrapped = False


def knows_reasoning() -> bool:
    return bool(vllm.__version__.partition("+")[0] == REASONING_VERSION)


def list_exact_parameters(engine_client: Any) -> frozenset[str]:
    """Returns the names of the sampling parameters that wrap_compilation has made exact in this server."""
    settings = getattr(getattr(engine_client, "vllm_config", None), "structured_outputs_config", None)
    return PARAMETER_NAMES if is_wrapped and (knows_reasoning() or not getattr(settings, "reasoning_parser", True)) else frozenset()


def build_extra_arguments(replayed_count: int) -> dict[str, Any]:
    """The value is an object, which the API does not accept from a client."""
    return {ARGUMENT_NAME: {"replayed_count": replayed_count}}


def wrap_compilation() -> None:
    global is_wrapped
    from vllm.v1.structured_output import StructuredOutputManager
    method_name = next((name for name in COMPILATION_METHODS if hasattr(StructuredOutputManager, name)), COMPILATION_METHODS[-1])
    create_grammar = getattr(StructuredOutputManager, method_name)

    @functools.wraps(create_grammar)
    def create_advanced_grammar(manager: Any, request: Any, *arguments: Any, **options: Any) -> Any:
        compiled = create_grammar(manager, request, *arguments, **options)
        argument = (request.sampling_params.extra_args or {}).get(ARGUMENT_NAME)
        if isinstance(argument, dict):
            token_ids = list_constrained_tokens(manager.reasoner if knows_reasoning() else None, request.prompt_token_ids, argument["replayed_count"])
            if token_ids and not compiled.accept_tokens(request.request_id, token_ids):
                logging.getLogger(__name__).error("the grammar of %s rejects its %d replayed tokens", request.request_id, len(token_ids))
        return compiled

    setattr(StructuredOutputManager, method_name, create_advanced_grammar)
    is_wrapped = True


def list_constrained_tokens(reasoner: Any, prompt_token_ids: list[int], replayed_count: int) -> list[int]:
    """Returns the replayed tokens after the end of any reasoning."""
    start = len(prompt_token_ids) - replayed_count
    if reasoner is not None:
        lengths = range(len(prompt_token_ids))
        start = bisect.bisect_left(lengths, True, lo=start, key=lambda length: reasoner.is_reasoning_end(prompt_token_ids[:length]))
    return prompt_token_ids[start:]
