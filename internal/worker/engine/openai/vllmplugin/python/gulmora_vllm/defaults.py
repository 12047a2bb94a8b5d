"""Gives the API server the chat template and the generation defaults of the version that a swap has loaded, and proves it.

A start reads both from the model's directory. read_defaults reads them with the same functions, and check_defaults replaces the server's copies.
DefaultsProbe then follows a request to the engine's input. A copy that this vLLM keeps elsewhere shows there as a difference.
"""
import contextlib
import copy
import dataclasses
import functools
import multiprocessing
import os
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any
from unittest import mock

from transformers import AutoTokenizer, PreTrainedTokenizerBase
from transformers.utils import chat_template_utils
from vllm.sampling_params import SamplingParams

from .usage import format_event

SAMPLING_NAMES = ("min_p", "repetition_penalty", "temperature", "top_k", "top_p")
# The attribute of the engine client that has generation_config_fields, in different versions of vLLM.
PROCESSOR_NAMES = ("processor", "input_processor")


@dataclasses.dataclass(frozen=True)
class Defaults:
    """What a server applies to a request that leaves the template and the sampling to it."""
    # chat_template is the tokenizer's attribute, which may hold several. rendered_template is that of a chat without tools.
    chat_template: str | dict[str, str] | None
    rendered_template: str | None
    generation_config: dict[str, Any]
    sampling: dict[str, Any]


# No version has these values, so a request gets them only if the server keeps no copy that list_replacements misses.
TRIAL_TEMPLATE = "{# gulmora #}a"
TRIAL_DEFAULTS = Defaults(TRIAL_TEMPLATE, TRIAL_TEMPLATE, {"eos_token_id": [2, 1, 0]}, {"temperature": 0.731, "top_k": 731, "max_tokens": 7})


# The requests of one swap share one read of the tokenizer.
@functools.lru_cache(maxsize=1)
def read_directory(engine_client: Any, directory: str) -> Defaults:
    """Returns what a start on directory would read. vLLM's caches are keyed by the link's path, so they have no entry for directory."""
    config = copy.copy(engine_client.model_config)
    tokenizer_path = os.path.realpath(config.tokenizer) if os.path.exists(config.tokenizer) else config.tokenizer
    config.model = directory
    tokenizer = AutoTokenizer.from_pretrained(tokenizer_path, revision=config.tokenizer_revision, trust_remote_code=config.trust_remote_code)
    rendered_template = None if tokenizer.chat_template is None else tokenizer.get_chat_template()
    return Defaults(tokenizer.chat_template, rendered_template, config.try_get_generation_config(), config.get_diff_sampling_param())


def read_defaults(engine_client: Any) -> Defaults:
    return read_directory(engine_client, os.path.realpath(engine_client.model_config.model))


def list_replacements(defaults: Defaults, engine_client: Any, app_state: Any) -> list[tuple[Any, str, Any]]:
    """Returns the owner, the name and the new value of each of the server's copies."""
    def get_template(tokenizer: Any) -> Any:
        return defaults.chat_template if tokenizer.name_or_path == engine_client.model_config.tokenizer else vars(tokenizer).get("chat_template")

    # A property of the class also reaches the copies of the tokenizer, which vLLM makes for its threads.
    template_property = property(get_template, lambda tokenizer, value: vars(tokenizer).update(chat_template=value))
    replacements: list[tuple[Any, str, Any]] = [(PreTrainedTokenizerBase, "chat_template", template_property)]
    for name in PROCESSOR_NAMES:
        if processor := vars(engine_client).get(name):
            replacements.append((processor, "generation_config_fields", defaults.generation_config))
    for handler in vars(app_state)["_state"].values():
        if (parameters := getattr(handler, "default_sampling_params", None)) is not None:
            # A handler may have added the stop tokens of its format.
            kept = {name: value for name, value in parameters.items() if name not in (*SAMPLING_NAMES, "max_tokens")}
            replacements.append((handler, "default_sampling_params", kept | defaults.sampling))
    return replacements


class ProbeEnded(ValueError):
    """Ends the request before it reaches the engine's core. vLLM treats a ValueError as the request's own."""


