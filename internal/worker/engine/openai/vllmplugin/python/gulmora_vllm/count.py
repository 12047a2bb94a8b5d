"""Counts a prompt's tokens with the handler's own preprocessing, and passes nothing to the engine."""
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any, NoReturn

from .usage import format_event


class PromptCounted(Exception):
    """Ends the handler where it would wait for the engine's first output."""


class CountClient:
    """The engine client of one request."""

    def __init__(self, engine_client: Any) -> None:
        self.engine_client = engine_client
        # 0 means that the count is unknown.
        self.prompt_token_count = 0

    def __getattr__(self, name: str) -> Any:
        return getattr(self.engine_client, name)

    def generate(self, prompt: Any, *arguments: Any, **options: Any) -> NoReturn:
        # The engine itself expands the placeholders of images.
        if isinstance(prompt, dict) and not prompt.get("multi_modal_data"):
            self.prompt_token_count = len(prompt.get("prompt_token_ids", ()))
        raise PromptCounted()

    async def count_prompt(self, call_handler: Callable[[], Awaitable[Any]]) -> AsyncIterator[str]:
        """Runs the handler of an unstreamed request, and yields only the start event."""
        with contextlib.suppress(PromptCounted):
            await call_handler()
        yield format_event("gulmora.start", {"prompt_tokens": self.prompt_token_count})
