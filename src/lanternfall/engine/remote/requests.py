"""Makes a sequence's requests to its engine: for a chunk of its prefill, for a hand-off, and for its reply."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import aclosing
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from lanternfall.engine.interface import PrefillChunk
from lanternfall.engine.remote.client import EngineClient, Output, PrefillResult
from lanternfall.engine.remote.errors import (
    EngineAway,
    EngineError,
    EngineFailed,
    EngineFull,
    EngineUnreached,
)
from lanternfall.engine.remote.failures import FailureWatch
from lanternfall.engine.remote.grammars import GrammarQueue
from lanternfall.engine.remote.health import EngineHealth
from lanternfall.engine.remote.leases import Export
from lanternfall.engine.remote.memory import MemoryAccount
from lanternfall.engine.remote.sequence import (
    Continuation,
    RemoteSequence,
    StepCounter,
    needs_seed,
    sampling_of,
)
from lanternfall.engine.remote.validation import Validation
from lanternfall.protocol.images import has_marks
from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.reply import ENGINE_DIED, Delta
from lanternfall.protocol.sampling import Passthrough
from lanternfall.protocol.tokens import (
    BLOCK_BYTES,
    BLOCK_TOKENS,
    GOES_ON,
    TOKEN_BYTES,
    blocks_for,
)

log = logging.getLogger(__name__)

AHEAD_TOKENS = 64  # The engine may be this far ahead of the tokens that the pod has read.
_LOST_RACE_S = 0.02
_QUICK_COMPILE_S = 0.1  # A grammar that takes longer gives its lane up.
_QUICK_REPLAY_S = 0.3  # So does a replay.


class Replayed:
    """Keeps the deltas of a restored reply's old tokens until the first new one, which ends its prefill."""

    def __init__(self, sequence: RemoteSequence) -> None:
        self._sequence = sequence
        self._deltas: list[Delta] = []
        self._began_s = inf

    def add(self, output: Output) -> None:
        self._deltas += [output.delta] if output.delta else []
        self._began_s = min(self._began_s, now_s := time.monotonic())
        if now_s > self._began_s + _QUICK_REPLAY_S:  # The cost model knows nothing of the parsers' time.
            self._sequence.is_compiling = True
            self._sequence.wake()

    def finish(self) -> None:
        self._sequence.is_compiling = False
        self._sequence.deltas += self._deltas
        self._deltas.clear()


