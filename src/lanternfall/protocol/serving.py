"""The messages that serve a request: between a scheduler and its pods, and between pods.

An offer travels along its route, which starts at the decode pod. Each pod takes what it needs, tells the
next how much it has already, and answers only after the next has. So one `Granted` means that every owner
on the route has set its part aside, and KV cache flows back the way the offer came:

    scheduler ─ Offer ─▶ decode ─ Offer ─▶ prefill ─ Offer ─▶ source
    scheduler ◀ Granted ─ decode ◀ Granted ─ prefill ◀ Granted ─ source
    scheduler ◀ TokenFrame ─ decode ◀═ Blocks ═ prefill ◀═ Blocks ═ source
"""

from collections.abc import Iterator
from enum import IntEnum
from typing import Annotated, ClassVar

from msgspec import Meta, Struct

from lanternfall.config.abilities import Recovery
from lanternfall.config.models import DEFAULT_MODEL
from lanternfall.protocol.attempts import AttemptName
from lanternfall.protocol.message import Amount, Bulk, Id, Message, Quantity, Seconds, TokenCount
from lanternfall.protocol.reply import Delta, EngineFailure
from lanternfall.protocol.request import RenderedPrompt, TemplateHabits
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.sampling import Sampling
from lanternfall.protocol.tokens import BLOCK_TOKENS, GOES_ON, TOKEN_BYTES

EXPIRY_GRACE_S = 2.0  # What a pod holds for an offer outlasts the scheduler's timeout by this much.
LONG_CONTEXT_TOKENS = 6000  # Half a second to compute again.


class Urgency(IntEnum):
    RECOVERY = 0  # An accepted stream that has stopped. It goes first, and may use the headroom.
    MIGRATE = 1  # An accepted stream that is still running elsewhere.
    NEW = 2
    # Taken only where it delays nobody: it has missed its SLO already, or its tenant is over its share.
    BEST_EFFORT = 3


# The share of a pod's memory that it lets work of each urgency fill.
MEMORY_LIMIT = {Urgency.RECOVERY: 0.985, Urgency.MIGRATE: 0.97, Urgency.NEW: 0.95, Urgency.BEST_EFFORT: 0.88}
BEST_EFFORT_FILL = 0.88  # A pod takes no best-effort stream beyond this share of its decode time.


def room_tokens_in(memory_blocks: int, urgency: Urgency) -> int:
    """The longest context that an empty pod has room for."""
    return int(memory_blocks * MEMORY_LIMIT[urgency]) * BLOCK_TOKENS


def is_warm(context_tokens: int, cached_tokens: int) -> bool:
    """Whether a request is a *warm turn*: a long context, most of which is cached."""
    return cached_tokens >= max(LONG_CONTEXT_TOKENS, context_tokens / 2)


class DeclineReason(IntEnum):
    MEMORY = 0
    DECODE = 1
    PREFILL = 2
    LINK = 3
    STALE = 4  # The prefix that the plan counted on is gone.
    CLOSED = 5  # Draining, or not in that role.
    BROKEN = 6  # A transfer failed its checksum, a job expired, or an engine failed.
    CPU = 7  # Its agent is starved of CPU time.


class Stay(IntEnum):
    """What a decode server that is not the KV owner does with a context once the reply has ended."""

    PASSING = 0  # It announces the context's end, in case the next turn comes before that is evicted.
    HOME = 1  # It announces all of it, and lets it be demoted to host memory.
    AWAY = 2  # It announces nothing, so that the next turn goes back to the conversation's home.


class Mobility(IntEnum):
    """Where another real engine could take a reply up, without making it again from its start."""

    NOWHERE = 0  # Its engine has state that cannot leave: of a seed, a grammar, a parser or a penalty.
    AT_BLOCKS = 1  # It is greedy, so it needs its own KV cache, of which only whole blocks can leave.
    AT_ANY_TOKEN = 2  # It may be continued from its last token.


class Hop(Struct, frozen=True, array_like=True, gc=False):
    pod: str
    computes: bool  # Whether the prefill runs here.
    expected_blocks: TokenCount = 0  # What the plan believes that it holds.
    layered: bool = False  # It sends each layer as it is made, rather than all at the end.
    transfer_s: Quantity = 0.0  # How long after its prefill the last of its KV cache should land.
    gives_up: bool = False  # Another pod is to be the KV owner, so this one's copy becomes a duplicate.
    takes_over: Id = 0  # An attempt that is decoding there, and that this one replaces.
    stay: Stay = Stay.PASSING  # For the decode pod.


