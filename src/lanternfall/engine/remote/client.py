"""The calls that serve requests, as each kind of engine must offer them, and the HTTP that they all share."""

import asyncio
import os
import socket
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext, suppress
from dataclasses import dataclass
from math import inf
from typing import Any, ClassVar, Literal, NamedTuple

import aiohttp
from msgspec import Raw

from lanternfall.engine.remote.errors import EngineAway, EngineError, EngineUnreached, error_from
from lanternfall.engine.remote.leases import Handoff, Leases
from lanternfall.engine.remote.overflow import Overflow
from lanternfall.engine.remote.shelf_files import ShelfSpec
from lanternfall.protocol.images import GAP
from lanternfall.protocol.reply import Delta
from lanternfall.protocol.sampling import Passthrough, Sampling
from lanternfall.protocol.serving import Reply
from lanternfall.protocol.tokens import GOES_ON

# A whole reply's deltas may have to be sent at once, and must fit the queue to a scheduler.
MAX_REPLY_BYTES = 24 * 2**20
PROBE_SALT = b"probe"
_JSON_HEADERS = {"Content-Type": "application/json"}
# Asked with the first, an engine with the door says in the second which of its processes has answered.
ASK_HEADER, PROCESS_HEADER = "X-Lanternfall-Door", "X-Lanternfall-Process"
_COUNT_AGAIN_S = 0.5
_DEATH_CHECK_S = 0.5
_ABORT_S = 1.0  # By then an engine that is running has noticed that a request's connection is closed.
# A machine that vanishes closes no connection. Once it is back it resets these probes, and after two minutes
# without it they give up.
_TCP_PROBES = {"TCP_KEEPIDLE": 2, "TCP_KEEPINTVL": 2, "TCP_KEEPCNT": 60}
_CHECK_S = 5.0
_MAX_ERROR_BYTES = 16_384
_WRITTEN_BYTES = 2**18  # Of a chat with images, in one turn of the event loop.

Wave = Literal["cut off", "took a claim"]  # What agents tell each other through their engine: see `shares`.


class Stats(NamedTuple):
    """What an engine reports of its KV cache and its requests. Whatever it leaves out is `None`."""

    capacity_tokens: int | None = None
    capacity_bytes: int | None = None  # Reported only if it was configured.
    used: float | None = None  # The share that requests hold, which leaves out what is only cached.
    caches_prefixes: bool = True
    block_tokens: int = 1  # Its cache hits are multiples of this.
    sliding_window: str = ""
    running: float | None = None
    waiting: float | None = None
    made_tokens: float | None = None  # Since it started.
    preemptions: float | None = None  # Likewise.
    may_draft: bool = True  # False once it is known not to use speculative decoding.
    ranks: int = 1  # The server's data-parallel ranks. All else is of the one that the client drives.
    server_requests: float = 0.0  # Running or waiting, at any of its ranks.

    @property
    def seems_idle(self) -> bool:
        """Whether it counts its work, and has none. Ranks that share experts share their batches too."""
        return self.made_tokens is not None and not self.server_requests


class ChatRoute(NamedTuple):
    """What an examination's chats showed."""

    needs_messages: bool = False  # It does not take a chat's prompt as token ids.
    rejects_chats: bool = False  # As when its model has no chat template.
    failure: str = ""  # How else it failed them, if it did.
    parses_tools: bool = False
    frees_optional_tools: bool = (
        False  # It is known to give no grammar to an optional tool that is not strict.
    )


class Generation(NamedTuple):
    """One request to the engine."""

    prompt: bytes
    salt: bytes
    max_tokens: int
    ignore_eos: bool
    sampling: Sampling
    handoff: Handoff | None = None  # From another engine's `prefill` of the same prompt.
    adapter: str = ""
    offloads: bool = True  # Whether the engine may copy its KV cache to host memory.
    wants_hit_first: bool = False  # It may be stopped, moved or abandoned before the engine ends it.
    needs_seed: bool = True  # Its client chose the seed.
    sends_seed: bool = True
    repeated: bytes = b""  # The delivered tokens with which its outputs must begin.
    restores: bool = False  # The engine is to take those as its own output, and give them out at once.
    image_chat: bytes = b""  # As in `Request`. The engine is then sent this, and never the prompt's tokens.

    @property
    def context(self) -> bytes:
        """All that the engine prefills."""
        return self.prompt + self.repeated if self.restores else self.prompt