@dataclass(eq=False)
class EngineRequests:
    _io: NodeIO
    _client: EngineClient
    _health: EngineHealth
    _failures: FailureWatch
    _memory: MemoryAccount
    _steps: StepCounter
    # It is told of the tokens whose KV cache a request has left in the engine.
    _remember: Callable[[RemoteSequence, bytes], None]
    _window_tokens: Callable[[], int]
    _proofs: Callable[[str], tuple[bytes, ...]]

    def __post_init__(self) -> None:
        self._grammars = GrammarQueue(self._client)
        self.validation = Validation()
        self._has_met_stranger = False

    async def run(self, sequence: RemoteSequence, work: Callable[[], Awaitable[None]]) -> None:
        """Tells a failure that the engine survived from one that it did not, since the request may be the cause."""
        try:
            await work()
        except EngineError as error:
            if error.failure.is_permanent or isinstance(error, EngineFull):
                raise
            self._health.note_failure(error)
            if not isinstance(error, EngineUnreached) and await self._client.has_died():
                # An earlier engine came through this part of the reply, so the request is not the cause.
                failure = error.failure if sequence.is_catching_up else ENGINE_DIED
                self._health.note_failure(death := EngineAway(f"it died: {error}", failure))
                raise death from None
            raise

    async def compute(self, chunk: PrefillChunk[RemoteSequence]) -> None:
        sequence, offer = chunk.sequence, chunk.sequence.offer
        if not (chunk.is_last or self._client.caches_prefixes):
            return  # The next chunk would compute it all again.
        await self._fetch(sequence)
        if not chunk.is_last:
            await self._compute_part(sequence, chunk.end_tokens)
            return
        tokens, waited_s = (
            sequence.tokens[: chunk.end_tokens * TOKEN_BYTES],
            time.monotonic() - sequence.opened_s,
        )
        answer = await self._prefill(sequence, tokens, is_last=True)
        sequence.note_request(chunk.end_tokens, answer.cached_tokens)
        self._remember(sequence, tokens)
        if answer.transfer_params is None and not sequence.outgoing:
            raise EngineError("it gave no hand-off for a prefill")
        omitted = tokens[: offer.first_block * BLOCK_BYTES]
        hit_tokens = sequence.hit_tokens(chunk.end_tokens)
        export = Export(
            answer.transfer_params or b"",
            chunk.end_tokens,
            omitted,
            hit_tokens,
            waited_s,
            self._health.lease.seen_s,
            self._proofs(offer.adapter),
        )
        if sequence.outgoing:
            self._memory.release(sequence.reservation)  # The engine keeps nothing for a link.
            await sequence.outgoing.finish(export)
        else:
            sequence.outbound = export

    async def _prefill(self, sequence: RemoteSequence, tokens: bytes, *, is_last: bool) -> PrefillResult:
        offer, offloads = sequence.offer, sequence.offloads
        if not sequence.outgoing:
            return await self._client.prefill(
                tokens, offer.root, export=is_last, adapter=offer.adapter, offloads=offloads
            )
        is_layered = offer.route[0].layered or not offer.route[0].computes
        tokens = tokens[: sequence.outgoing.needed_tokens * TOKEN_BYTES]
        async with sequence.outgoing.saving(len(tokens) // TOKEN_BYTES, is_layered=is_layered) as order:
            return await self._client.save(tokens, offer.root, order, offer.adapter, offloads)

    async def _compute_part(self, sequence: RemoteSequence, end_tokens: int) -> None:
        """Prefills up to the last of the engine's own blocks that ends by then, and one token more.

        An engine keeps the state of sliding-window and Mamba layers only at the last block boundary *before* a
        prompt's end. With any other ending, the next chunk would compute part of this one again.
        """
        end_tokens -= end_tokens % self._client.block_tokens
        if end_tokens < (sequence.cached_blocks + 1) * BLOCK_TOKENS:
            return
        tokens = sequence.tokens[: (end_tokens + 1) * TOKEN_BYTES]
        if has_marks(tokens):
            return  # Token ids cannot name an image, so the request for the reply prefills the rest.
        answer = await self._prefill(sequence, tokens, is_last=False)
        sequence.note_request(end_tokens, answer.cached_tokens)
        self._remember(sequence, tokens[: end_tokens * TOKEN_BYTES])

    async def generate(self, sequence: RemoteSequence) -> None:
        passthrough = sequence.offer.reply and sampling_of(sequence.offer.reply).passthrough
        with self._failures.noting("passed-through chats" if passthrough and passthrough.chat else "replies"):
            await self._generate(sequence)

    async def _generate(self, sequence: RemoteSequence) -> None:
        try:
            await self._ask_until_taken(sequence)
        except EngineFailed as error:
            if sequence.outputs or not sequence.inbound:
                raise
            await self._go_without_fetch(error)
            sequence.inbound, sequence.went_without_hand_off = None, True
            await self._ask_until_taken(sequence)

    async def _ask_until_taken(self, sequence: RemoteSequence) -> None:
        """When requests race for an engine's last place, the losers are turned away only after their `200`."""
        while True:
            try:
                return await self._ask_for_reply(sequence)
            except EngineFull:
                if sequence.outputs:
                    raise
            await asyncio.sleep(_LOST_RACE_S)

    async def _ask_for_reply(self, sequence: RemoteSequence) -> None:
        offer, reply, export = sequence.offer, sequence.offer.reply, sequence.inbound
        assert reply is not None
        sequence.prompt, sequence.sent = sequence.tokens, reply.so_far
        prompt_tokens, passthrough = len(sequence.prompt) // TOKEN_BYTES, sampling_of(reply).passthrough
        if passthrough and self._client.may_have_grammar(passthrough):
            await self._compile(sequence, reply.tenant, passthrough)
        # A request can fetch only its prompt, which is not all of a restored reply's context.
        if reply.is_restored or not (export and export.end_tokens == offer.context_tokens):
            await self._fetch(sequence)
            export = None
        # Only a one-token request can show that a whole reply's fetch was in time, and that needs a cache.
        elif not self._may_fetch(sequence, export) or (
            sequence.is_whole and not self._client.caches_prefixes
        ):
            export, sequence.inbound, sequence.went_without_hand_off = None, None, True
        if reply.moved_tokens and not (export and export.was_all_cached):
            raise EngineError("a greedy reply cannot move, since its own KV cache did not come with it")
        # The engine would count its own cap from here, and not from the reply's start.
        if reply.given and not reply.is_restored:
            reply = replace(reply, max_tokens=min(reply.max_tokens, await self._client.max_reply_tokens()))
        expects_hit = sequence.cached_blocks > 0 and not reply.so_far
        continuation = Continuation(reply, sequence.prompt, offer.root, self._window_tokens())
        generation = continuation.generation._replace(
            handoff=sequence.handoff_of(export) if export else None,
            adapter=offer.adapter,
            offloads=sequence.offloads,
            wants_hit_first=sequence.measured_hit_tokens is None and (reply.has_stops or expects_hit),
            needs_seed=needs_seed(reply),
        )
        length, replayed = prompt_tokens, Replayed(sequence)
        self._grow(sequence, length)
        try:
            async with aclosing(self._client.generate(generation)) as outputs:
                async for output in outputs:
                    sequence.accept()
                    if output.is_replayed:
                        continuation.new_tokens(output)
                        replayed.add(output)
                        continue
                    sequence.hides_steps |= output.hides_steps
                    has_hit = output.end != GOES_ON or output.cached_tokens is not None
                    if not sequence.knows_hit and (has_hit or (export and output.tokens)):
                        sequence.knows_hit = True
                        # A decode engine counts what it fetched as cached, though another has just computed it.
                        sequence.note_request(
                            prompt_tokens, export.hit_tokens if export else output.cached_tokens
                        )
                    if output.tokens or output.delta or output.ends_prefill or output.end != GOES_ON:
                        replayed.finish()
                        new_tokens = continuation.new_tokens(output)
                        if passthrough and output.delta and output.end != GOES_ON:
                            await self.validation.check(
                                reply.tenant, passthrough, [*sequence.deltas, output.delta]
                            )
                        self._take(sequence, new_tokens, output)
                        sequence.is_catching_up = continuation.is_catching_up and not sequence.is_whole
                    if output.end == GOES_ON:
                        length = prompt_tokens if output.ends_choice else length + len(output.tokens)
                        self._grow(sequence, length)
        finally:
            sequence.is_compiling = False
            self._steps.add_streams(-(sequence.outputs > 0 and sequence.shows_steps), self._io.now_s())

    async def _compile(self, sequence: RemoteSequence, tenant: str, passthrough: Passthrough) -> None:
        """An engine serves others while it compiles a grammar, so a slow one must hold no lane and no turn."""
        compiling = asyncio.create_task(self._grammars.compile(tenant, passthrough))
        try:
            if not (await asyncio.wait([compiling], timeout=_QUICK_COMPILE_S))[0]:
                sequence.is_compiling = True
                sequence.wake()
            await compiling
        finally:
            sequence.is_compiling = False
            compiling.cancel()

    def _take(self, sequence: RemoteSequence, new_tokens: bytes, output: Output) -> None:
        sequence.unsent, sequence.end = sequence.unsent + new_tokens, output.end
        sequence.outputs, sequence.output_s = sequence.outputs + 1, time.monotonic()
        sequence.is_between_choices = output.ends_choice
        if output.delta:
            sequence.deltas.append(output.delta)
        if sequence.outputs == 1:
            sequence.close_files()
            self._steps.add_streams(sequence.shows_steps, self._io.now_s())
            self._remember(sequence, sequence.prompt)
            sequence.began_at_steps = self._steps.steps(self._io.now_s())
        elif sequence.shows_steps:
            self._steps.note_tokens(len(output.tokens), self._io.now_s())
        sequence.wake()

    def _may_fetch(self, sequence: RemoteSequence, export: Export) -> bool:
        is_proven = not set(export.proofs).isdisjoint(self._proofs(sequence.offer.adapter))
        if not (is_proven or self._has_met_stranger):
            self._has_met_stranger = True
            log.warning("the engine takes no KV cache from one that is not proven to have the same model")
        return is_proven and sequence.handoff_of(export).is_worth_fetching

    async def _fetch(self, sequence: RemoteSequence) -> None:
        export, sequence.inbound = sequence.inbound, None
        if export and self._may_fetch(sequence, export):
            tokens = sequence.tokens[: export.end_tokens * TOKEN_BYTES]
            try:
                answer = await self._client.prefill(
                    tokens,
                    sequence.offer.root,
                    fetch=sequence.handoff_of(export),
                    adapter=sequence.offer.adapter,
                    offloads=sequence.offloads,
                )
            except EngineFailed as error:
                await self._go_without_fetch(error)
                return
            sent, found = export.hit_tokens, answer.cached_tokens
            sequence.note_request(
                export.end_tokens, None if sent is None or found is None else min(sent, found)
            )
            self._remember(sequence, tokens)

    async def _go_without_fetch(self, error: EngineFailed) -> None:
        """Engines that both serve may be unable to reach each other, and another attempt would fetch again."""
        if await self._client.has_died():
            raise error
        log.warning("the engine could not fetch a hand-off, so it computes the prompt: %s", error)

    def _grow(self, sequence: RemoteSequence, length: int) -> None:
        """Only a reply that the engine may preempt can outgrow its reservation. It goes on even with no room."""
        self._memory.grow(sequence.reservation, blocks_for(min(length + AHEAD_TOKENS, self._window_tokens())))
