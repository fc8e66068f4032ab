"""Carries out what the agent decides, using nothing but requests to a stock server.

- A chunk is a one-token request on the start of the prompt, which leaves its blocks in the prefix cache.
- The last chunk of a prompt that decodes here is the request for its reply, and ends with the first token.
- The last chunk of any other asks for a hand-off. With that, the next pod's engine fetches the blocks.
- An engine fetches a whole prompt. So a prefix is fetched by a one-token request on just that prefix.
- Between regions, those same requests save blocks to a shelf and load them from one: see `shelf_files`.

A sequence has one request at a time, and `close` aborts it by disconnecting.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec

from lanternfall.config.cost_model import Profile
from lanternfall.engine.interface import Capabilities, Engine, Occupancy, PrefillChunk, Progress
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.remote.backend import Backend, BackendParts
from lanternfall.engine.remote.cache_index import CacheIndex
from lanternfall.engine.remote.client import Stats
from lanternfall.engine.remote.errors import (
    OTHER_IDENTITY,
    EngineError,
)
from lanternfall.engine.remote.failures import FailureWatch
from lanternfall.engine.remote.freezes import FreezeWatch
from lanternfall.engine.remote.health import EngineHealth
from lanternfall.engine.remote.identity import IdentityCheck
from lanternfall.engine.remote.identity_records import Copy, IdentityRecords
from lanternfall.engine.remote.leases import Export, Leases
from lanternfall.engine.remote.memory import MemoryAccount
from lanternfall.engine.remote.rendering import RenderRequests
from lanternfall.engine.remote.requests import AHEAD_TOKENS, EngineRequests
from lanternfall.engine.remote.sequence import (
    SMALLER_WINDOW,
    News,
    RemoteSequence,
    StepCounter,
    needs_seed,
    sampling_of,
    window_failure,
)
from lanternfall.engine.remote.shares import MemoryShare
from lanternfall.engine.remote.shelf import RemoteShelf
from lanternfall.engine.remote.silence import SilenceWatch
from lanternfall.protocol.identity import ServedModel
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.protocol.reply import Delta
from lanternfall.protocol.restoring import with_the_reply
from lanternfall.protocol.serving import (
    DeclineReason,
    Keep,
    KvChunk,
    Offer,
    Reply,
    Urgency,
)
from lanternfall.protocol.tokens import (
    BLOCK_BYTES,
    BLOCK_TOKENS,
    GOES_ON,
    HASH_BYTES,
    TOKEN_BYTES,
    PrefixHasher,
    blocks_for,
    reusable_blocks,
)

log = logging.getLogger(__name__)

_AWAIT_ACCEPTANCE_S = 0.25
_MAX_CONTEXT_SHARE = 0.85  # Of memory. Admission would never let a longer context in.
# An export stays pinned until it is fetched. If that takes longer, the engine's gauge shows it.
_FETCH_S = 0.5
_IMAGES_S = 60.0  # On a CPU, a vision encoder can take this long over one step. The engine is not hung.


def _capabilities(*, has_connector: bool = False, has_shelf: bool = False) -> Capabilities:
    return Capabilities(
        transfers=has_connector,
        by_layer=False,
        exports_at_once=False,
        crosses_links=has_shelf,
        knows_hits=False,
        queues_prefills=True,
        stores_blocks=False,
        changes_role=False,
    )


class RemoteEngine(Engine[RemoteSequence]):
    def __init__(
        self,
        build_backend: Callable[[BackendParts], Backend],
        url: str,
        records: IdentityRecords,
        loaded: Copy | None,
        check_served_names: Callable[[tuple[str, ...]], None],
        io: NodeIO,
        config: ClusterConfig,
        profile: Profile,
        kv_publisher: KvEventPublisher,
    ) -> None:
        """`check_served_names` raises `Refused` if an engine of those names is not one of this pod's model."""
        self.profile = profile
        self.capabilities = _capabilities()
        self._io = io
        self._local_bit = kv_publisher.local_bit
        self._hasher = PrefixHasher(config.secret)
        self._sequences: dict[RemoteSequence, None] = {}  # Those that are open.
        self._decoding: dict[RemoteSequence, None] = {}
        self._batches_s: dict[object, float] = {}  # The modelled time of each batch that is in the engine.
        self._steps = StepCounter(io.now_s(), profile.step_s(1, 0))
        self.memory = MemoryAccount(profile)
        self._cache_index = CacheIndex(kv_publisher, self.memory.engine_blocks)
        leases = Leases(self._on_new_era)
        self._backend = build_backend(
            BackendParts(
                url,
                leases,
                self._on_answer,
                config.alphabet,
                self._cache_index,
                self._hasher,
                self._local_bit,
                config.fleet.kv_crosses_regions,
                "image" in records.spec.inputs,
            )
        )
        self._client = self._backend.client
        self.shelf = RemoteShelf(self._client, self._take_export)
        region = config.fleet.region_named[io.me.region]
        kv_group = pool.kv_group if (pool := region.pool_named_in(io.me.name)) else ""
        self._identity = IdentityCheck(url, self._backend, records, check_served_names, loaded, kv_group)
        self._health = EngineHealth(
            self._backend,
            self._identity,
            self,
            expects_handoff=region.engines_hand_off,
            only_prefills=io.me.role == "prefill",
        )
        self._freezes = FreezeWatch(io)
        self._freezes.listeners.append(self._health.on_waking)
        self._failures = FailureWatch()
        self._requests = EngineRequests(
            io,
            self._client,
            self._health,
            self._failures,
            self.memory,
            self._steps,
            self._remember,
            lambda: self.window_tokens,
            self._identity.proofs,
        )
        self._silence = SilenceWatch(io, self._client, self._health, self._steps)
        self.on_render = RenderRequests(
            self._backend, io, self._failures, records.spec.name, check_served_names
        ).on_render
        self.fault = self._health.fault
        if region.engines_hand_off:
            leases.start_era()

    async def watch(self, on_change: Callable[[], None]) -> None:
        """Runs for as long as the pod does, and says when the engine stops or starts being able to serve."""

        def take_note() -> None:
            fitting_tokens = int(_MAX_CONTEXT_SHARE * self.memory.capacity_blocks) * BLOCK_TOKENS
            self.fault = self._health.fault
            if not self.fault:  # Another model's window must not become the fleet's.
                self.window_tokens = min(self._client.window_tokens, fitting_tokens)
            self.capabilities = _capabilities(
                has_connector=self._health.hands_off, has_shelf=bool(self._client.trial.shelf)
            )
            on_change()

        self._freezes.keep_ticking()
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._health.keep_watching(take_note))
                tasks.create_task(self._identity.follow_records())
                tasks.create_task(self._backend.follow_cache())
        finally:
            self._health.lease.stop()
            self._silence.stop()
            self._requests.validation.close()
            for sequence in self._sequences:
                sequence.abort()
                sequence.close_files()
            await self._client.aclose()

    def share_memory(
        self, name: str, takes_work: Callable[[], bool], is_member: Callable[[str], bool]
    ) -> MemoryShare:
        share = MemoryShare(self._io, name, self.memory, self._client, takes_work, is_member)
        self._freezes.listeners.append(share.on_waking)
        return share

    def is_starting(self) -> bool:
        return self._health.is_starting

    def model(self) -> ServedModel | None:
        if not (served := self._identity.served):
            return None
        client = self._client
        is_shown = client.block_tokens > 1
        block_tokens = client.block_tokens if is_shown else client.seen_block_tokens or BLOCK_TOKENS
        return msgspec.structs.replace(
            served,
            needs_messages=client.chat_route.needs_messages,
            block_tokens=block_tokens if client.caches_prefixes else 0,
            hides_hits=client.hides_hits,
            quickest_step_s=self._steps.quickest_step_s,
            rejects_chats=client.chat_route.rejects_chats,
            fault=self._failures.fault(client.chat_route.failure),
        )

    def add_adapters(self, names: tuple[str, ...]) -> None:
        """Has those examined at the next check. None is ever dropped, since a stream may still be using it."""
        self._identity.adapter_names = tuple(dict.fromkeys((*self._identity.adapter_names, *names)))

    async def _on_answer(self, adapter: str) -> None:
        self._freezes.check()
        await self._health.confirm_model(adapter)

    def _on_new_era(self, era: bytes) -> None:
        self._cache_index.clear()
        self._backend.start_era(era)

    # As the health checks' `Listener`.

    def queued_s(self) -> float:
        return sum(self._batches_s.values())

    def prefill_s(self, tokens: int) -> float:
        return self.profile.prefill_a_ms / 1000 + self.profile.work_s(tokens, 0)

    def step_s(self) -> float:
        return self._steps.step_s

    def on_restart(self) -> None:
        self._cache_index.clear()
        self._backend.forget()

    def on_return(self, away_s: float) -> None:
        self._failures.forget()
        self._silence.on_return(list(self._sequences), away_s)

    def flowing_streams(self) -> int:
        return sum([sequence.has_flowed() for sequence in self._sequences])

    def on_no_calls(self) -> None:
        self._silence.on_no_calls(list(self._sequences))

    def on_calls_missing(self) -> None:
        self._silence.on_calls_missing(list(self._sequences))

    def on_stats(self, stats: Stats) -> None:
        self.memory.note_stats(stats)
        self._silence.on_scrape(list(self._sequences), stats.preemptions)
        has_unstreamed = any(each.outputs and not each.shows_steps for each in self._decoding)
        self._steps.note_stats(stats, self._io.now_s(), has_unstreamed=has_unstreamed)
        self._client.caches_prefixes = stats.caches_prefixes
        self._client.block_tokens = stats.block_tokens
        self._cache_index.capacity_blocks = self.memory.engine_blocks if stats.caches_prefixes else 0

    def restored(self, offer: Offer) -> Offer:
        reply, served = offer.reply, self._identity.served
        assert reply and reply.restore_seed is not None
        if not (served and served.restores(may_differ=reply.may_differ) and self._client.can_restore(reply)):
            return offer
        # Drafts use up an unknown count of a seed's numbers, and none may be drawn twice.
        seed = reply.restore_seed if self._client.trial.follows_seeds else self._io.rng.getrandbits(56)
        return with_the_reply(offer, seed, self._hasher)

    # Memory.

    def open(self, offer: Offer, *, prefix_is_used: bool) -> RemoteSequence:
        sequence = RemoteSequence(offer.attempt, 0, offer=offer, prefix=b"", subscribers=self._local_bit)
        self._sequences[sequence] = None
        self.catch_up(sequence)
        served = self._identity.served
        window_tokens = (offer.reply and offer.reply.window_tokens) or self.window_tokens
        error = window_failure(offer.context_tokens, window_tokens)
        if offer.context_tokens >= self.window_tokens and (offer.urgency <= Urgency.MIGRATE or not error):
            error = SMALLER_WINDOW
        if error := error or self._identity.adapter_failure(offer.adapter):
            sequence.give_up(DeclineReason.BROKEN, error)
        elif not served or offer.identity != served.id_with(offer.adapter):
            # A new request is offered again, under the identity that its scheduler then knows.
            is_bound = offer.identity and offer.urgency <= Urgency.MIGRATE
            sequence.failure = DeclineReason.BROKEN if is_bound else DeclineReason.CLOSED
            sequence.error = OTHER_IDENTITY if is_bound else None
        elif sequence.would_hold_up_a_move:
            sequence.failure = DeclineReason.CLOSED
        return sequence

    def skip_offload(self, sequence: RemoteSequence) -> None:
        """An engine with no host memory may have no connector either, and would log a warning for each request."""
        sequence.offloads = not self.profile.host_memory_bytes

    def reserve(
        self, sequence: RemoteSequence, end_block: int, max_fraction: float, *, receives: bool
    ) -> bool:
        offer = sequence.offer
        self._freezes.check()
        if self._client.overflow.waiting and offer.urgency >= Urgency.NEW:
            return False
        if offer.reply and needs_seed(offer.reply) and not self._client.takes_seeds:
            return False
        # The engine finds a block that another request is computing, but not one that another is fetching.
        shared_blocks = sequence.cached_blocks if receives else reusable_blocks(offer.context_tokens)
        if offer.reply:
            end_block = max(end_block, blocks_for(offer.context_tokens + self._reserved_tokens(offer.reply)))
        shared = offer.hashes[: shared_blocks * HASH_BYTES] if self._client.caches_prefixes else b""
        end_block = min(end_block, blocks_for(self.window_tokens))
        is_leaving = sequence.takes_over and not offer.reply
        reservation = self.memory.reserve(shared, end_block, max_fraction, is_leaving=is_leaving)
        if reservation is None:
            return False
        sequence.reservation = reservation
        return True

    def _reserved_tokens(self, reply: Reply) -> int:
        """How much of the reply has its memory from the start.

        A request cannot be paused, and one that is stopped might not come out the same a second time. So all that
        it may grow to is reserved, unless the engine can be left to preempt it.
        """
        passthrough, given_tokens = (
            sampling_of(reply).passthrough,
            len(reply.given) // TOKEN_BYTES,
        )
        longest_tokens = passthrough.max_tokens if passthrough else reply.max_tokens
        if self._engine_may_preempt:
            longest_tokens = min(longest_tokens, len(reply.so_far) // TOKEN_BYTES + AHEAD_TOKENS)
        return longest_tokens - given_tokens

    def catch_up(self, sequence: RemoteSequence) -> None:
        offer = sequence.offer
        found = self._cache_index.prefix(offer.hashes[: reusable_blocks(offer.context_tokens) * HASH_BYTES])
        sequence.prefix = max(sequence.prefix, found, key=len)
        sequence.cached_blocks = len(found) // BLOCK_BYTES

    def publish(self, sequence: RemoteSequence, subscribers: int) -> None:
        sequence.subscribers |= subscribers
        self._remember(sequence, sequence.computed)

    def disown(self, sequence: RemoteSequence) -> None:
        """It cannot be told what to evict."""

    def close(self, sequence: RemoteSequence, subscribers: int) -> None:
        sequence.abort()
        sequence.close_files()
        del self._sequences[sequence]
        if sequence.outbound:
            self._io.call_at(self._io.now_s() + _FETCH_S, self.memory.release, sequence.reservation)
        else:
            self.memory.release(sequence.reservation)

    @property
    def _engine_may_preempt(self) -> bool:
        """Whether the engine can be left to enforce the memory limit."""
        return self.memory.engine_keeps_limit and self._client.survives_preemption

    def _remember(self, sequence: RemoteSequence, tokens: bytes) -> None:
        hashes = sequence.offer.hashes[: len(tokens) // BLOCK_BYTES * HASH_BYTES]
        self._cache_index.add(
            self._hasher.extend(sequence.offer.root, hashes, tokens), tokens, sequence.subscribers
        )
        sequence.cached_blocks = len(hashes) // HASH_BYTES

    # Transfers.

    def export(
        self, sequence: RemoteSequence, first_block: int, end_block: int, layer_group: int
    ) -> tuple[KvChunk, int]:
        assert sequence.outbound is not None
        size_bytes = (end_block - first_block) * BLOCK_TOKENS * self.profile.kv_bytes_per_token
        return KvChunk(first_block, layer_group, msgspec.msgpack.encode(sequence.outbound), 0), size_bytes

    def send_on_fabric(self, sequence: RemoteSequence, size_bytes: int) -> float:
        """Takes no time: the other engine fetches the blocks, and this one keeps them until then by itself."""
        return self._io.now_s()

    def receive(self, sequence: RemoteSequence, kv_chunk: KvChunk, fabric_s: float | None) -> bool:
        try:
            return self._take_export(sequence, msgspec.msgpack.decode(kv_chunk.data, type=Export))
        except ValueError:
            return False

    def _take_export(self, sequence: RemoteSequence, export: Export) -> bool:
        offer = sequence.offer
        if (
            len(export.omitted) != offer.first_block * BLOCK_BYTES
            or not offer.hashes.startswith(self._hasher.chain(offer.root, export.omitted))
            or not 0 < export.end_tokens <= offer.context_tokens
        ):
            return False
        sequence.inbound, sequence.prefix = export, export.omitted
        return True

    def has_received(self, sequence: RemoteSequence, end_block: int) -> bool:
        if sequence.inbound and blocks_for(sequence.inbound.end_tokens) >= end_block:
            sequence.cached_blocks = sequence.inbound.end_tokens // BLOCK_TOKENS
            return True
        return sequence.cached_blocks >= end_block

    def store(self, reply: Keep, subscribers: int) -> int:
        """Never called: with real engines, a reply's KV cache stays where it was made and is published there."""
        return 0

    # Prefill.

    def when_accepted(self, sequence: RemoteSequence, grant: Callable[[], None]) -> None:
        sequence.on_accepted = grant
        self._io.call_at(self._io.now_s() + _AWAIT_ACCEPTANCE_S, sequence.accept)

    def prefill(
        self, chunks: list[PrefillChunk[RemoteSequence]], on_done: Callable[[], None], *, mixed: bool
    ) -> None:
        profile, waiting = self.profile, {each.sequence for each in chunks}
        modelled_s = profile.prefill_a_ms / 1000
        for chunk in chunks:
            cached_tokens = min(chunk.sequence.cached_blocks * BLOCK_TOKENS, chunk.end_tokens - 1)
            modelled_s += profile.work_s(chunk.end_tokens - cached_tokens, cached_tokens)
            if chunk.is_last and (reply := chunk.sequence.offer.reply) and reply.image_chat:
                modelled_s += _IMAGES_S

        def on_chunk_done(sequence: RemoteSequence) -> None:
            waiting.remove(sequence)
            if not waiting:
                del self._batches_s[on_done]
                on_done()

        self._batches_s[on_done] = modelled_s
        for chunk in chunks:
            sequence = chunk.sequence
            decodes = chunk.is_last and sequence.offer.reply
            work = (
                partial(self._requests.generate, sequence)
                if decodes
                else partial(self._requests.compute, chunk)
            )
            self._submit(sequence, work, partial(on_chunk_done, sequence))

    def _submit(
        self, sequence: RemoteSequence, work: Callable[[], Awaitable[None]], on_output: Callable[[], None]
    ) -> None:
        self._backend.note_prompt(sequence.offer.root, sequence.tokens)
        sequence.task, sequence.on_output = asyncio.create_task(self._requests.run(sequence, work)), on_output
        sequence.task.add_done_callback(partial(self._on_request_ended, sequence))

    def _on_request_ended(self, sequence: RemoteSequence, task: asyncio.Task[None]) -> None:
        raised = None if task.cancelled() else task.exception()
        if raised:
            # A bug's text may quote the request.
            error = raised if isinstance(raised, EngineError) else EngineError(type(raised).__name__)
            log.warning(
                "the engine failed a request: %s", error, exc_info=None if error is raised else raised
            )
            sequence.give_up(DeclineReason.BROKEN, error.failure)
        sequence.wake()

    # Decode.

    def decode(
        self,
        sequence: RemoteSequence,
        owner: int,
        ahead: bytes,
        ahead_kv: bytes,
        on_first_token: Callable[[RemoteSequence, bytes, int], None],
    ) -> DeclineReason | None:
        def send_first() -> None:
            if sequence in self._decoding:
                # A last token must not leave without its ending, or a failover would carry on past it. So it waits
                # for `poll`, which reports the cache hit first. Passthrough deltas wait too, as does a token
                # at which a scheduler may find a stop string.
                may_stop = sequence.knows_hit and sequence.offer.reply and sequence.offer.reply.has_stops
                waits = sequence.end != GOES_ON or sequence.deltas or may_stop
                on_first_token(sequence, b"" if waits else sequence.take_rows(GOES_ON), GOES_ON)

        sequence.owner, self._decoding[sequence] = owner, None
        if sequence.task:  # Its last chunk was the request for its reply.
            self._io.call_at(self._io.now_s(), send_first)
        else:
            assert sequence.offer.reply is not None
            sequence.sent = sequence.offer.reply.so_far
            self._submit(sequence, partial(self._requests.generate, sequence), send_first)
        return None

    def poll(self, only: list[RemoteSequence] | None = None) -> Progress[RemoteSequence]:
        rows = defaultdict[int, list[bytes]](list)
        ended: list[tuple[RemoteSequence, int]] = []
        news: list[tuple[RemoteSequence, News]] = []
        is_working, steps = self._health.finishes_replies and not self._steps.is_crawling, self.steps()
        for sequence in only or self._decoding:
            if sequence.end != GOES_ON or sequence.has_given_up:
                ended.append((sequence, sequence.end))
            news += [(sequence, message) for message in sequence.take_news(steps, is_engine_well=is_working)]
            # Schedulers judge a pod's health by its token rows, so a passthrough reply sends them too, except for
            # its ending.
            if (packed := sequence.take_rows(sequence.end)) and not (
                sequence.deltas and sequence.end != GOES_ON
            ):
                rows[sequence.owner].append(packed)
        return Progress([(owner, b"".join(own)) for owner, own in rows.items()], [], ended, news)

    def reply_of(self, sequence: RemoteSequence) -> bytes:
        return sequence.sent

    def deltas_of(self, sequence: RemoteSequence) -> list[Delta] | None:
        return sequence.deltas[: sequence.sent_deltas] if sequence.deltas else None

    def reassign(self, sequence: RemoteSequence, attempt: int, owner: int) -> None:
        sequence.attempt, sequence.owner = attempt, owner

    def hand_over(self, running: RemoteSequence, successor: RemoteSequence) -> tuple[bytes, bytes] | None:
        """The reply runs on, which keeps its blocks in the prefix cache for the export to find."""
        offer = successor.offer
        context = running.with_reply[: offer.context_tokens * TOKEN_BYTES]
        if len(context) < offer.context_tokens * TOKEN_BYTES:
            return None
        successor.prefix = context
        successor.cached_blocks = reusable_blocks(offer.context_tokens)
        return b"", b""

    def stop_decoding(self, sequence: RemoteSequence, *, finished: bool, export: bool) -> Keep | None:
        sequence.abort()
        del self._decoding[sequence]
        if sequence.outputs:
            self._remember(sequence, sequence.computed)
        return None

    # Load.

    def decode_batch(self) -> tuple[int, int]:
        batch = len(self._decoding), sum([sequence.length for sequence in self._decoding])
        self._steps.step_s = self.profile.step_s(*batch)
        return batch

    def steps(self) -> float:
        return self._steps.steps(self._io.now_s())

    def occupancy(self) -> Occupancy:
        held, cached = self.memory.held_fraction, len(self._cache_index) / self.memory.capacity_blocks
        return Occupancy(held, max(min(cached, 1.0) - held, 0.0), 0.0)

    def published_keys(self) -> tuple[bytes, bytes]:
        return self._cache_index.keys(), b""

    def refit(self, profile: Profile) -> None:
        self.profile = profile
