"""Advances the grammar of a structured output over the replayed tokens, in the process of vLLM's scheduler."""
import bisect
import functools
import logging
from typing import Any

import vllm

# When a grammar starts to apply differs between versions, and a wrong guess would yield invalid output without an error.
SUPPORTED_VERSION = "0.10.2"
ARGUMENT_NAME = "gulmora"

# The names of the sampling parameters that wrap_compilation has made exact.
exact_parameters: set[str] = set()


def build_extra_arguments(replayed_count: int) -> dict[str, Any]:
    """The value is an object, which the API does not accept from a client."""
    return {ARGUMENT_NAME: {"replayed_count": replayed_count}}


def wrap_compilation() -> None:
    if vllm.__version__.partition("+")[0] != SUPPORTED_VERSION:
        raise RuntimeError(f"that needs vLLM {SUPPORTED_VERSION}, and this is {vllm.__version__}")
    from vllm.v1.structured_output import StructuredOutputManager
    create_grammar = StructuredOutputManager._async_create_grammar

    @functools.wraps(create_grammar)
    def create_advanced_grammar(manager: Any, request: Any) -> Any:
        compiled = create_grammar(manager, request)
        argument = (request.sampling_params.extra_args or {}).get(ARGUMENT_NAME)
        if isinstance(argument, dict):
            token_ids = list_constrained_tokens(manager.reasoner, request.prompt_token_ids, argument["replayed_count"])
            if token_ids and not compiled.accept_tokens(request.request_id, token_ids):
                logging.getLogger(__name__).error("the grammar of %s rejects its %d replayed tokens", request.request_id, len(token_ids))
        return compiled

    StructuredOutputManager._async_create_grammar = create_advanced_grammar
    exact_parameters.add("guided_decoding")


def list_constrained_tokens(reasoner: Any, prompt_token_ids: list[int], replayed_count: int) -> list[int]:
    """Returns the replayed tokens after the end of any reasoning."""
    start = len(prompt_token_ids) - replayed_count
    if reasoner is not None:
        lengths = range(len(prompt_token_ids))
        start = bisect.bisect_left(lengths, True, lo=start, key=lambda length: reasoner.is_reasoning_end(prompt_token_ids[:length]))
    return prompt_token_ids[start:]