class DefaultsProbe:
    """The engine client of one request without sampling parameters, on a server without other requests."""

    def __init__(self, engine_client: Any) -> None:
        self.engine_client = engine_client
        self.templates: set[str] = set()
        self.prompt_token_count = 0
        # None until the request has reached the engine's input.
        self.parameters: SamplingParams | None = None
        self.generation_config: dict[str, Any] = {}

    def __getattr__(self, name: str) -> Any:
        return getattr(self.engine_client, name)

    def generate(self, prompt: Any, *arguments: Any, **options: Any) -> Any:
        self.prompt_token_count = len(prompt["prompt_token_ids"])
        return self.engine_client.generate(prompt, *arguments, **options)

    async def observe_request(self, call_handler: Callable[[], Awaitable[Any]]) -> None:
        def record_input(parameters: SamplingParams, generation_config: dict[str, Any], *arguments: Any, **options: Any) -> None:
            self.parameters, self.generation_config = parameters, generation_config
            raise ProbeEnded("the probe of the defaults has ended")

        compile_template = mock.Mock(wraps=chat_template_utils._compile_jinja_template)
        with (mock.patch.object(chat_template_utils, "_compile_jinja_template", compile_template),
              mock.patch.object(SamplingParams, "update_from_generation_config", record_input), contextlib.suppress(Exception)):
            await call_handler()
        self.templates = {call.args[0] for call in compile_template.call_args_list}

    def describe_difference(self, defaults: Defaults, handler: Any) -> str:
        is_chat = hasattr(handler, "create_chat_completion")
        if is_chat and self.templates != {defaults.rendered_template} - {None}:
            return "it does not render the chat template of the version's tokenizer"
        if self.parameters is None:
            # A start would fail a chat too, if the template is missing or broken.
            return "" if is_chat else "a request does not reach SamplingParams.update_from_generation_config"
        expected = SamplingParams(**{name: value for name, value in defaults.sampling.items() if name in SAMPLING_NAMES})
        values = {name: (getattr(self.parameters, name), getattr(expected, name)) for name in SAMPLING_NAMES}
        values["eos_token_id"] = self.generation_config.get("eos_token_id"), defaults.generation_config.get("eos_token_id")
        if is_chat:
            remaining_count = self.engine_client.model_config.max_model_len - self.prompt_token_count
            values["max_tokens"] = self.parameters.max_tokens, min(remaining_count, defaults.sampling.get("max_tokens", remaining_count))
        return "; ".join(f"its {name} is {actual}, expected {value}" for name, (actual, value) in values.items() if actual != value)


async def check_defaults(handler: Any, app_state: Any, reloads: bool, call_handler: Callable[[Any], Awaitable[Any]]) -> AsyncIterator[str]:
    """Yields one event, whose data is how the server's defaults differ from those of a start, or an empty string.

    Unless it reloads, TRIAL_DEFAULTS must take effect too. The copy of --chat-template, or of a processor, is right only until the template changes.
    """
    async def probe_defaults(expected: Defaults) -> str:
        probed = copy.copy(handler)
        probe = probed.engine_client = DefaultsProbe(engine_client)
        await probe.observe_request(functools.partial(call_handler, probed))
        return probe.describe_difference(expected, probed)

    try:
        if multiprocessing.parent_process() is not None:
            raise RuntimeError("a request reaches only one of several API servers")
        engine_client = handler.engine_client
        defaults = read_defaults(engine_client)
        if reloads:
            for replacement in list_replacements(defaults, engine_client, app_state):
                setattr(*replacement)
        # This precedes the trial, so that a cache keeps the version's values.
        difference = await probe_defaults(defaults)
        if not difference and not reloads:
            with contextlib.ExitStack() as patches:
                for replacement in list_replacements(TRIAL_DEFAULTS, engine_client, app_state):
                    patches.enter_context(mock.patch.object(*replacement, create=True))
                difference = await probe_defaults(TRIAL_DEFAULTS)
    except Exception as error:
        # The request is the worker's own, so the message quotes no client.
        difference = repr(error)
    yield format_event("gulmora.defaults", difference)
