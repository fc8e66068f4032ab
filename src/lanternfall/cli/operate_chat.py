"""`lanternfall chat`."""

import sys
from typing import TYPE_CHECKING, Annotated

import msgspec
from typer import Argument, Option

from lanternfall.cli.options import ClusterSecret, Json, RunningState, Store, failure, find_cluster, watching
from lanternfall.cli.options_node_options import DEFAULT_STATE, TlsDirectory

if TYPE_CHECKING:
    from lanternfall.dashboard.poller import Poller
    from lanternfall.dashboard.server_chat import ChatRequest


def chat(
    message: Annotated[str | None, Argument(help="Without one, a conversation: a message a line.")] = None,
    region: Annotated[str | None, Option(help="Start at this region's schedulers.")] = None,
    max_tokens: Annotated[int, Option(min=1, max=128_000)] = 256,
    ignore_eos: Annotated[bool, Option("--ignore-eos", help="Never stop before the limit.")] = False,
    state: RunningState = DEFAULT_STATE,
    store: Store = None,
    secret_file: ClusterSecret = None,
    tls: TlsDirectory = None,
    as_json: Json = False,
) -> None:
    """Talk to a running cluster. A reply carries on if its pod or its scheduler dies."""
    from functools import partial

    from lanternfall.dashboard.server_chat import ChatRequest, Said

    def prompted() -> str | None:
        print("> " if sys.stdin.isatty() else "", end="", file=sys.stderr, flush=True)
        return sys.stdin.readline() or None

    where = find_cluster(state, store, secret_file, tls)
    said: list[Said] = []
    for line in iter(prompted, None) if message is None else [message]:
        if line.strip():
            said.append(Said("user", line.removesuffix("\n")))
            reply = partial(_print_reply, ChatRequest(said, region, max_tokens, ignore_eos), as_json)
            said.append(Said("assistant", watching(where, reply)))


async def _print_reply(ask: "ChatRequest", as_json: bool, poller: "Poller") -> str:
    from lanternfall.dashboard import server_chat as chat

    request_id = text = ""
    async for part in chat.converse(poller, ask):
        match part:
            case chat.Began():
                request_id = part.id
            case chat.Text():
                text += part.text
                print("" if as_json else part.text, end="", flush=True)
            case chat.Ended() if as_json:
                facts = {"id": request_id, "text": text, "tokens": part.tokens}
                waits = {"first_token_s": part.first_token_s, "longest_gap_s": part.longest_gap_s}
                print(msgspec.json.encode(facts | waits).decode(), flush=True)
            case chat.Ended():
                print(flush=True)
                first = f"the first after {1000 * part.first_token_s:.0f} ms"
                print(f"[{part.tokens} tokens, {first}: lanternfall explain {request_id}]", file=sys.stderr)
            case chat.Failed():
                raise failure(part.error)
    return text