class Output(NamedTuple):
    """One event of a reply. A request's first has no tokens, and means that the engine has accepted it."""

    tokens: list[int]
    end: int = GOES_ON
    cached_tokens: int | None = None  # By the ending, if it is known.
    delta: Delta | None = None  # Only a passthrough reply has one.
    ends_choice: bool = False  # Another choice follows, from the same prompt.
    ends_prefill: bool = False  # An unstreamed reply has no first token to show that its prefill is over.
    hides_steps: bool = False  # With the first: the stream may be silent for long while it makes tokens.
    is_replayed: bool = False  # It has only tokens that were restored, so the prefill may not be over.


class Trial(NamedTuple):
    """What an engine was seen to do, beyond what all can."""

    continues: bool = False  # It honours `Generation.restores`.
    follows_seeds: bool = False  # It then draws the numbers that the seed would have given next.
    ignores_other_fields: bool = False  # As in `ServedModel`.
    has_door: bool = False  # Its streams begin with their cache hit, and plain ones carry only tokens.
    is_float32: bool | None = None  # In every part, by its own word.
    shelf: ShelfSpec | None = None  # If KV cache has gone out through one, and come back.
    expires_s: float = inf  # The engine is then examined again, since its shelf may only have been full.


class PrefillResult(NamedTuple):
    transfer_params: bytes | None  # An engine with no KV connector gives none.
    cached_tokens: int | None

    @classmethod
    def of(cls, transfer_params: Raw, cached_tokens: int | None) -> "PrefillResult":
        return cls(None if (params := bytes(transfer_params)) in (b"null", b"{}") else params, cached_tokens)


@dataclass
class _BodyInParts:
    parts: list[bytes]

    async def __aiter__(self) -> AsyncIterator[memoryview]:
        for part in self.parts:
            for start in range(0, len(part), _WRITTEN_BYTES):
                yield memoryview(part)[start : start + _WRITTEN_BYTES]
                await asyncio.sleep(0)


def json_request(body: bytes, image_chat: bytes = b"") -> dict[str, Any]:
    """Returns aiohttp's options for posting that body. `image_chat` is sent in place of its `GAP`."""
    if not image_chat:
        return {"data": body, "headers": _JSON_HEADERS}
    before, after = body.split(bytes(GAP))
    length = {"Content-Length": str(len(before) + len(image_chat) + len(after))}
    return {"data": _BodyInParts([before, image_chat, after]), "headers": _JSON_HEADERS | length}


async def _trust(adapter: str) -> None:
    """The `on_answer` of a client that only measures its engine."""


