"""The bounded types of a fleet file's values."""

from typing import Annotated

from msgspec import Meta

Name = Annotated[str, Meta(pattern=r"^[a-z0-9][a-z0-9-]{0,31}$")]
Url = Annotated[str, Meta(pattern=r"^https?://\S+$")]
Size = Annotated[int, Meta(ge=0, le=100_000)]
PositiveSize = Annotated[int, Meta(ge=1, le=100_000)]
Delay = Annotated[float, Meta(ge=0, le=86_400)]
Gbps = Annotated[float, Meta(ge=0.1, le=1e6)]
Sha256 = Annotated[str, Meta(pattern="^([0-9a-f]{64})?$")]
