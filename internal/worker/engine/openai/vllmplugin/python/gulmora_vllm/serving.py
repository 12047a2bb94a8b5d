"""Wraps the API server's handlers. A request without MODE_HEADER reaches them unchanged."""
import copy
import functools
import importlib.abc
import json
import sys
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import ModuleType
from typing import Any

from .count import CountClient
from .support import report_unsupported
from .usage import UsageClient

MODE_HEADER = "gulmora-plugin-mode"
TOKEN_IDS_ARGUMENT = "gulmora_token_ids"
HANDLER_PACKAGE = "vllm.entrypoints."
HANDLER_METHODS = {
    "OpenAIServingChat": "create_chat_completion",
    "OpenAIServingCompletion": "create_completion",
    "OpenAIServingResponses": "create_responses",
}


def wrap_handlers() -> None:
    """Imports nothing itself, because only the API server needs the handlers. Versions of vLLM import them before or after they load plugins."""
    for name, module in list(sys.modules.items()):
        if name.startswith(HANDLER_PACKAGE):
            wrap_module(module)
    sys.meta_path.insert(0, HandlerFinder())


class HandlerFinder(importlib.abc.MetaPathFinder):
    """Calls wrap_module for each later import from HANDLER_PACKAGE."""

    def find_spec(self, name: str, path: Sequence[str] | None, target: ModuleType | None = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path, target) if name.startswith(HANDLER_PACKAGE) else None
        if spec is not None and isinstance(spec.loader, SourceFileLoader):
            spec.loader = HandlerLoader(name, spec.loader.path)
        return spec


class HandlerLoader(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        super().exec_module(module)
        wrap_module(module)


def wrap_module(module: ModuleType) -> None:
    for class_name, method_name in HANDLER_METHODS.items():
        handler_class = vars(module).get(class_name)
        if handler_class is None or handler_class.__module__ != module.__name__:
            continue
        if hasattr(handler_class, method_name):
            setattr(handler_class, method_name, wrap_method(getattr(handler_class, method_name)))
        else:
            report_unsupported(f"resume the streams of {class_name}", f"it has no {method_name}")


def wrap_method(method: Callable[..., Awaitable[Any]]) -> Callable[..., Awaitable[Any]]:
    @functools.wraps(method)
    async def handle_request(handler: Any, request: Any, raw_request: Any = None, *arguments: Any, **options: Any) -> Any:
        mode = raw_request.headers.get(MODE_HEADER) if raw_request else None
        if mode is None:
            return await method(handler, request, raw_request, *arguments, **options)
        if mode in ("check-defaults", "reload-defaults"):
            from .defaults import check_defaults
            return check_defaults(handler, raw_request.app.state, mode == "reload-defaults",
                                  lambda probed: method(probed, request, raw_request, *arguments, **options))
        # The copy shares all state with handler, except for what a mode replaces.
        handler = copy.copy(handler)
        if mode == "fingerprint":
            if defaults := getattr(handler, "default_sampling_params", None):
                handler.default_sampling_params = {name: value for name, value in defaults.items() if name != "max_tokens"}
            return await method(handler, request, raw_request, *arguments, **options)
        if mode == "count":
            handler.engine_client = CountClient(handler.engine_client)
            return handler.engine_client.count_prompt(functools.partial(method, handler, request, raw_request, *arguments, **options))
        client = handler.engine_client = create_client(mode, handler, request)
        response = await method(handler, request, raw_request, *arguments, **options)
        return client.stream_events(response) if isinstance(response, AsyncGenerator) else response

    return handle_request


def create_client(mode: str, handler: Any, request: Any) -> UsageClient:
    if mode != "replay":
        return UsageClient(handler.engine_client)
    # The import fails for this request alone if vLLM's internals have changed.
    from .replay import ReplayClient
    encoded_token_ids = (getattr(request, "vllm_xargs", None) or {}).pop(TOKEN_IDS_ARGUMENT, "")
    # A handler whose attributes are unknown may have a parser. That of /v1/responses always has state.
    has_parser = hasattr(handler, "create_responses") or hasattr(handler, "create_chat_completion") and bool(
        request.tools or getattr(handler, "reasoning_parser", True) or getattr(handler, "use_harmony", True))
    return ReplayClient(handler.engine_client, json.loads(encoded_token_ids or "[]"), has_parser)
