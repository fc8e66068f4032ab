"""`lanternfall reference`."""

import json
import time
from typing import Annotated

import typer

from lanternfall.cli.options_node_options import Fleet
from lanternfall.config.fleet_errors import InputError


def reference(
    alphabet: Annotated[
        bool, typer.Option("--alphabet", help="Print the ids that replies are made of.")
    ] = False,
    prompt: Annotated[str | None, typer.Option(help="Print the reply to this text.")] = None,
    chat: Annotated[bool, typer.Option("--chat", help="Take the prompt as a user's chat message.")] = False,
    max_tokens: Annotated[int, typer.Option(min=1, max=128_000)] = 16,
    ignore_eos: Annotated[bool, typer.Option("--ignore-eos", help="Never stop before the limit.")] = False,
    fleet: Fleet = "laptop",
) -> None:
    """Print, as JSON, what one machine with no faults would reply."""
    import numpy as np

    from lanternfall.api.chat_template_template import template_for
    from lanternfall.api.openai import ChatMessage
    from lanternfall.api.tokenizer import load_tokenizer
    from lanternfall.config.loader import load_fleet
    from lanternfall.protocol.reference import reply

    if alphabet == bool(prompt):
        raise InputError("give either --alphabet or a --prompt")
    chosen = load_fleet(fleet)
    tokenizer = load_tokenizer(chosen.tokenizer)
    if not prompt:
        print(json.dumps(tokenizer.alphabet.tolist()))
        return
    if chat:
        template = template_for(chosen, tokenizer.encoder)
        packed = template.encode_chat([ChatMessage("user", prompt)], True, False, time.time())
    else:
        packed = tokenizer.encoder.encode(prompt, add_special_tokens=True)
    ids = np.frombuffer(packed, np.uint32)
    tokens, finish_reason = reply(ids, tokenizer.alphabet, max_tokens, ignore_eos=ignore_eos)
    answer = {"text": tokenizer.decode(tokens), "token_ids": tokens, "finish_reason": finish_reason}
    print(json.dumps(answer | {"prompt_token_ids": ids.tolist()}))
