"""What all messages between nodes have in common, and the bounds on their numbers."""

from typing import Annotated

from msgspec import Meta, Struct

from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS

# Bounds are checked as a frame is decoded, so that a core never sees an absurd number.
Id = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Amount = Annotated[int, Meta(ge=0, le=2**60)]
Seconds = Annotated[float, Meta(ge=-1e9, le=1e9)]
Quantity = Annotated[float, Meta(ge=0, le=1e18)]


class Message(Struct, tag=True, array_like=True, gc=False):
    """Tagged by class name. A field added at the end, with a default, is understood by older nodes."""


class Bulk(Message):
    """Stands for far more bytes than it holds. A link is charged, and takes the time of, the full size."""

    charged_bytes: Amount


TokenCount = Annotated[int, Meta(ge=0, le=MAX_CONTEXT_TOKENS)]