class Reply(Struct, frozen=True, array_like=True, gc=False):
    """What the decode pod is to make. Counts include `so_far`."""

    request_id: str
    so_far: bytes  # What earlier attempts delivered. See `given`.
    max_tokens: TokenCount
    ignore_eos: bool
    sim_output_tokens: Amount
    deadline_in_s: Seconds
    kv_owner: str  # The pod that should hold the conversation for its next turn, if any.
    sampling: Sampling | None = None
    replica_holder: str = ""  # The pod that should hold a replica of its KV cache while it runs.
    # The reply's first token meets the SLO if it leaves the decode pod within this long. Flex work has none.
    slo_in_s: Seconds | None = None
    # For a resume on a real engine: how many tokens its client has, their digest, and the digest's key.
    resumed: tuple[TokenCount, int, int] | None = None
    continues: bool = False  # For a real engine, all of `so_far` ends the context.
    known_tokens: TokenCount = 0  # Its request says that it will be at least this long.
    expected_tokens: TokenCount = 0  # How long its tenant's recent replies have been.
    give_up_in_s: Seconds | None = None  # When its scheduler will end it, a little before its deadline.
    waited_s: Seconds = 0.0  # Since its request arrived.
    tenant: str = ""  # Only in a fleet that has several.
    recovery: Recovery = Recovery.CONTINUE
    attempt_number: Id | None = None  # See `lanternfall.protocol.attempts`.
    mobility: Mobility = Mobility.NOWHERE
    # For a move `AT_BLOCKS`: this many tokens of `so_far` end the context, and the rest check the new attempt.
    moved_tokens: TokenCount = 0
    window_tokens: TokenCount = 0  # As in `Request`, like the next two.
    names_a_sample: bool = True
    has_stops: bool = False
    leaves_room: bool = False  # Its tenant may not have the last part of the pod.
    restore_seed: int | None = None  # With this, an engine that is able may restore it: see `restoring`.
    image_chat: bytes = b""  # As in `Request`.
    may_differ: bool = False  # If it is restored, it need not be the undisturbed reply.

    @property
    def is_restored(self) -> bool:
        return self.continues and self.restore_seed is not None

    @property
    def names(self) -> list[AttemptName]:
        """The names that an `Attach` may know this attempt by."""
        return [(self.request_id, number) for number in dict.fromkeys((None, self.attempt_number))]

    @property
    def given(self) -> bytes:
        """The part of `so_far` that ends the context. A real engine makes the rest again, and must match it."""
        if self.recovery is Recovery.CONTINUE or self.continues:
            return self.so_far
        return self.so_far[: self.moved_tokens * TOKEN_BYTES]


class Offer(Message, tag="Offer"):
    attempt: Id  # Names every allocation and transfer made for this offer. Never used again.
    scheduler: str
    route: Annotated[tuple[Hop, ...], Meta(min_length=1, max_length=3)]  # The first hop is the recipient's.
    root: bytes
    hashes: bytes
    context_tokens: TokenCount
    first_block: TokenCount  # The plan counts on this many blocks being cached.
    tokens: bytes  # Only the tokens from `first_block` on.
    urgency: Urgency
    due_in_s: Seconds  # When the recipient's part should be done.
    timeout_s: Seconds  # How far past that, or past its own quote, the scheduler will wait.
    reply: Reply | None = None  # For the decode pod only.
    have_blocks: TokenCount = 0  # What the sender has, and need not be sent.
    # Other prefill pods, for the decode pod to try in turn if the route's is full.
    alternates: tuple[str, ...] = ()
    adapter: str = ""  # The LoRA adapter that computes its KV cache, if any.
    # If its deadline is near: it must be decoding within this long to be sure of finishing.
    needed_in_s: Seconds | None = None
    identity: Id = 0  # As in `Request`. A pod with another declines.
    # For a recovery: how soon another pod would have prefilled it, which declined only because of its queue.
    rival_in_s: Seconds | None = None
    may_claim_room: bool = True  # For a recovery: a pod that declines it keeps new work out of its way.
    model: str = DEFAULT_MODEL  # A pod that runs another declines.
    residency: Residency | None = None


class Granted(Message, tag="Granted"):
    attempt: Id
    ready_in_s: Seconds
    supplies_blocks: TokenCount  # The sender's KV cache will reach this far.
    cached_tokens: TokenCount  # What nobody has to compute.
    reused_tokens: TokenCount = 0  # What the sender itself held.
    fetched: bool = False  # Whether the plan's source pod was needed.
    ahead: bytes = b""  # In a migration: the tokens made beyond the offer's context.
    ahead_cache: bytes = b""  # The KV cache of those tokens.
    host_tokens: TokenCount = 0  # The part of `cached_tokens` that is loaded from host memory.
    estimated: bool = False  # The counts of cached tokens are the pod's guess at what its engine has.
    prefill_pod: str = ""  # Set if the decode pod chose another than the plan's: an alternate, or itself.
    awaits_prefix: bool = (
        False  # Another job is computing some of `cached_tokens`, so a correction will follow.
    )
    restores: bool = False  # The reply goes on from its delivered tokens, as `Reply.restore_seed` allowed.