class EngineClient(ABC):
    """Calls one engine. Every way in which a call can fail is an `EngineError`.

    `on_answer` is awaited, with the adapter's name, before any answer but a probe's is used.
    """

    key_variable: ClassVar[str]  # The environment variable that holds the engine's key.

    def __init__(
        self,
        url: str,
        key: str | None = None,
        leases: Leases | None = None,
        on_answer: Callable[[str], Awaitable[None]] = _trust,
    ) -> None:
        self.url = url.partition("?")[0].rstrip("/")
        self.leases = leases or Leases()
        self.on_answer = on_answer
        # `check` learns these five.
        self.model = ""  # The name under which it serves its base model.
        self.other_names: tuple[str, ...] = ()  # It takes these for that name too.
        self.model_source = ""  # The folder or name that it was started with.
        self.adapters: dict[str, str] = {}  # Where each was loaded from, by its name.
        self.window_tokens = 0
        self.is_alone = True  # No other agent drives the engine just now.
        self.caches_prefixes = True
        self.block_tokens = 1
        self.trial = Trial()  # As of its last examination.
        # An examination learns these three.
        self.chat_route = ChatRoute()
        self.hides_hits = False  # It has a prefix cache, but does not say what a request found there.
        self.seen_block_tokens = 0  # As its hits showed it, if its metrics do not.
        self.last_token_s = -inf  # On the monotonic clock.
        self.answered_posts = 0  # Of the model itself. They show that an examination is getting on.
        self.known_processes: set[str] = set()  # Those that came with the engine's present `Start`.
        self.stranger_s = -inf  # When a call was last answered by any other, or by one that gave no name.
        self.open_calls: set[object] = set()  # For completions.
        self.overflow = Overflow()
        self._aborting: set[asyncio.Task[None]] = set()
        self._session = aiohttp.ClientSession(
            # Behind a proxy, a connection that was kept may lead to another engine than a new one does.
            connector=aiohttp.TCPConnector(limit=0, force_close=True, socket_factory=_probing_socket),
            headers={
                "Authorization": f"Bearer {key or os.environ.get(self.key_variable, 'none')}",
                ASK_HEADER: "1",
            },
            timeout=aiohttp.ClientTimeout(total=None),  # Schedulers watch each stream, and cancel.
            read_bufsize=MAX_REPLY_BYTES // 2,  # A line may have twice this, and may hold most of a reply.
        )

    @property
    def names(self) -> tuple[str, ...]:
        return self.model, *self.other_names

    # What each kind of engine translates.

    @abstractmethod
    async def check(self) -> None:
        """Checks that its HTTP server is well, and learns what it serves."""

    @abstractmethod
    async def probe(self, *, ask_for_handoff: bool) -> bool:
        """Asks for one token, since `/health` passes even while the engine hangs. True if it offered a hand-off."""

    @abstractmethod
    async def prefill(
        self,
        prompt: bytes,
        salt: bytes,
        *,
        export: bool = False,
        fetch: Handoff | None = None,
        adapter: str = "",
        offloads: bool = True,
    ) -> PrefillResult:
        """Leaves the prompt's KV cache in the engine. `fetch` is what another's `export` of it gave."""

    @abstractmethod
    def generate(self, generation: Generation) -> AsyncGenerator[Output, None]:
        """Generates each choice in turn. The first choice's cache hit is reported as the request's."""

    async def save(
        self, prompt: bytes, salt: bytes, order: bytes, adapter: str, offloads: bool
    ) -> PrefillResult:
        """As `prefill`, for an engine with a shelf. `order` says which blocks to put there."""
        raise NotImplementedError

    async def stats(self) -> Stats:
        return Stats()

    async def learn_hits(self, stats: Stats) -> None:
        """Sets `hides_hits` and `seen_block_tokens`."""
        return

    async def why_mutable(self, *, with_adapters: bool) -> str:
        """Says how its weights could be replaced while it runs, and how to stop that. Empty if they cannot."""
        return ""

    @abstractmethod
    async def detokenize(self, tokens: list[int]) -> str:
        """Returns those tokens' text, so that the fleet's tokenizer can be checked against the engine's."""

    async def shows_text_of(self, token: int) -> bool | None:
        """Whether that token has any text in a reply, as a special one has not. `None` if that is not known."""
        return None

    async def takes_images(self) -> bool:
        """Whether its model can see an image in a chat."""
        return False

    async def max_reply_tokens(self) -> int:
        """Returns the engine's cap on `max_tokens`, which an operator may have set for every request."""
        return self.window_tokens

    def can_restore(self, reply: Reply) -> bool:
        """Whether the reply's tokens are truly known, for an engine that has the ability."""
        return True

    def may_have_grammar(self, passthrough: Passthrough) -> bool:
        """Whether `compile_grammar` should go before the request."""
        return False

    async def compile_grammar(self, passthrough: Passthrough) -> None:
        """Has the engine compile and cache a request's grammar, and refuses one that it would not enforce."""
        raise NotImplementedError

    async def wave(self, kind: Wave) -> None:
        """Makes a call that changes `waves`, and nothing else."""
        return

    async def waves(self, kind: Wave) -> float:
        """Returns a figure that changes whenever any client has waved, and that no other server has."""
        return 0.0

    def kept_clear(self) -> AbstractAsyncContextManager[None]:
        """Within this, an examination may send prompts of any length."""
        return nullcontext()

    @property
    def survives_preemption(self) -> bool:
        """Whether the engine can be left to preempt replies when its memory runs out."""
        return False

    @property
    def keeps_seeds(self) -> bool:
        """Whether every request can be sent with its seed."""
        return True

    @property
    def takes_seeds(self) -> bool:
        """Whether any can be, just now."""
        return True

    # HTTP.

    async def aclose(self) -> None:
        for task in self._aborting:
            task.cancel()
        await self._session.close()

    async def has_died(self) -> bool:
        """Whether it has exited, or says that it is dead. One that only does not answer may be paused."""
        return isinstance(await self._health_error(), EngineError)

    async def see_a_later_token(self) -> None:
        """Raises if it is shutting down. A probe may have to queue, so anybody's token will do."""
        asked_s, probing = time.monotonic(), asyncio.create_task(self.probe(ask_for_handoff=False))
        try:
            counts: set[float] = set()
            while not (await asyncio.wait([probing], timeout=_COUNT_AGAIN_S))[0]:
                counts |= {made} if (made := (await self.stats()).made_tokens) else set()
                if len(counts) > 1 or self.last_token_s > asked_s + _COUNT_AGAIN_S:
                    return
            probing.result()
        finally:
            probing.cancel()

    async def answers_at_once(self) -> bool:
        return await self._health_error() is None

    async def _health_error(self) -> Exception | None:
        try:
            async with asyncio.timeout(_DEATH_CHECK_S):
                await self.get("/health")
        except (EngineError, TimeoutError) as error:
            return error
        return None

    async def has_route(self, path: str) -> bool:
        """Whether the engine has that route, which need not take `GET`."""
        try:
            await self.get(path)
        except EngineAway:
            raise
        except EngineError as error:
            return error.status != 404
        return True

    async def get(self, path: str) -> bytes:
        return (await self.get_with_process(path))[0]

    async def get_with_process(self, path: str) -> tuple[bytes, str]:
        # Without the threshold, aiohttp rounds the timeout up by a second.
        timeout = aiohttp.ClientTimeout(total=_CHECK_S, ceil_threshold=inf)
        async with self._call("GET", path, timeout=timeout) as response:
            return await response.read(), response.headers.get(PROCESS_HEADER, "")

    @asynccontextmanager
    async def _guarded_call(
        self,
        path: str,
        body_with: Callable[[str], bytes],
        salt: bytes,
        adapter: str,
        handoff: Handoff | None,
        image_chat: bytes = b"",
    ) -> AsyncIterator[tuple[aiohttp.ClientResponse, Callable[[], None]]]:
        """Makes a call that reads or writes the KV cache. `body_with` builds its body from the cache salt.

        Yields the response, and a check that must be called before any of its tokens is used: see `leases`.
        """
        era = self.leases.era()
        body = body_with((salt + era).hex())
        call = object()
        is_checked = False

        def check_cache() -> None:
            nonlocal is_checked
            if not is_checked:
                self.leases.finish(call, era)
                is_checked = True

        if handoff:
            self.leases.begin(call, handoff)
        self.open_calls.add(call)
        try:
            async with self._call("POST", path, queues=True, **json_request(body, image_chat)) as response:
                if salt != PROBE_SALT:
                    await self.on_answer(adapter)
                yield response, check_cache
        finally:
            self.open_calls.discard(call)
            if self.leases.is_unfinished(call) and not self._session.closed:
                self._aborting.add(task := asyncio.create_task(self._see_aborted(call, era)))
                task.add_done_callback(self._aborting.discard)

    async def _see_aborted(self, fetch: object, era: bytes) -> None:
        """A fetch that was given up can do no harm once the engine has answered a later request."""
        await asyncio.sleep(_ABORT_S)
        with suppress(EngineError):
            await self.probe(ask_for_handoff=False)
            self.leases.finish(fetch, era)

    @asynccontextmanager
    async def _call(
        self, method: str, path: str, *, queues: bool = False, **options: Any
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """A call that `queues` waits for room in an engine that is full."""

        async def send() -> aiohttp.ClientResponse:
            response = await self._session.request(method, self.url + path, **options)
            if response.headers.get(PROCESS_HEADER) not in self.known_processes:
                self.stranger_s = time.monotonic()
            if response.status == 200:
                return response
            async with response:
                raise error_from(path, response.status, await response.content.read(_MAX_ERROR_BYTES))

        try:
            async with await (self.overflow.send(send) if queues else send()) as response:
                yield response
        except (aiohttp.ClientError, OSError) as error:
            kind = EngineUnreached if isinstance(error, aiohttp.ClientConnectorError) else EngineAway
            raise kind(str(error) or type(error).__name__) from None
        except ValueError as error:
            raise EngineError(f"{path} answered nonsense: {error}") from None


def _probing_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    opened = socket.socket(*address[:3])
    opened.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in _TCP_PROBES.items():
        if hasattr(socket, name):
            opened.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
    return opened
