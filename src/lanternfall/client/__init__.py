"""A client for the `openai` SDK that carries a stream on when its scheduler dies, freezes or drains.

    client = lanternfall.client.connect(["http://10.0.0.1:8000", "http://10.0.0.2:8000"], api_key)

`endpoints` and `silence` say where to go and how long to wait, `call` applies them to one request, and
`transports` does the I/O, with `wire` to see what becomes of it, and `names` for when DNS is slow.
"""

from lanternfall.client.endpoints import ClientTimeouts
from lanternfall.client.transports import (
    AsyncPools,
    AsyncResumingTransport,
    ResumingTransport,
    connect,
    connect_async,
)

__all__ = [
    "AsyncPools",
    "AsyncResumingTransport",
    "ClientTimeouts",
    "ResumingTransport",
    "connect",
    "connect_async",
]
