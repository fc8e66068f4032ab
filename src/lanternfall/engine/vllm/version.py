"""Asks a vLLM server which release it is, and which of vLLM's frontends it runs."""

from contextlib import suppress

import msgspec
from msgspec import Struct

from lanternfall.engine.remote.client import EngineClient
from lanternfall.engine.remote.errors import EngineAway, EngineError


class Version(Struct):
    """Each is empty if the server does not show it."""

    version: str = ""
    rust_frontend_version: str = ""

    @property
    def frontend(self) -> str:
        return "Rust" if self.rust_frontend_version else "Python" if self.version else ""


async def version_of(client: EngineClient) -> Version:
    try:
        with suppress(ValueError):
            return msgspec.json.decode(await client.get("/version"), type=Version)
    except EngineAway:
        raise
    except EngineError:
        pass
    return Version()
