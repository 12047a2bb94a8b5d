"""Reports a stream's prompt usage before its first token, because a canceled stream has no last chunk."""
import asyncio
import contextlib
import json
from collections.abc import AsyncGenerator, AsyncIterator
from typing import Any


def format_event(name: str, data: Any) -> str:
    return f"event: {name}\ndata: {json.dumps(data, separators=(',', ':'))}\n\n"


class UsageClient:
    """The engine client of one request. It passes everything to vLLM's own."""

    def __init__(self, engine_client: Any) -> None:
        self.engine_client = engine_client
        # A batch has several prompts. Each count is final at its prompt's first output.
        self.prompt_token_counts: list[int] = []
        # None until the engine's first output.
        self.cached_token_count: int | None = None
        self.has_sent_start = False
        self.unsent_events: list[str] = []
        self.has_changed = asyncio.Event()

    def __getattr__(self, name: str) -> Any:
        return getattr(self.engine_client, name)

    def generate(self, prompt: Any, *arguments: Any, **options: Any) -> Any:
        self.prompt_token_counts.append(len(prompt.get("prompt_token_ids", ())) if isinstance(prompt, dict) else 0)
        return self.observe_outputs(len(self.prompt_token_counts) - 1, self.engine_client.generate(prompt, *arguments, **options))

    async def observe_outputs(self, prompt_index: int, outputs: AsyncGenerator[Any, None]) -> AsyncIterator[Any]:
        async with contextlib.aclosing(outputs):
            async for output in outputs:
                self.prompt_token_counts[prompt_index] = len(output.prompt_token_ids or ())
                if self.cached_token_count is None:
                    self.cached_token_count = output.num_cached_tokens or 0
                # vLLM joins tokens whenever a stream lags.
                if joined_count := sum(max(len(choice.token_ids) - 1, 0) for choice in output.outputs):
                    self.queue_event(format_event("gulmora.joined", joined_count))
                yield output

    def describe_stream(self) -> dict[str, Any]:
        return {"prompt_tokens": sum(self.prompt_token_counts), "cached_tokens": self.cached_token_count}

    def annotate_event(self, event: str) -> str:
        return event

    def queue_event(self, event: str) -> None:
        """Queues event, and before it the start event if that is due."""
        if not self.has_sent_start and self.cached_token_count is not None:
            self.has_sent_start = True
            self.unsent_events.append(format_event("gulmora.start", self.describe_stream()))
        self.unsent_events.append(event)
        self.has_changed.set()

    async def queue_events(self, events: AsyncGenerator[str, None]) -> None:
        async with contextlib.aclosing(events):
            async for event in events:
                self.queue_event(self.annotate_event(event))

    async def stream_events(self, events: AsyncGenerator[str, None]) -> AsyncIterator[str]:
        """Yields the handler's events and the plugin's. The handler runs in a task, because the plugin has events while it has none."""
        producer = asyncio.ensure_future(self.queue_events(events))
        producer.add_done_callback(lambda _: self.has_changed.set())
        try:
            while self.unsent_events or not producer.done():
                await self.has_changed.wait()
                self.has_changed.clear()
                if self.unsent_events:
                    batch, self.unsent_events = self.unsent_events, []
                    yield "".join(batch)
            producer.result()
        finally:
            producer.cancel()
