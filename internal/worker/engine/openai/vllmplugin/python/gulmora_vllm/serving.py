"""Wraps the API server's handlers. A request without MODE_HEADER reaches them unchanged."""
import contextlib
import copy
import functools
import inspect
import json
import sys

MODE_HEADER = "gulmora-plugin-mode"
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
        client = handler.engine_client = ObservingClient(handler.engine_client)
        response = await method(handler, request, raw_request)
        return client.annotate_events(response) if inspect.isasyncgen(response) else response

    return handle_request


def format_event(name, data):
    return f"event: {name}\ndata: {json.dumps(data)}\n\n"


class ObservingClient:
    """The engine client of one request. It reports the prompt's usage before the first token."""

    def __init__(self, engine_client):
        self.engine_client = engine_client
        # A batch has several prompts. Each count is final at its prompt's first output.
        self.prompt_token_counts = []
        self.cached_token_count = None

    def __getattr__(self, name):
        return getattr(self.engine_client, name)

    def generate(self, prompt, *arguments, **options):
        self.prompt_token_counts.append(len(prompt.get("prompt_token_ids", ())) if isinstance(prompt, dict) else 0)
        return self.observe_outputs(len(self.prompt_token_counts) - 1, self.engine_client.generate(prompt, *arguments, **options))

    async def observe_outputs(self, prompt_index, outputs):
        async with contextlib.aclosing(outputs):
            async for output in outputs:
                self.prompt_token_counts[prompt_index] = len(output.prompt_token_ids or ())
                if self.cached_token_count is None:
                    self.cached_token_count = output.num_cached_tokens or 0
                yield output

    async def annotate_events(self, events):
        has_sent_usage = False
        async with contextlib.aclosing(events):
            async for event in events:
                if not has_sent_usage and self.cached_token_count is not None and isinstance(event, str):
                    has_sent_usage = True
                    usage = {"prompt_tokens": sum(self.prompt_token_counts), "cached_tokens": self.cached_token_count}
                    event = format_event("gulmora.usage", usage) + event
                yield event
