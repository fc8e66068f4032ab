"""What all messages between nodes have in common, and the bounds on their numbers."""

from typing import TYPE_CHECKING, Annotated, ClassVar

from msgspec import Meta, Struct

from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.protocol.residency import Residency

# Bounds are checked as a frame is decoded, so that a core never sees an absurd number.
Id = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Amount = Annotated[int, Meta(ge=0, le=2**60)]
Seconds = Annotated[float, Meta(ge=-1e9, le=1e9)]
Quantity = Annotated[float, Meta(ge=0, le=1e18)]


class Message(Struct, array_like=True, gc=False):
    """What one node sends another. Each kind states its own `tag`, so that renaming a class changes no bytes."""

    stays_in_region: ClassVar[bool] = False  # True for KV cache that does not say whose it is.

    # A kind that can carry a bound request's content has a field of this name. The runtime obeys it.
    if TYPE_CHECKING:

        @property
        def residency(self) -> Residency | None: ...

    else:
        residency = None


class Bulk(Message):
    """Stands for far more bytes than it holds. A link is charged, and takes the time of, the full size."""

    charged_bytes: Amount


TokenCount = Annotated[int, Meta(ge=0, le=MAX_CONTEXT_TOKENS)]