class Declined(Message, tag="Declined"):
    """Instead of `Granted`, or after it if the attempt cannot go on. The sender holds nothing for it now."""

    attempt: Id
    pod: str  # The pod that could not take it.
    decline_reason: DeclineReason
    hit_blocks: TokenCount = 0
    failure: EngineFailure | None = None  # If a real engine rejected or failed the request.
    ready_in_s: Seconds = 0.0  # If it is the prefill that did not fit: when that would have ended.


class Cancel(Message, tag="Cancel"):
    attempt: Id
    is_final: bool = False  # No resume is owed the attempt, so none that waits for it may keep it running.


class KvChunk(Struct, frozen=True, array_like=True, gc=False):
    """Some layers of a run of blocks."""

    first_block: TokenCount
    layer_group: int  # Or -1 for all of them.
    data: bytes
    checksum: int  # Covers the data and the blocks' hashes.
    cached_tokens: TokenCount | None = None  # The true cache hit of the prefill that made it, once known.
    # How long ago its first layer was made, if it stands for layers that crossed the fabric one by one.
    streamed_s: Seconds = 0.0


class Blocks(Message, tag="Blocks"):
    """KV cache sent inside a region, where the fabric's time is modelled."""

    stays_in_region: ClassVar[bool] = True

    attempt: Id
    kv_chunk: KvChunk
    lands_in_s: Seconds


class RemoteBlocks(Bulk, tag="RemoteBlocks"):
    """One send credit's bytes crossing a link, with the KV chunks that they complete."""

    attempt: Id
    kv_chunks: list[KvChunk]
    gate: str
    number: Id
    residency: Residency | None = None
    data: bytes = b""  # In place of chunks, from a real engine: its transfer's bytes from `start` on.
    start: Amount = 0


class Keep(Message, tag="Keep"):
    """A finished reply's blocks, for the pod that holds its prompt."""

    stays_in_region: ClassVar[bool] = True

    hashes: bytes  # From the start of the conversation.
    kv_chunk: KvChunk


class KeepWanted(Message, tag="KeepWanted"):
    """The KV owner evicted some of the prompt while the reply ran, and has it only up to this block."""

    hashes: bytes
    first_block: TokenCount


class AskCacheTargets(Message, tag="AskCacheTargets"):
    """From a pod that is about to be taken away, to a scheduler of its region."""


class CacheTargets(Message, tag="CacheTargets"):
    """The pods that it should hand its KV cache to."""

    pods: list[str]


class Replicate(Message, tag="Replicate"):
    """Gives a running context's hashes to its replica holder, with its newest blocks, if any."""

    stays_in_region: ClassVar[bool] = True

    replica: Id
    blocks: Keep
    lands_in_s: Seconds


class ReplicaWanted(Message, tag="ReplicaWanted"):
    """The replica holder has that context only up to this block."""

    replica: Id
    first_block: TokenCount


class ChangeReplicaHolder(Message, tag="ChangeReplicaHolder"):
    """From a stream's scheduler to its decode pod, when its replica holder has been lost."""

    attempt: Id
    replica_holder: str


class DropReplica(Message, tag="DropReplica"):
    replica: Id


class TokenFrame(Message, tag="TokenFrame"):
    """All of one pod's new tokens for one scheduler, as token rows."""

    rows: bytes
    wants_answer: bool = False  # A pod stops the streams of a scheduler that stays silent.
    # With a first token: its attempt's true cache hit, if the engine has shown it.
    cached_tokens: TokenCount | None = None


class Listening(Message, tag="Listening"):
    """A scheduler's answer to a `TokenFrame` with `wants_answer`."""

    allows_rest: bool = False  # A pod of 0.4.0 rests only if this is set.
    is_jittery: bool = False  # Its timers are often late, so frames should come sooner.
    stall_s: Seconds = 0.0  # As in `Jitter`.


class Attach(Message, tag="Attach"):
    """Asks for a request's tokens again, after a lost frame or for a client that resumed."""

    attempt: Id
    request_id: str
    position: TokenCount
    claim: bool  # If it is running, it becomes this attempt of this scheduler.
    age_s: Seconds = 0.0  # For a claim: since its resume arrived. An older resume's claim loses to a newer's.
    attempt_number: Id | None = None  # Without one, the pod answers for the request's newest attempt.
    # No client has a token, so those of an attempt that stopped short would only bind its successor.
    may_start_afresh: bool = False

    @property
    def name(self) -> AttemptName:
        return self.request_id, self.attempt_number


