"""Every option that the installed SDK can send is honoured, or refused by name."""

from openai.types.chat import (
    ChatCompletionAssistantMessageParam,
    ChatCompletionContentPartTextParam,
    ChatCompletionStreamOptionsParam,
    ChatCompletionToolMessageParam,
)
from openai.types.chat.completion_create_params import CompletionCreateParamsStreaming as Chat
from openai.types.completion_create_params import CompletionCreateParamsStreaming as Completion

from lanternfall.api.options.conversation import ChatMessage, TextPart
from lanternfall.api.options.fields import KNOWN_FIELDS, StreamOptions


def test_every_field_of_the_sdk_is_known_here():
    for theirs, ours in (
        (Chat, KNOWN_FIELDS),
        (Completion, KNOWN_FIELDS),
        (ChatCompletionAssistantMessageParam, ChatMessage.__struct_fields__),
        (ChatCompletionToolMessageParam, ChatMessage.__struct_fields__),
        (ChatCompletionContentPartTextParam, ("type", *TextPart.__struct_fields__)),
        (ChatCompletionStreamOptionsParam, StreamOptions.__struct_fields__),
    ):
        assert not theirs.__annotations__.keys() - set(ours)


async def test_moderation_and_control_of_the_prompt_cache_are_refused_by_name(site):
    part = {"type": "text", "text": "Hello"}
    chat = {"messages": [{"role": "user", "content": [part]}], "max_tokens": 1}
    marked = [{"role": "user", "content": [part | {"prompt_cache_breakpoint": {"mode": "explicit"}}]}]
    for fields, param in (
        ({"moderation": {"model": "any"}}, "moderation"),
        ({"prompt_cache_options": {"mode": "explicit"}}, "prompt_cache_options"),
        ({"messages": marked}, "messages[0].content[0].prompt_cache_breakpoint"),
    ):
        assert (await site.open(chat | fields)).response.json()["error"]["param"] == param
    assert (
        await site.open(chat | {"prompt_cache_options": {"mode": "implicit"}})
    ).response.status_code == 200
