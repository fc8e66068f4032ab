"""Remembers the geographies to which schedulers have said that each key is bound."""

from collections.abc import Hashable

from lanternfall.client.endpoints import Endpoint, Endpoints, Geos
from lanternfall.client.requests import Headers

KEY_HEADERS = (b"authorization", b"x-api-key", b"x-tenant")  # They say whose request it is.
MISDIRECTED = 421
_MAX_KEYS = 100_000


class Bindings:
    def __init__(self) -> None:
        self._geos: dict[Hashable, frozenset[str]] = {}

    def of(self, key: Hashable, endpoints: Endpoints) -> Geos:
        """With no choice of scheduler, or none inside, a request goes where it would have, and hears why not."""
        geos = self._geos.get(key)
        has_choice = geos and len(endpoints.all) > 1 and any(each.may_be_in(geos) for each in endpoints.all)
        return geos if has_choice else None

    def note(self, key: Hashable, endpoint: Endpoint, status: int, headers: Headers) -> bool:
        """Takes an answer's `X-Geos` and `X-Lanternfall-Geo`. Returns whether it refused for being outside."""
        if not (geos := headers.get(b"x-geos", b"").decode("latin-1")):
            if status == 200:
                self._geos.pop(key, None)
            return False
        if len(self._geos) >= _MAX_KEYS and key not in self._geos:
            del self._geos[next(iter(self._geos))]
        self._geos[key] = inside = frozenset(geo.strip() for geo in geos.split(","))
        endpoint.geo = headers.get(b"x-lanternfall-geo", b"").decode("latin-1") or endpoint.geo
        return status == MISDIRECTED and not endpoint.may_be_in(inside)