QUESTION = Attach(0, "", 0, claim=False)  # About no request. A pod of any release answers with a `Replay`.


class Replay(Message, tag="Replay"):
    attempt: Id
    position: TokenCount
    tokens: bytes
    end: Annotated[int, Meta(ge=0, le=2)]  # As in a token row.
    running: bool  # Whether more will follow.
    replica_holder: str = ""
    cached_tokens: TokenCount | None = None  # The request's cache hit, if this pod knows it.
    is_last: bool = True  # Of the pieces in which a long reply is sent.
    has_not_begun: bool = False  # The pod was offered the reply's start, and has made no token of it.
    incarnation: int = (
        0  # Of the pod, if it does not run the attempt. Its scheduler may know only an earlier one.
    )


class Claimed(Message, tag="Claimed"):
    """A resume on another connection has taken this attempt's stream over, so it will get no more tokens."""

    attempt: Id


class DrainStreams(Message, tag="DrainStreams"):
    """The sender has ejected this pod, and wants its own streams migrated as fast as they can go."""

    # The pod is healthy, but has left its region's decode pool. Other regions' streams go too, and none in a hurry.
    vacates: bool = False


class Migrate(Message, tag="Migrate"):
    """These streams would be better off elsewhere. They keep running until they are taken over."""

    attempts: list[Id]
    is_last_chance: bool = False  # Their pod is about to go, so any pause is better than staying.
    can_wait: bool = False  # They had better stay than have their contexts computed again.


# With one more delta, a message is still within the smallest burst that a pod may have on a link.
_DELTAS_PER_MESSAGE, _DELTA_BYTES_PER_MESSAGE = 256, 2**16


class Render(Message, tag="Render"):
    """Asks a pod for the prompt that its engine makes of a client's request."""

    id: Id
    body: bytes
    is_for_chat_route: bool  # If not, it is a completion or a call to `/tokenize`.
    model: str = DEFAULT_MODEL  # A pod that runs another does not answer.
    only_counts: bool = False  # No reply will follow, so the prompt need not fit the window.
    is_shared: bool = False  # The fleet has several tenants.
    habits: TemplateHabits | None = None  # Those that the body was made for, if it depends on any.
    residency: Residency | None = None
    image_chat: bytes = b""  # As in `Request`. It replaces the body's messages, whose images are empty.


class Rendered(Message, tag="Rendered"):
    id: Id
    prompt: RenderedPrompt | None
    failure: EngineFailure | None
    habits: TemplateHabits | None = None  # In place of a prompt, if the engine's template has others.


class Working(Message, tag="Working"):
    """A reply is under way with no token to deliver: it is being made again, or it is not streamed."""

    attempt: Id
    has_started: bool = True  # If not, it has made no token yet, since its grammar is being compiled.
    estimated_tokens: Amount = 0  # Of a reply that is not streamed, from the engine's steps.


class CacheHit(Message, tag="CacheHit"):
    """How much of the context a real engine says that it had cached. It corrects the figure in `Granted`."""

    attempt: Id
    cached_tokens: Amount


class Recomputed(Message, tag="Recomputed"):
    """A real engine computed the context itself, since its hand-off was too old or could not be fetched."""

    attempt: Id


class PassthroughDeltas(Message, tag="PassthroughDeltas"):
    """The next deltas of a passthrough reply.

    Only this can end one, so no reply ends with some of its text missing.
    """

    attempt: Id
    first: Amount  # How many deltas of this attempt came before these.
    position: Amount  # How many tokens those earlier deltas had.
    deltas: list[Delta]
    end: Annotated[int, Meta(ge=0, le=2)]  # As in a token row.


def passthrough_messages(
    attempt: int, deltas: list[Delta], end: int, first: int = 0, position: int = 0
) -> Iterator[PassthroughDeltas]:
    start = size_bytes = 0
    for stop, last in enumerate(deltas, 1):
        size_bytes += len(last.tokens) + len(last.choice)
        is_end = stop == len(deltas)
        if is_end or stop - start == _DELTAS_PER_MESSAGE or size_bytes >= _DELTA_BYTES_PER_MESSAGE:
            run = deltas[start:stop]
            yield PassthroughDeltas(attempt, first + start, position, run, end if is_end else GOES_ON)
            position += sum([len(delta.tokens) for delta in run]) // TOKEN_BYTES
            start, size_bytes = stop, 0
