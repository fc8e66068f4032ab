"""Every credential of a cluster comes from its one secret, so machines need share nothing else.

Each is a keyed hash of its purpose: one that leaks reveals neither the secret nor any other.
"""

import hmac
from typing import Literal

Purpose = Literal["api", "operator", "dashboard", "peers", "store-client", "store-route"]


def key_for(purpose: Purpose, secret: bytes) -> str:
    return f"lf-{purpose}-{hmac.new(secret, purpose.encode(), 'sha256').hexdigest()[:40]}"


def signed_line(line: bytes, secret: bytes) -> bytes:
    """Asks a relay for one connection. Someone who overhears it can reach that address, and no other."""
    return b"%b %b\n" % (line, hmac.new(secret, b"relay " + line, "sha256").hexdigest()[:32].encode())
