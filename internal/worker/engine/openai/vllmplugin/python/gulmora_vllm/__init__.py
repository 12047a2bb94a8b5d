"""The part of a gulmora worker that runs inside vLLM."""
import os

from .support import report_unsupported


def register() -> None:
    """vLLM calls this once in each of its processes. After a failure vLLM serves without that part of the plugin."""
    parts = {
        "check that a checkpoint is complete": register_completeness,
        "swap weights": register_swaps,
        "resume structured outputs": register_grammar,
        "resume reasoning and tool calls": register_serving,
    }
    for feature, register_part in parts.items():
        try:
            register_part()
        except Exception as error:
            report_unsupported(feature, repr(error))


def register_completeness() -> None:
    from . import completeness
    completeness.wrap_loading()
    completeness.wrap_quantized_loading()


def register_swaps() -> None:
    if os.environ.get("VLLM_SERVER_DEV_MODE") == "1":
        from . import fingerprint, prefix_cache, reference
        fingerprint.wrap_construction()
        if reference.IS_REFERENCE:
            reference.wrap_first_load()
        # This is last, because a swap requires its is_reporting.
        prefix_cache.report_failed_resets()


def register_grammar() -> None:
    from . import grammar
    grammar.wrap_compilation()


def register_serving() -> None:
    from . import serving
    serving.wrap_handlers()
