# An older answer unbound a key

**Status:** fixed

**Found by:** a model that checked clients' records against the promises.

**How it showed.** A tenant was bound while a long call ran. The client learnt the binding from a later call, forgot it at the long call's `200`, and sent the next prompt abroad.

**Cause.** `X-Geos` was fixed when a request arrived, and the client took any `200` without it for a lifted binding. A scheduler that heard of the edit late, or `/health` with `X-Tenant`, did the same.

**Fix.** The headers are made as the answer is written, and state a revision. Only a later revision changes a binding. [The design](../one-gate-for-a-clients-content.md) has the options.

**Test.** `tests/api/test_leaks.py`, of whose 20 stories 14 failed before the fixes.

**Cost.** Each answer to a tenant has about 60 more bytes of headers. Against schedulers of 0.4.0, a client keeps a lifted binding until it restarts.

**What the first fix broke.** A model that tested it found two new leaks and an outage, each in 2 of 2 runs.

- A key that moved to another tenant kept its old binding for good, since two tenants' edits were compared. The revision now names its tenant.
- A request with two keys whose geos had nothing in common went by the binding that was learnt last. It now goes by the key that schedulers take.
- A gateway's own `geos` went on binding its tenants after they were lifted, unless it called for itself again. An answer for a tenant outside them now ends that. It does not unbind the gateway's own calls, since its scheduler may only lag.

The tests are in `tests/api/test_bindings.py`. The header grew by up to 11 bytes.

**A second model tested those repairs,** and found two more leaks, each in 2 of 2 runs.

- A refused `X-Tenant` was answered with the gateway's own revision. If that answer was not the `403`, such as a `413`, it read as a key that had moved, and unbound the tenant. Such an answer now states no binding. The test is in `tests/api/test_gateways.py`.
- If a gateway's geos and its tenant's had nothing in common, the later won, and the tenant's prompts went outside. Now no place is inside, so the call asks with no body first. That costs such a call one more round trip.
