"""The part of a gulmora worker that runs inside vLLM."""
import logging
import os


def register():
    """vLLM calls this once in each of its processes. After a failure vLLM serves without that part of the plugin."""
    for register_part in (register_loading, register_serving):
        try:
            register_part()
        except Exception:
            logging.getLogger(__name__).exception("the gulmora plugin does not support this version of vLLM")


def register_loading():
    from . import completeness
    completeness.wrap_loading()
    completeness.wrap_quantized_loading()


def register_serving():
    if os.environ.get("VLLM_SERVER_DEV_MODE") == "1":
        from . import prefix_cache
        prefix_cache.report_failed_resets()
    from . import grammar, serving
    grammar.wrap_compilation()
    serving.wrap_handlers()
