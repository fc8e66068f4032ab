# A proxy's 404 counted as inside

**Status:** fixed

**Found by:** a model that read the client, and shown by a model that tested the clients and tenants on a live cluster.

**How it showed.** Behind proxies that pass on only `/v1`, a bound prompt went abroad when the scheduler inside paused.

**Cause.** Any answer to a probe made an endpoint with no known geo eligible.

**Fix.** An unknown place is outside. If `/health` names no geo, the probe asks for `/v1/models` with no key, since every answer now names its geo.

**Test.** `tests/api/test_leaks.py`, of whose 20 stories 14 failed before the fixes.

**Cost.** One more request for each such endpoint. Behind such a proxy, a scheduler of 0.4.0 gets a bound key's calls only once it has answered one.
