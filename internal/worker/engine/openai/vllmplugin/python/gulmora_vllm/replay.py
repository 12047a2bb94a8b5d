"""Continues another engine's response with vLLM's own detokenizer and parsers.

The tokens that the response already has become the end of the engine's prompt. The request's handler receives them
as if they were generated, so its parsers reach the state that they had, and then it receives the new tokens.
"""
import asyncio
import copy
import inspect
import struct
import types
import zlib
from collections.abc import AsyncGenerator, AsyncIterator, Iterator
from typing import Any

from vllm.outputs import CompletionOutput, RequestOutput
from vllm.sampling_params import SamplingParams
from vllm.v1.engine.detokenizer import IncrementalDetokenizer

from . import grammar
from .usage import UsageClient, format_event

# These parameters treat a prompt's tokens like generated ones, or build_engine_parameters adjusts them.
# Any other, including one that a later vLLM adds, must have its default value.
EXACT_PARAMETERS = {
    "best_of", "_real_n", "repetition_penalty", "temperature", "top_p", "top_k", "min_p", "seed", "stop", "stop_token_ids", "ignore_eos",
    "max_tokens", "min_tokens", "skip_special_tokens", "spaces_between_special_tokens", "include_stop_str_in_output", "output_kind",
    "output_text_buffer_length", "_all_stop_token_ids", "logit_bias", "allowed_token_ids", "skip_clone",
}
DEFAULT_PARAMETERS = SamplingParams()
TEXT_PROMPT_KEYS = {"prompt_token_ids", "prompt", "cache_salt", "type", "arrival_time"}
# A replay lets other streams run after this many tokens, which take about a millisecond.
REPLAY_BATCH_SIZE = 16
ABSENT_TOKEN_IDS = '"token_ids":null'


def is_replayable(prompt: Any, parameters: SamplingParams, grammar_parameters: frozenset[str]) -> bool:
    names = set(parameters.__struct_fields__) - EXACT_PARAMETERS - grammar_parameters
    return (isinstance(prompt, dict) and "prompt_token_ids" in prompt and prompt.keys() <= TEXT_PROMPT_KEYS and
            all((getattr(parameters, name) or None) == (getattr(DEFAULT_PARAMETERS, name) or None) for name in names) and
            parameters.logprobs is None and (parameters.seed is None or parameters.temperature == 0 or parameters.top_k == 1))


def build_engine_parameters(parameters: SamplingParams, replayed_count: int) -> SamplingParams:
    engine_parameters = copy.copy(parameters)
    engine_parameters.max_tokens -= replayed_count
    engine_parameters.min_tokens = max(parameters.min_tokens - replayed_count, 0)
    if replayed_count:
        engine_parameters.extra_args = grammar.build_extra_arguments(replayed_count)
    return engine_parameters


