"""What a kind of engine must translate, beyond the calls of its `EngineClient`.

A backend makes no decisions. It asks its server, and gives the answers in these terms. A method that is not
abstract has the answer of a server that shows nothing.
"""

from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import ClassVar, NamedTuple

from lanternfall.engine.remote.cache_index import CacheIndex
from lanternfall.engine.remote.client import EngineClient, Stats, Trial
from lanternfall.engine.remote.evidence import Evidence, ExactProbe
from lanternfall.engine.remote.leases import Leases
from lanternfall.protocol.reference import Tokens
from lanternfall.protocol.request import RenderedPrompt, TemplateHabits
from lanternfall.protocol.serving import Render
from lanternfall.protocol.tokens import PrefixHasher


class Start(NamedTuple):
    """One start of an engine. Whatever the engine does not show is `None`."""

    mark: float | None = None  # Any value that stays the same until it restarts, and that no other start has.
    started_s: float | None = None  # In Unix time.
    process: str = ""  # The name that came with those, if the engine has the door.


OF_ADAPTERS = (
    "set of flags for adapters"  # The one setting that is a trait of adapters, and not of their base.
)


class Launch(NamedTuple):
    """How an engine was started, as far as its pod can see that without asking it."""

    began_s: float | None = None  # In Unix time.
    # All its settings but the harmless ones, with an empty value if it is not known.
    flags: dict[str, str] | None = None
    is_coarse: bool = False  # By those, some part of its model is not in float32.


class BackendParts(NamedTuple):
    """What a backend is built from."""

    url: str
    leases: Leases  # For its client, as is `on_answer`.
    on_answer: Callable[[str], Awaitable[None]]
    alphabet: Tokens  # The tokens of the fleet's tokenizer that are whole words.
    cache_index: CacheIndex
    hasher: PrefixHasher
    subscribers: int  # To whom blocks that the engine announces are published.
    wants_shelf: bool = False  # The fleet lets KV cache cross regions.
    takes_images: bool = False  # As the fleet declares.


class Backend(ABC):
    client_class: ClassVar[type[EngineClient]]

    def __init__(self, parts: BackendParts) -> None:
        self.client = self.client_class(parts.url, leases=parts.leases, on_answer=parts.on_answer)

    @abstractmethod
    async def render(self, ask: Render) -> RenderedPrompt:
        """Returns the prompt that the engine makes of a request's text, once `client.on_answer` has passed."""

    async def template_habits(self) -> TemplateHabits | None:
        """Returns those of the chat template that the engine applies."""
        return None

    # Its process.

    async def start(self) -> Start:
        """Says which start of the engine is answering. This is asked after every answer, so it must be cheap."""
        return Start()

    async def launch(self, folder: Path | None) -> Launch:
        """Says how the present start was made. `folder` has its model's files, if the pod can read them."""
        return Launch()

    async def ready_s(self) -> float | None:
        """Returns a Unix time by which it had loaded its model."""
        return None

    async def stats(self, *, is_new: bool) -> Stats:
        """Scrapes the engine. With `is_new`, it may have been started with other flags since the last scrape."""
        return await self.client.stats()

    async def progress(self) -> Stats:
        """Returns at least the counts of requests and tokens, quickly."""
        return await self.client.stats()

    async def expired_exports(self) -> float | None:
        """Returns how many hand-offs it has given up because nobody fetched them."""
        return None

    def forget(self) -> None:
        """Forgets what was learned of an engine that may have restarted."""
        return

    # Its model.

    async def fingerprint(self, noise: float | None = None) -> Evidence:
        """Returns what short prompts show of its base model. It measures the `noise`, unless that is given."""
        return Evidence(source=self.client.model_source)

    async def fingerprint_adapter(self, name: str, noise: float) -> Evidence:
        """Returns the same for an adapter. Raises an error with no `status` if adapters cannot be used safely."""
        return Evidence(source=self.client.adapters.get(name, ""))

    async def with_text_handling(self, evidence: Evidence) -> Evidence:
        """Adds how it makes a prompt of text, how it parses a reply, and where it ends one."""
        return evidence

    def parses_every_chat(self, evidence: Evidence) -> bool:
        """Whether it is known to have a tool parser that can change the text of a chat with no tools."""
        return False

    async def exact_answers(self, adapter: str) -> tuple[float, ...]:
        """Returns logprobs that the same model, on the same kind of machine, would repeat to the last bit.

        Each of its calls must make one token, and count in the client's `answered_posts`.
        """
        return ()

    async def exact_probes(self) -> tuple[dict[str, ExactProbe], int]:
        """Returns the chats whose replies it repeats, as in `Evidence`, and how many tokens it made for them."""
        return {}, 0

    async def with_long_prompts(self, evidence: Evidence) -> Evidence:
        """Adds what only long prompts show."""
        return evidence

    async def samples_plainly(self) -> bool:
        """Whether defaults for sampling that it does not show are seen to be neither greedy nor a penalty."""
        return False

    async def try_out(self) -> Trial:
        """Tries each ability that only some engines have."""
        return Trial()

    # Its KV cache.

    async def follow_cache(self) -> None:
        """Keeps the cache index true for as long as the pod runs, if the engine announces its blocks."""
        return

    def note_prompt(self, root: bytes, tokens: bytes) -> None:
        """Hears of a prompt that is about to be sent."""
        return

    def start_era(self, era: bytes) -> None:
        """Hears that cache salts end with that from now on."""
        return
