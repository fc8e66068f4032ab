"""A client for the `openai` SDK that carries a stream on when its scheduler dies, freezes or drains.

    client = lanternfall.client.connect(["http://10.0.0.1:8000", "http://10.0.0.2:8000"], api_key)

`endpoints` and `silence` say where to go and how long to wait, `call` applies them to one request, and `driver`
makes its tries. The front shares those. `sdk_call` and `transports` fit them to the SDK, with `wire` to see what
becomes of a request, and `names` for when DNS is slow.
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
