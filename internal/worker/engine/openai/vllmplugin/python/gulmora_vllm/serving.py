"""Wraps the API server's handlers. A request without MODE_HEADER reaches them unchanged."""
import copy
import functools
import inspect
import json
import sys

from .count import CountClient
from .usage import UsageClient

MODE_HEADER = "gulmora-plugin-mode"
TOKEN_IDS_ARGUMENT = "gulmora_token_ids"
HANDLER_METHODS = {
    "OpenAIServingChat": "create_chat_completion",
    "OpenAIServingCompletion": "create_completion",
    "OpenAIServingResponses": "create_responses",
}


def wrap_handlers():
    """Wraps only classes that are already imported, so that the engine's other processes import nothing more."""
    for module_name, module in list(sys.modules.items()):
        if not module_name.startswith("vllm.entrypoints.openai."):
            continue
        for class_name, method_name in HANDLER_METHODS.items():
            handler_class = vars(module).get(class_name)
            if handler_class is not None and handler_class.__module__ == module_name:
                setattr(handler_class, method_name, wrap_method(getattr(handler_class, method_name)))


def wrap_method(method):
    @functools.wraps(method)
    async def handle_request(handler, request, raw_request=None):
        mode = raw_request.headers.get(MODE_HEADER) if raw_request else None
        if mode is None:
            return await method(handler, request, raw_request)
        # The copy shares all state with handler, except for its engine client.
        handler = copy.copy(handler)
        if mode == "count":
            handler.engine_client = CountClient(handler.engine_client)
            return handler.engine_client.count_prompt(functools.partial(method, handler, request, raw_request))
        client = handler.engine_client = create_client(mode, handler, request)
        response = await method(handler, request, raw_request)
        return client.stream_events(response) if inspect.isasyncgen(response) else response

    return handle_request


def create_client(mode, handler, request):
    if mode != "replay":
        return UsageClient(handler.engine_client)
    # The import fails for this request alone if vLLM's internals have changed.
    from .replay import ReplayClient
    encoded_token_ids = (getattr(request, "vllm_xargs", None) or {}).pop(TOKEN_IDS_ARGUMENT, "")
    # A handler whose attributes are unknown may have a parser. That of /v1/responses always has state.
    has_parser = hasattr(handler, "create_responses") or hasattr(handler, "create_chat_completion") and bool(
        request.tools or getattr(handler, "reasoning_parser", True) or getattr(handler, "use_harmony", True))
    return ReplayClient(handler.engine_client, json.loads(encoded_token_ids or "[]"), has_parser)