class ReplayClient(UsageClient):
    """The engine client of a request for one choice. It reports the ID of every token, also of one for which a parser has no event."""

    def __init__(self, engine_client: Any, replayed_token_ids: list[int], has_parser: bool) -> None:
        super().__init__(engine_client)
        self.replayed_token_ids = replayed_token_ids
        # vLLM joins tokens whenever a stream lags, and its parsers' results depend on that. With a parser
        # every step has one token, so that a replay repeats the same steps.
        self.has_parser = has_parser
        self.grammar_parameters = grammar.list_exact_parameters(engine_client)
        self.is_replayable = False
        self.prompt_checksum = ""
        self.unreported_token_ids: list[int] = []

    def generate(self, prompt: Any, parameters: SamplingParams, request_id: str, *arguments: Any, **options: Any) -> Any:
        if self.prompt_token_counts:
            # The handler has run a built-in tool, whose output no checkpoint has.
            self.queue_event(format_event("gulmora.tokens", None))
            self.is_replayable = False
            return self.engine_client.generate(prompt, parameters, request_id, *arguments, **options)
        self.is_replayable = is_replayable(prompt, parameters, self.grammar_parameters)
        if not self.is_replayable:
            if self.replayed_token_ids:
                raise ValueError("the request has a prompt or a sampling parameter that a replay does not restore")
            return super().generate(prompt, parameters, request_id, *arguments, **options)
        self.prompt_token_counts = [len(prompt["prompt_token_ids"])]
        self.prompt_checksum = str(zlib.crc32(struct.pack(f"<{self.prompt_token_counts[0]}I", *prompt["prompt_token_ids"])))
        engine_prompt = prompt | {"prompt_token_ids": prompt["prompt_token_ids"] + self.replayed_token_ids}
        engine_parameters = build_engine_parameters(parameters, len(self.replayed_token_ids))
        outputs = self.engine_client.generate(engine_prompt, engine_parameters, request_id, *arguments, **options)
        request = types.SimpleNamespace(request_id=request_id, prompt_token_ids=prompt["prompt_token_ids"], prompt_embeds=None, sampling_params=parameters)
        return self.generate_steps(request, outputs)

    async def generate_steps(self, request: Any, outputs: AsyncGenerator[RequestOutput, None]) -> AsyncIterator[RequestOutput]:
        tokenizer = self.engine_client.get_tokenizer()
        detokenizer = IncrementalDetokenizer.from_new_request(await tokenizer if inspect.isawaitable(tokenizer) else tokenizer, request)
        # The engine's prefill overlaps the replay.
        first_output = asyncio.ensure_future(anext(outputs))
        try:
            replayed = CompletionOutput(index=0, text="", token_ids=self.replayed_token_ids, cumulative_logprob=None, logprobs=None)
            for index, step in enumerate(self.split_output(detokenizer, replayed)):
                if index % REPLAY_BATCH_SIZE == 0:
                    await asyncio.sleep(0)
                yield self.wrap_step(request, step)
            self.unreported_token_ids = []
            output = await first_output
            self.cached_token_count = min(output.num_cached_tokens or 0, len(request.prompt_token_ids))
            while True:
                for step in self.split_output(detokenizer, output.outputs[0]):
                    yield self.wrap_step(request, step)
                    if step.finish_reason is not None:
                        return
                    if self.unreported_token_ids:
                        self.queue_event(format_event("gulmora.tokens", self.take_unreported_token_ids()))
                output = await anext(outputs)
        finally:
            # Either call makes vLLM abort the request, unless it has finished.
            if not first_output.cancel():
                await outputs.aclose()

    def split_output(self, detokenizer: IncrementalDetokenizer, output: CompletionOutput) -> Iterator[CompletionOutput]:
        """Yields the steps of output, with the text of detokenizer. The last has any finish_reason."""
        start = 0
        for end, token_id in enumerate(output.token_ids, 1):
            is_last = end == len(output.token_ids)
            finish_reason, stop_reason = (output.finish_reason, output.stop_reason) if is_last else (None, None)
            # The engine misses a stop string that began in the replay, and finds others only at the end of output.
            if stop_string := detokenizer.update([token_id], finish_reason == "stop" and not isinstance(stop_reason, str)):
                finish_reason, stop_reason = "stop", stop_string
            if is_last or self.has_parser or finish_reason is not None:
                yield CompletionOutput(index=0, text=detokenizer.get_next_output_text(finish_reason is not None, True), token_ids=output.token_ids[start:end],
                                       cumulative_logprob=None, logprobs=None, finish_reason=finish_reason, stop_reason=stop_reason)
                start = end
        if not output.token_ids and output.finish_reason is not None:
            yield output

    def wrap_step(self, request: Any, step: CompletionOutput) -> RequestOutput:
        self.unreported_token_ids += step.token_ids
        return RequestOutput(request_id=request.request_id, prompt=None, prompt_token_ids=request.prompt_token_ids, prompt_logprobs=None,
                             outputs=[step], finished=step.finish_reason is not None, num_cached_tokens=self.cached_token_count)

    def describe_stream(self) -> dict[str, Any]:
        return super().describe_stream() | {
            "is_replayable": self.is_replayable, "replays_grammars": bool(self.grammar_parameters), "prompt_checksum": self.prompt_checksum}

    def annotate_event(self, event: str) -> str:
        # A JSON string cannot contain this text, because its quotes would be escaped.
        before, separator, after = event.rpartition(ABSENT_TOKEN_IDS)
        if not separator or not self.is_replayable:
            return event
        return f'{before}"token_ids":[{",".join(map(str, self.take_unreported_token_ids()))}]{after}'

    def take_unreported_token_ids(self) -> list[int]:
        token_ids, self.unreported_token_ids = self.unreported_token_ids, []
        return token_ids
