"""Gives the API server the chat template and the generation defaults of the version that a swap has loaded, and proves it.

A start reads both from the model's directory. reload_defaults reads them with the same functions, and replaces the server's copies.
DefaultsProbe then follows a request to the engine's input. A copy that this vLLM keeps elsewhere shows there as a difference.
"""
import contextlib
import copy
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


class StartDefaults:
    """What a start on directory would read. vLLM's caches are keyed by the link's path, so they have no entry for directory."""

    def __init__(self, engine_client: Any, directory: str) -> None:
        config = copy.copy(engine_client.model_config)
        self.tokenizer_name, self.tokenizer = config.tokenizer, None
        tokenizer_path = os.path.realpath(config.tokenizer) if os.path.exists(config.tokenizer) else config.tokenizer
        config.model = directory
        self.generation_config: dict[str, Any] = config.try_get_generation_config()
        self.sampling: dict[str, Any] = config.get_diff_sampling_param()
        # A tokenizer in another format has no template. If the server has one, the probe finds the difference.
        with contextlib.suppress(OSError, TypeError, ValueError):
            self.tokenizer = AutoTokenizer.from_pretrained(tokenizer_path, revision=config.tokenizer_revision, trust_remote_code=config.trust_remote_code)

    def select_template(self, configured_template: str | None) -> str | None:
        if self.tokenizer is None or self.tokenizer.chat_template is None:
            return configured_template
        return str(self.tokenizer.get_chat_template(configured_template))


# The requests of one swap share one read of the tokenizer.
read_directory = functools.lru_cache(maxsize=1)(StartDefaults)


def read_defaults(engine_client: Any) -> StartDefaults:
    return read_directory(engine_client, os.path.realpath(engine_client.model_config.model))


def replace_template(tokenizer_name: str, template: Any) -> None:
    """A property of the class also reaches the copies of the tokenizer, which vLLM makes for its threads."""
    def get_template(tokenizer: Any) -> Any:
        return template if tokenizer.name_or_path == tokenizer_name else vars(tokenizer).get("chat_template")

    PreTrainedTokenizerBase.chat_template = property(get_template, lambda tokenizer, value: vars(tokenizer).update(chat_template=value))


def reload_defaults(defaults: StartDefaults, engine_client: Any, app_state: Any) -> None:
    if defaults.tokenizer is not None:
        replace_template(defaults.tokenizer_name, defaults.tokenizer.chat_template)
    for name in PROCESSOR_NAMES:
        if processor := vars(engine_client).get(name):
            processor.generation_config_fields = defaults.generation_config
    for handler in vars(app_state)["_state"].values():
        if (parameters := getattr(handler, "default_sampling_params", None)) is not None:
            # A handler may have added the stop tokens of its format.
            kept = {name: value for name, value in parameters.items() if name not in (*SAMPLING_NAMES, "max_tokens")}
            handler.default_sampling_params = kept | defaults.sampling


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

    def describe_difference(self, defaults: StartDefaults, handler: Any) -> str:
        is_chat = hasattr(handler, "create_chat_completion")
        if is_chat and self.templates != {defaults.select_template(handler.chat_template)} - {None}:
            return "it does not render the version's chat template"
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
    """Yields one event, whose data is how the server's defaults differ from those of a start, or an empty string."""
    try:
        if multiprocessing.parent_process() is not None:
            raise RuntimeError("a request reaches only one of several API servers")
        defaults = read_defaults(handler.engine_client)
        if reloads:
            reload_defaults(defaults, handler.engine_client, app_state)
        handler = copy.copy(handler)
        probe = handler.engine_client = DefaultsProbe(handler.engine_client)
        await probe.observe_request(functools.partial(call_handler, handler))
        difference = probe.describe_difference(defaults, handler)
    except Exception as error:
        # The request is the worker's own, so the message quotes no client.
        difference = repr(error)
    yield format_event("gulmora.defaults", difference)
