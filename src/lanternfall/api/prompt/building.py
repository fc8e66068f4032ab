"""From a request's options to the tokens of its prompt."""

from array import array
from typing import Any

from jinja2 import TemplateError

from lanternfall.api.errors import invalid, unsupported
from lanternfall.api.models import ApiModel
from lanternfall.api.options.body import convert
from lanternfall.api.options.conversation import ChatMessage, ImagePart, images_in
from lanternfall.api.options.fields import RequestOptions
from lanternfall.api.prompt.long_words import TooManyTokens, check_long_words
from lanternfall.api.prompt.template import Moment, template_inputs
from lanternfall.api.window import prompt_too_long
from lanternfall.protocol.tokens import TOKEN_BYTES

_MAX_ROLE_CHARACTERS = 64


def tokenize(
    model: ApiModel,
    options: RequestOptions,
    chat: bool,
    now: Moment,
    scope: bytes = b"",
    most_tokens: int = 0,
) -> bytes:
    """`scope` is the root of the prompt's block hashes, under which its tokens may be remembered.

    A prompt of over `most_tokens`, by default the window, may be refused uncounted unless it is to be truncated.
    """
    most_tokens = 0 if options.truncate_prompt_tokens is not None else most_tokens or model.spec.window_tokens
    try:
        if chat:
            return tokenize_chat(model, options, now, scope, most_tokens)
        return _tokenize_prompt(model, options, scope, most_tokens)
    except TooManyTokens:
        raise prompt_too_long("messages" if chat else "prompt", None, model.spec.window_tokens) from None


def _tokenize_prompt(model: ApiModel, options: RequestOptions, scope: bytes, most_tokens: int) -> bytes:
    prompt = one_prompt(options.prompt)
    if isinstance(prompt, str):
        check_long_words(model.tokenizer.encoder, [prompt], most_tokens)
        return model.tokenizer.encoder.encode(
            prompt, add_special_tokens=options.add_special_tokens is not False, scope=scope
        )
    return array("I", convert(prompt, model.token_ids, "prompt")).tobytes()


def tokenize_chat(
    model: ApiModel, options: RequestOptions, now: Moment, scope: bytes = b"", most_tokens: int = 0
) -> bytes:
    try:
        return model.template.encode_chat(
            messages_of(options),
            options.add_generation_prompt,
            bool(options.add_special_tokens),
            now,
            template_inputs(options),
            scope,
            most_tokens,
        )
    except TemplateError as error:
        raise invalid("messages", f"does not suit the chat template: {str(error)[:500]}") from None


def messages_of(options: RequestOptions, *, takes_images: bool = False) -> list[ChatMessage]:
    if options.messages is None:
        raise invalid("messages", "is required", "missing_parameter")
    for number, message in enumerate(options.messages):
        if len(message.role) > _MAX_ROLE_CHARACTERS:
            raise invalid(f"messages[{number}].role", "is too long")
        if message.content is None and message.role not in ("assistant", "tool"):
            raise invalid(f"messages[{number}].content", "is required", "missing_parameter")
        if type(message.content) is list and not takes_images and ImagePart in map(type, message.content):
            place = images_in(options.messages)[0].place
            raise unsupported(f"{place}.type", "this model takes only text, and no images, audio or files")
    return options.messages


def one_prompt(prompt: Any) -> Any:
    if prompt is None:
        raise invalid("prompt", "is required", "missing_parameter")
    if isinstance(prompt, list) and prompt and isinstance(prompt[0], str | list):
        if len(prompt) > 1:
            raise invalid("prompt", "must be one prompt, not a batch", "unsupported_parameter")
        return prompt[0]
    return prompt


def refuse_other_routes_fields(options: RequestOptions, chat: bool) -> None:
    if chat and options.prompt is None and not options.return_token_strs:
        return
    for field, is_stray, route in (
        ("prompt", chat and options.prompt is not None, "/v1/completions"),
        ("messages", not chat and options.messages is not None, "/v1/chat/completions"),
        ("add_generation_prompt", not chat and not options.add_generation_prompt, "/v1/chat/completions"),
        (options.chat_field or "", not chat and options.chat_field is not None, "/v1/chat/completions"),
        ("return_token_strs", options.return_token_strs, "/tokenize"),
    ):
        if is_stray:
            raise invalid(field, f"belongs to {route}, and would do nothing here", "unsupported_parameter")


def truncated(tokens: bytes, options: RequestOptions, window_tokens: int, cut_to_tokens: int = 0) -> bytes:
    """A resume gives `cut_to_tokens`, which is what fitted the window when its request arrived."""
    if (most := options.truncate_prompt_tokens) is None:
        return tokens
    if most < 0:
        most = cut_to_tokens or window_tokens - 1
    spare_bytes = max(len(tokens) - most * TOKEN_BYTES, 0)
    return tokens[spare_bytes:] if options.truncation_side == "left" else tokens[: len(tokens) - spare_bytes]


def text_to_echo(model: ApiModel, options: RequestOptions, tokens: bytes) -> str:
    """As in vLLM, a chat repeats its last message only if the reply has the same role."""
    if options.messages:
        last = options.messages[-1]
        return last.text if last.role == "assistant" or not options.add_generation_prompt else ""
    prompt = one_prompt(options.prompt)
    return prompt if isinstance(prompt, str) else model.tokenizer.decode_prompt(array("I", tokens).tolist())
